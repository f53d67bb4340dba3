"""Release 0.3, whose built checkout RELEASE_0_3 names, merges s2 and then creates an hourly ranking. This release rebuilds the coordinator within a period.

The control rebuilds it with release 0.3.
"""

import os
import time

from cluster import create_time_zone, format_time, run_scenario
from faults import create_ranking


def check_final_answer(cluster, is_control):
    current_executable = cluster.executable
    cluster.executable = os.path.join(os.environ["RELEASE_0_3"], "bin", "edgetopk")
    cluster.start_cluster({"s1": [], "s2": []})
    cluster.send_events("s2", {"/b": 50})
    cluster.stop_node("s2")
    cluster.retire_site("s2")
    cluster.merge_directory("s2", "s1")
    boundary_s = int(time.time()) + 30
    create_ranking(cluster, "hourly", window="hour", grace="0s", time_zone=create_time_zone(boundary_s))
    cluster.send_events("s1", {"/a": 10})
    if not is_control:
        cluster.executable = current_executable
    cluster.rebuild_cluster(["s1"])
    if time.time() > boundary_s:
        return True, "the rebuild ended after the period's boundary"
    final = cluster.wait_for_answer(
        f"/v1/rankings/hourly/history?period={format_time(boundary_s - 1)}", "the answer is final",
        lambda answer: answer["final"], 120)
    return final["scope"] == "all", (
        f"expected: scope=all; actual: scope={final['scope']} excluded_sites={final['excluded_sites']}")


run_scenario(check_final_answer)
