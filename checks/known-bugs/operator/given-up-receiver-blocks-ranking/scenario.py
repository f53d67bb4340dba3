"""A receiver is given up, its merge goes to another site, and it then starts with its old directory."""

from cluster import find_site, get_counts, run_scenario


def check_return(cluster, is_control):
    cluster.start_cluster({"s1": [], "s2": [], "s3": []})
    cluster.send_events("s1", {"/receiver": 20})
    cluster.send_events("s3", {"/merged": 50})
    cluster.wait_for_watermarks("default", {"s1": 20, "s3": 50})
    cluster.stop_node("s3")
    cluster.merge_directory("s3", "s1")
    cluster.stop_node("s1")
    cluster.run_admin_command("sites", "reset", "s1", "--yes")
    cluster.retire_site("s1")
    if not is_control:
        cluster.merge_directory("s3", "s2")
    cluster.start_site("s1")
    answer = cluster.wait_for_answer("/v1/topk", "s1 is counted, or the ranking has a merge_conflict", lambda found: (
        find_site(found, "s1")["watermark"] == 20 or found.get("blocked_reason") == "merge_conflict"))
    return answer.get("blocked_reason") != "merge_conflict", (
        f"expected: /merged=50 and /receiver=20; actual: counts={get_counts(answer)}"
        f" blocked_reason={answer.get('blocked_reason')}")


run_scenario(check_return)
