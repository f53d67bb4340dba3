"""A site acknowledges events while it is cut off, and is then restored from a backup that has every reported event."""

import signal

from cluster import get_counts, run_scenario
from faults import copy_running_node, is_acknowledged, restore_directory, wait_for_settled_site


def check_rollback(cluster, _):
    cluster.add_proxies("s1")
    cluster.start_cluster({"s1": []})
    cluster.send_events("s1", {"/a": 10})
    cluster.wait_for_watermarks("default", {"s1": 10})
    copy_running_node(cluster, "s1", "backup")
    cluster.set_link_connected("s1", False)
    if not is_acknowledged(cluster, "s1", "/unreported", 10):
        return True, "the site acknowledges nothing that it cannot report"
    cluster.stop_node("s1", signal.SIGKILL)
    restore_directory(cluster, "s1", "backup")
    cluster.set_link_connected("s1", True)
    cluster.start_site("s1")
    answer = wait_for_settled_site(cluster, "s1")
    return answer["status"] != "live" or "/unreported" in get_counts(answer), (
        "expected: an answer without the acknowledged /unreported is not live;"
        f" actual: status={answer['status']} counts={get_counts(answer)}")


run_scenario(check_rollback)
