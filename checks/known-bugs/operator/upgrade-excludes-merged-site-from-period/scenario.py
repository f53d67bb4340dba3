"""Release 0.3, whose built checkout RELEASE_0_3 names, merges s2 and then creates an hourly ranking. The upgrade falls within a period.

The control stays on release 0.3.
"""

import time

from cluster import HarnessError, format_time, run_scenario
from faults import merge_on_previous_release


def check_final_answer(cluster, is_control):
    current_executable = cluster.executable
    boundary_s = merge_on_previous_release(cluster)
    if not is_control:
        cluster.executable = current_executable
        for node_id, start_node in (("c1", cluster.start_coordinator), ("s1", cluster.start_site)):
            cluster.stop_node(node_id)
            start_node(node_id)
            cluster.wait_until_ready(node_id)
    if time.time() > boundary_s:
        raise HarnessError("the set-up ended after the period's boundary")
    final = cluster.wait_for_answer(
        f"/v1/rankings/hourly/history?period={format_time(boundary_s - 1)}", "the answer is final",
        lambda answer: answer["final"])
    return final["scope"] == "all", (
        f"expected: scope=all; actual: scope={final['scope']} excluded_sites={final['excluded_sites']}")


run_scenario(check_final_answer)
