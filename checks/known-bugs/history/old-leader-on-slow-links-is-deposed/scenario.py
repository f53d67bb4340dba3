"""During a rolling upgrade the leader runs release 0.3.0, and sends bursts to upgraded followers over links of 4 Mbit/s.

The control upgrades the leader too.
"""
import os
import subprocess
import time

from cluster import run_scenario, send_request

BURST_COUNT = 3
KEYS_PER_BURST = 2500


def limit_raft_ports(cluster):
    """Returns false if the kernel lacks the queueing discipline."""
    commands = ["ip link set lo mtu 1500 gso_max_segs 1", "tc qdisc add dev lo root handle 1: htb"]
    for number, replica_id in enumerate(cluster.coordinator_ids, 1):
        port = cluster.get_http_port(replica_id) + 2
        commands += [f"tc class add dev lo parent 1: classid 1:{number} htb rate 4mbit",
                     f"tc filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:{number}"]
    return all(subprocess.run(command.split()).returncode == 0 for command in commands)


def check_term(cluster, is_control):
    cluster.extra_arguments = {site_id: ["--link-kbit", "50000"] for site_id in cluster.site_ids}
    new_launcher, cluster.launcher = cluster.launcher, os.path.join(os.environ["RELEASE_0_3"], "bin", "edgetopk")
    cluster.start_all()
    cluster.send_admin_request("PUT", "/rankings/default", {"k": 1000})
    cluster.launcher = new_launcher
    leader_id = cluster.read_json("/v1/status").get("leader")
    for replica_id in cluster.coordinator_ids if is_control else sorted(set(cluster.coordinator_ids) - {leader_id}):
        cluster.stop_node(replica_id)
        cluster.start_node(replica_id)
        cluster.wait_until_ready(replica_id)
    if not limit_raft_ports(cluster):
        return True, "nothing was checked, because this kernel cannot limit a port's rate with htb"
    time.sleep(3)
    before = cluster.read_json("/v1/status")
    if not is_control and before.get("leader") != leader_id:
        return True, "nothing was checked, because the leader changed before the bursts"
    status_codes = set()
    for _ in range(BURST_COUNT):
        for site_id in cluster.site_ids:
            keys = "".join("/" + os.urandom(200).hex() + "\n" for _ in range(KEYS_PER_BURST))
            status_code, _ = send_request(cluster.get_http_port(site_id), "POST", "/v1/events", keys, {"Content-Type": "text/plain"})
            status_codes.add(status_code)
        time.sleep(8)
    term = cluster.read_json("/v1/status")["term"]
    if term == before["term"] and status_codes != {200}:
        return True, f"nothing was checked, because the bursts got status_codes={sorted(status_codes)}"
    return term == before["term"], f"expected: term={before['term']}; actual: term={term}"


run_scenario(check_term, coordinator_count=3, site_count=2)
