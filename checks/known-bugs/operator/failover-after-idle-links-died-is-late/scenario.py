"""A firewall without UDP forgets a site's idle connections to the followers, and the leader is then paused."""

import signal
import subprocess

from cluster import HarnessError, run_scenario, wait_until
from faults import drop_packets, find_leader, measure_delay

# 2 s, and two elections with the timeout of 1 s that the cluster has here.
MAX_DELAY_S = 8


def list_source_ports(destination_port):
    output = subprocess.run(
        ["ss", "-Htn", "state", "established", f"dport = :{destination_port}"], capture_output=True, text=True, check=True).stdout
    return [line.split()[2].rpartition(":")[2] for line in output.splitlines()]


def check_delay(cluster, _):
    cluster.start_cluster({"s1": []})
    link_ports = {node_id: cluster.get_port(node_id) + 10 for node_id in cluster.coordinator_ids}
    wait_until("a link to each replica", lambda: all(map(list_source_ports, link_ports.values())))
    drop_packets("meta l4proto udp")
    wait_until("a delay below 2 s with every link", lambda: measure_delay(cluster, "c1") < 2)
    leader_id = find_leader(cluster)
    follower_ids = [node_id for node_id in link_ports if node_id != leader_id]
    drop_packets(*(f"tcp {direction} {port}" for node_id in follower_ids for port in list_source_ports(link_ports[node_id])
                   for direction in ("sport", "dport")))
    if find_leader(cluster) != leader_id:
        raise HarnessError("the leader changed")
    cluster.processes[leader_id].send_signal(signal.SIGSTOP)
    delay_s = measure_delay(cluster, follower_ids[0])
    return delay_s <= MAX_DELAY_S, f"expected: a delay of at most {MAX_DELAY_S} s; actual: {delay_s:.1f} s"


run_scenario(check_delay, coordinator_count=3)
