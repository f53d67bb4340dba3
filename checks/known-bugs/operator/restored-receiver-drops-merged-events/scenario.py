"""A merged directory is deleted, against the manual, and the receiver is then restored from a backup from before the merge."""

import shutil

from cluster import find_site, get_counts, run_scenario
from faults import copy_running_node, restore_directory, wait_for_settled_site


def check_restore(cluster, _):
    cluster.start_cluster({"s1": [], "s2": []})
    cluster.send_events("s1", {"/a": 30})
    cluster.send_events("s2", {"/merged": 50})
    cluster.wait_for_watermarks("default", {"s1": 30, "s2": 50})
    copy_running_node(cluster, "s1", "backup")
    cluster.stop_node("s2")
    cluster.retire_site("s2")
    cluster.merge_directory("s2", "s1")
    cluster.wait_for_answer("/v1/topk", "s2 is merged", lambda answer: find_site(answer, "s2").get("merged_into"))
    shutil.rmtree(cluster.get_path("s2"))
    cluster.stop_node("s1")
    restore_directory(cluster, "s1", "backup")
    cluster.start_site("s1")
    if find_site(wait_for_settled_site(cluster, "s1"), "s1")["state"] == "log_lost":
        cluster.run_admin_command("sites", "reset", "s1", "--yes")
    cluster.wait_until_ready("s1")
    cluster.send_events("s1", {"/after": 1})
    counts = get_counts(cluster.wait_for_answer(
        "/v1/topk/current", "/after is counted", lambda answer: "/after" in get_counts(answer)))
    return "/merged" in counts, f"expected: the 50 reported events of /merged stay counted; actual: counts={counts}"


run_scenario(check_restore)
