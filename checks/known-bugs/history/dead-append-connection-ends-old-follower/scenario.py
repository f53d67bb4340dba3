"""A firewall silently drops the one TCP connection that carries the leader's entries to a follower, under a steady load.

The follower runs release 0.3.0 (the built checkout RELEASE_0_3), as in a rolling upgrade. The control upgrades it too.
"""
import os
import re
import signal
import subprocess
import threading
import time

from cluster import run_scenario, send_request, wait_until

KEYS_PER_BATCH = 100
TIMEOUT_S = 90


def read_received_bytes(port):
    """Returns the bytes that `port` has received on each connection, by source port."""
    text = subprocess.run(["ss", "-Htin", "state", "established", f"sport = :{port}"], capture_output=True, text=True).stdout
    return {int(source): int(count) for source, count in re.findall(r":(\d+)\s*\n.*?bytes_received:(\d+)", text)}


def find_append_source_port(port):
    before = read_received_bytes(port)
    time.sleep(3)
    after = read_received_bytes(port)
    return max(after, key=lambda source: after[source] - before.get(source, 0))


def send_load(cluster):
    while True:
        keys = ["/" + os.urandom(40).hex() for _ in range(KEYS_PER_BATCH)]
        send_request(cluster.get_http_port("s1"), "POST", "/v1/events", "\n".join(keys) + "\n", {"Content-Type": "text/plain"})
        time.sleep(0.2)


def check_follower(cluster, is_control):
    cluster.extra_arguments = {"s1": ["--link-kbit", "20000"]}
    new_launcher, cluster.launcher = cluster.launcher, os.path.join(os.environ["RELEASE_0_3"], "bin", "edgetopk")
    cluster.start_all()
    cluster.launcher = new_launcher
    for replica_id in cluster.coordinator_ids if is_control else ("c1", "c2"):
        cluster.stop_node(replica_id)
        cluster.start_node(replica_id)
        cluster.wait_until_ready(replica_id)
    while cluster.read_json("/v1/status", "c3")["role"] == "leader":
        cluster.processes["c3"].send_signal(signal.SIGSTOP)
        time.sleep(5)
        cluster.processes["c3"].send_signal(signal.SIGCONT)
        time.sleep(3)
    threading.Thread(target=send_load, args=(cluster,), daemon=True).start()
    wait_until(lambda: cluster.read_json("/v1/topk")["total"] > 20 * KEYS_PER_BATCH, "the load to be counted")
    follower_id = "c3"
    raft_port = cluster.get_http_port(follower_id) + 2
    source_port = find_append_source_port(raft_port)
    rules = (f"tcp sport {source_port} tcp dport {raft_port} drop; tcp sport {raft_port} tcp dport {source_port} drop;")
    subprocess.run(["nft", f"table inet faults {{ chain input {{ type filter hook input priority 0; {rules} }}; }}"], check=True)
    start_time = time.monotonic()
    time.sleep(5)
    is_serving = False
    while not is_serving and cluster.processes[follower_id].poll() is None and time.monotonic() - start_time < TIMEOUT_S:
        time.sleep(0.5)
        status, answer = send_request(cluster.get_http_port(follower_id), "GET", "/v1/topk?limit=1")
        is_serving = status == 200 and answer["status"] == "live"
    return is_serving, (f"expected the leader to renew the connection, and {follower_id} to serve; actual is_serving={is_serving}"
                        f" after {time.monotonic() - start_time:.0f} s, exit_code={cluster.processes[follower_id].poll()}")


run_scenario(check_follower, coordinator_count=3, site_count=1)
