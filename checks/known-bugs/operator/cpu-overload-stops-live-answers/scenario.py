"""The replicas share one core with busy processes, and their leader is killed."""

import os
import signal
import subprocess
import time

from cluster import poll_until, run_scenario, send_request
from faults import find_leader

BUSY_PROCESS_COUNT = 12
FAILOVER_S = 3
TIMEOUT_S = 20


def measure_failover(cluster, is_control):
    cluster.start_cluster({"s1": []})
    cluster.wait_for_watermarks("default", {"s1": cluster.send_events("s1", {"/a": 1})["watermark"]})
    leader_id = find_leader(cluster)
    follower_ids = [node_id for node_id in cluster.coordinator_ids if node_id != leader_id]
    core = str(max(os.sched_getaffinity(0)))
    for node_id in follower_ids:
        subprocess.run(["taskset", "-apc", core, str(cluster.processes[node_id].pid)], stdout=subprocess.DEVNULL, check=False)
    for index in range(0 if is_control else BUSY_PROCESS_COUNT):
        cluster.processes[f"busy{index}"] = subprocess.Popen(["taskset", "-c", core, "sh", "-c", "while :; do :; done"])
    cluster.stop_node(leader_id, signal.SIGKILL)
    start_time = time.monotonic()
    watermark = cluster.send_events("s1", {"/a": 1})["watermark"]

    def is_live():
        status, answer = send_request(cluster.get_port(follower_ids[0]), "GET", "/v1/topk", timeout_s=5)
        return status == 200 and answer["status"] == "live" and answer["sites"][0]["watermark"] == watermark

    has_recovered = poll_until(is_live, TIMEOUT_S)
    delay_s = time.monotonic() - start_time
    return delay_s <= FAILOVER_S, f"expected: live within {FAILOVER_S} s; actual: {'live' if has_recovered else 'not live'} after {delay_s:.1f} s"


run_scenario(measure_failover, coordinator_count=3, site_count=1)
