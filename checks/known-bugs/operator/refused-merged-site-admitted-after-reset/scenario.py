"""A merged site that is being refused gets a session when its receiver is reset, and acknowledges events that are not counted."""

import shutil
import time

from cluster import find_site, get_counts, poll_until, run_scenario, send_request, wait_until


def check_merged_site(cluster, is_control):
    cluster.start_mirror("s2.m1")
    cluster.start_cluster({"s1": [], "s2": ["--mirror", f"127.0.0.1:{cluster.get_port('s2.m1') + 50}"]})
    cluster.send_events("s1", {"/a": 30})
    cluster.send_events("s2", {"/c": 50})
    cluster.wait_for_watermarks("default", {"s1": 30, "s2": 50})
    cluster.stop_node("s2")
    cluster.retire_site("s2")
    cluster.merge_directory("s2", "s1")
    cluster.wait_for_answer("/v1/topk", "s2 is merged", lambda answer: find_site(answer, "s2").get("merged_into"))
    shutil.rmtree(cluster.get_path("s2"))
    cluster.start_site("s2")  # As after a reboot of its machine.

    def post_event():
        return send_request(cluster.get_port("s2"), "POST", "/v1/events", "/d\n")

    wait_until("s2 is refused as merged", lambda: (reply := post_event())[0] == 200 or "is merged" in str(reply[1]))
    if not is_control:
        cluster.run_admin_command("sites", "reset", "s1", "--yes")
    poll_until(lambda: post_event()[0] == 200, 8)
    time.sleep(4)
    is_acknowledged = post_event()[0] == 200
    cluster.send_events("s1", {"/a": 1})
    time.sleep(4)
    answer = cluster.read_json("/v1/topk")
    counts = get_counts(answer)
    return not is_acknowledged and counts == {"/c": 50, "/a": 31}, (
        f"expected: s2 refuses events, and /c=50 /a=31; actual: acknowledged={is_acknowledged} status={answer['status']}"
        f" blocked_reason={answer.get('blocked_reason')} counts={counts}")


run_scenario(check_merged_site)
