"""A site reports its events of an hour, and restarts without its label before the hour ends."""

import time

from cluster import HarnessError, create_time_zone, format_time, get_counts, run_scenario, sleep_until
from faults import create_ranking

LABEL = ["--label", "region=eu"]


def check_final_answer(cluster, is_control):
    cluster.start_cluster({"s1": LABEL, "s2": LABEL})
    boundary_s = int(time.time()) + 40
    create_ranking(
        cluster, "hourly", sites={"region": "eu"}, window="hour", grace="0s", time_zone=create_time_zone(boundary_s))
    cluster.wait_for_watermarks("hourly", {"s1": 0, "s2": 0})
    cluster.send_events("s1", {"/a": 50})
    cluster.send_events("s2", {"/b": 30})
    cluster.wait_for_watermarks("hourly", {"s1": 50, "s2": 30})
    cluster.stop_node("s1")
    cluster.start_site("s1", LABEL if is_control else [])
    cluster.wait_until_ready("s1")
    print("live counts after the restart:", get_counts(cluster.read_json("/v1/rankings/hourly")))
    if time.time() > boundary_s:
        raise HarnessError("the set-up ended after the period's boundary")
    sleep_until(boundary_s + 2)
    final = cluster.wait_for_answer(
        f"/v1/rankings/hourly/history?period={format_time(boundary_s - 1)}", "the answer is final",
        lambda answer: answer["final"])
    return get_counts(final) == {"/a": 50, "/b": 30}, (
        "expected: the 50 events of s1 stay counted in the final answer; "
        f"actual: counts={get_counts(final)} status={final['status']} excluded_sites={final['excluded_sites']}")


run_scenario(check_final_answer)
