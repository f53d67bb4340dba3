"""A stopped site is retired during a rebuild, and its directory is merged within the same period.

The control omits the rebuild.
"""

import time

from cluster import HarnessError, create_time_zone, format_time, run_scenario
from faults import create_ranking


def check_final_answer(cluster, is_control):
    cluster.start_cluster({"s1": [], "s2": []})
    boundary_s = int(time.time()) + 45
    create_ranking(cluster, "hourly", window="hour", grace="0s", time_zone=create_time_zone(boundary_s))
    cluster.send_events("s2", {"/b": 50})
    cluster.stop_node("s2")
    if not is_control:
        cluster.rebuild_cluster(["s1", "s2"])
    cluster.retire_site("s2")
    cluster.wait_for_watermarks("hourly", {"s1": 0})
    cluster.merge_directory("s2", "s1")
    if time.time() > boundary_s:
        return True, "the merge ended after the period's boundary"
    final = cluster.wait_for_answer(
        f"/v1/rankings/hourly/history?period={format_time(boundary_s - 1)}", "the answer is final",
        lambda answer: answer["final"], 120)
    if final["total"] != 50:
        raise HarnessError(f"the final answer has total={final['total']} instead of 50")
    return final["scope"] == "all", (
        f"expected: scope=all with total=50; actual: scope={final['scope']} total={final['total']}"
        f" excluded_sites={final['excluded_sites']}")


run_scenario(check_final_answer)
