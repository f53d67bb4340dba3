"""A site restarts once without its label, and then with it."""

from cluster import get_counts, run_scenario
from faults import create_ranking

LABEL = ["--label", "region=eu"]


def check_label_change(cluster, _):
    cluster.start_cluster({"s1": LABEL})
    create_ranking(cluster, "europe", sites={"region": "eu"})
    cluster.wait_for_watermarks("europe", {"s1": 0})
    cluster.send_events("s1", {"/before": 20})
    cluster.wait_for_watermarks("europe", {"s1": 20})
    for arguments in ([], LABEL):
        cluster.stop_node("s1")
        cluster.start_site("s1", arguments)
        cluster.wait_until_ready("s1")
    cluster.send_events("s1", {"/after": 1})
    counts = get_counts(cluster.wait_for_watermarks("europe", {"s1": 21}))
    return "/before" in counts, f"expected: the 20 acknowledged events of /before stay counted; actual: counts={counts}"


run_scenario(check_label_change)
