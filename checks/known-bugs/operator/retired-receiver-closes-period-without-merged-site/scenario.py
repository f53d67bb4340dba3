"""A receiver loses its disk while a period waits. The merged directory goes to another site, after a retirement and then a reset."""

import time

from cluster import HarnessError, create_time_zone, format_time, get_counts, run_scenario, sleep_until
from faults import create_ranking


def check_final_answer(cluster, is_control):
    cluster.start_cluster({"s1": [], "s2": [], "s3": []})
    boundary_s = int(time.time()) + 20
    create_ranking(cluster, "hourly", window="hour", grace="0s", time_zone=create_time_zone(boundary_s))
    cluster.wait_for_watermarks("hourly", {"s1": 0, "s2": 0, "s3": 0})
    cluster.send_events("s2", {"/b": 20})
    cluster.send_events("s3", {"/merged": 50})
    cluster.wait_for_watermarks("hourly", {"s2": 20, "s3": 50})
    cluster.stop_node("s3")
    cluster.merge_directory("s3", "s1")
    cluster.stop_node("s1")
    if time.time() > boundary_s:
        raise HarnessError("the set-up ended after the period's boundary")
    sleep_until(boundary_s + 4)
    if is_control:
        cluster.run_admin_command("sites", "reset", "s1", "--yes")
        cluster.retire_site("s1")
    else:
        cluster.retire_site("s1")
        cluster.run_admin_command("sites", "reset", "s1", "--yes")
    cluster.merge_directory("s3", "s2")
    final = cluster.wait_for_answer(
        f"/v1/rankings/hourly/history?period={format_time(boundary_s - 1)}", "the answer is final",
        lambda answer: answer["final"])
    return get_counts(final) == {"/merged": 50, "/b": 20}, (
        f"expected: /merged=50 in the final answer; actual: counts={get_counts(final)} "
        f"excluded_sites={final['excluded_sites']}")


run_scenario(check_final_answer)
