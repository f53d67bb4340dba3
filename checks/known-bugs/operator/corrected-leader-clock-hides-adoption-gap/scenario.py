"""The leader's clock is ahead only while a site is cut off. A window is created meanwhile, and the site then gets one batch."""

import os
import time

from cluster import Cluster, find_site, get_counts, run_scenario
from faults import create_clock_environment, create_ranking

CLOCK_ERROR_S = 15


def restart_coordinator(cluster: Cluster, variables: dict[str, str]) -> None:
    cluster.stop_node("c1")
    cluster.environment = dict(os.environ, **variables)
    cluster.start_coordinator("c1")
    cluster.wait_until_ready("c1")


def check_window(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    cluster.add_proxies("s1")
    cluster.start_cluster({"s1": []})
    cluster.wait_for_answer("/v1/topk", "a live answer", lambda answer: answer["sites"] and answer["status"] == "live")
    cluster.set_link_connected("s1", False)
    restart_coordinator(cluster, {} if is_control else create_clock_environment(CLOCK_ERROR_S))
    create_ranking(cluster, "hot", window="1h", exact_counts=True)
    cluster.send_events("s1", {"/a": 1000})
    restart_coordinator(cluster, {})
    time.sleep(CLOCK_ERROR_S)
    cluster.set_link_connected("s1", True)

    cluster.wait_for_watermarks("hot", {"s1": 1000})
    time.sleep(3)  # The first report can be stale by its age.
    answer = cluster.read_json("/v1/rankings/hot")
    counts = get_counts(answer)
    return counts == {"/a": 1000} or find_site(answer, "s1")["stale"], (
        f"expected: /a=1000, or a stale site; actual: {counts} with status={answer['status']}")


run_scenario(check_window)
