"""A site without mirrors loses its disk. The reset that lets it continue removes the events that it had reported."""

import shutil
import signal

from cluster import get_counts, run_scenario
from faults import wait_for_settled_site


def check_disk_loss(cluster, _):
    cluster.start_cluster({"s1": []})
    cluster.send_events("s1", {"/before": 30})
    cluster.wait_for_watermarks("default", {"s1": 30})
    cluster.stop_node("s1", signal.SIGKILL)
    shutil.rmtree(cluster.get_path("s1"))
    cluster.start_site("s1")
    if wait_for_settled_site(cluster, "s1")["sites"][0]["state"] == "log_lost":
        cluster.run_admin_command("sites", "reset", "s1", "--yes")
    cluster.wait_until_ready("s1")
    cluster.send_events("s1", {"/after": 1})
    counts = get_counts(cluster.wait_for_answer("/v1/topk", "/after is counted", lambda found: "/after" in get_counts(found)))
    return "/before" in counts, f"expected: the 30 acknowledged events of /before stay counted; actual: counts={counts}"


run_scenario(check_disk_loss)
