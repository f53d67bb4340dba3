"""A merged site is retired with its lost receiver, and the coordinator is then rebuilt without both.

The control omits the rebuild.
"""

from cluster import find_site, poll_until, run_scenario


def check_retirement(cluster, is_control):
    cluster.start_cluster({"s1": [], "s2": [], "s3": []})
    cluster.send_events("s3", {"/merged": 50})
    cluster.stop_node("s3")
    cluster.merge_directory("s3", "s2")
    cluster.stop_node("s2")
    cluster.run_admin_command("sites", "reset", "s2", "--yes")
    cluster.retire_site("s2")
    cluster.retire_site("s3")
    if not is_control:
        cluster.rebuild_cluster(["s1"])
    cluster.wait_for_watermarks("default", {"s1": 0})

    def is_retired():
        site = find_site(cluster.read_json("/v1/topk"), "s3")
        return site is None or site["state"] == "retired"

    is_correct = bool(poll_until(is_retired, 10))
    answer = cluster.read_json("/v1/topk")
    return is_correct, f"expected: s3 is retired or absent; actual: status={answer['status']} s3={find_site(answer, 's3')}"


run_scenario(check_retirement)
