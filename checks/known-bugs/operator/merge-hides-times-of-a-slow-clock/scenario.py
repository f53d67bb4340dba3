"""A site starts while the coordinator's clock is 10 minutes behind. It is stopped and merged before that is corrected for it."""

import os
import time

from cluster import HarnessError, find_site, get_counts, poll_until, run_scenario
from faults import create_clock_environment, create_ranking

CLOCK_ERROR_S = -600


def check_merged_window(cluster, is_control):
    cluster.start_cluster({"s1": [], "s2": []})
    create_ranking(cluster, "hot", window="5m")
    cluster.wait_for_watermarks("hot", {"s1": 0, "s2": 0})
    cluster.stop_node("s2")
    cluster.stop_node("c1")
    cluster.environment = dict(os.environ, **create_clock_environment(0 if is_control else CLOCK_ERROR_S))
    cluster.start_coordinator("c1")
    cluster.environment = dict(os.environ)
    cluster.start_site("s2")
    cluster.wait_until_ready("c1", "s2")
    start_time = time.monotonic()
    cluster.send_events("s2", {"/a": 10})
    cluster.stop_node("s2")
    cluster.stop_node("c1")
    cluster.start_coordinator("c1")
    cluster.wait_until_ready("c1")
    cluster.wait_for_watermarks("hot", {"s1": cluster.send_events("s1", {"/b": 1})["watermark"]})
    cluster.merge_directory("s2", "s1")
    cluster.wait_for_answer("/v1/rankings/hot", "s2 is merged", lambda found: find_site(found, "s2").get("merged_into"))
    answer = poll_until(lambda: (found := cluster.read_json("/v1/rankings/hot"))["status"] == "live" and found, 10)
    if time.monotonic() - start_time > 240:
        raise HarnessError("the events of s2 may have left the window")
    is_correct = not answer or get_counts(answer) == {"/a": 10, "/b": 1}
    return is_correct, f"expected: /a=10 and /b=1, or a flag; actual: {f'live with {get_counts(answer)}' if answer else 'a flag'}"


run_scenario(check_merged_window, site_count=2)
