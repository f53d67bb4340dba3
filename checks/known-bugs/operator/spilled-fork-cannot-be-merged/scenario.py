"""A site is cut off, and a copy of its directory takes over. The first process moves keys to disk, so its events cannot be merged."""

import os

from cluster import HarnessError, get_counts, run_scenario, wait_until
from faults import copy_running_node, is_acknowledged, send_keys, start_second_process


def check_takeover(cluster, is_control):
    cluster.add_proxies("s1")
    cluster.start_cluster({"s1": ["--memory-limit", "16MiB"]})
    cluster.send_events("s1", {"/a": 10})
    cluster.wait_for_watermarks("default", {"s1": 10})
    copy_running_node(cluster, "s1", "s2")
    cluster.set_link_connected("s1", False)
    start_second_process(cluster)
    if not (is_acknowledged(cluster, "s2", "/copy", 45) and is_acknowledged(cluster, "s1", "/original", 45)):
        raise HarnessError("one of the two processes has not acknowledged its batch")
    if not is_control:
        send_keys(cluster, "s1", [f"/cold/{index:0100}" for index in range(40_000)])
        wait_until("s1 has a run", lambda: any(name.startswith("counts-") for name in os.listdir(cluster.get_path("s1"))))
    cluster.stop_node("s1")
    result = cluster.merge_directory("s1", "s2", must_succeed=False)
    if "only as sums" in result.stderr:
        return False, f"expected: /original is merged; actual: {result.stderr.splitlines()[-1]}"
    answer = cluster.wait_for_answer("/v1/topk", "/original is counted", lambda found: "/original" in get_counts(found))
    return True, f"expected: /original is merged; actual: counts={get_counts(answer)}"


run_scenario(check_takeover)
