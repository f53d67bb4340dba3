"""A site restarts without its label. A new key then takes rank 1 by a wide margin in a regional ranking with exact counts."""

from cluster import get_counts, poll_until, run_scenario
from faults import create_ranking

LABEL = ["--label", "region=eu"]


def check_ranking(cluster, is_control):
    cluster.start_cluster({"s1": LABEL, "s2": LABEL})
    create_ranking(cluster, "eu", sites={"region": "eu"}, k=5, exact_counts=True)
    cluster.wait_for_watermarks("eu", {"s1": 0, "s2": 0})
    counts = {f"/{index}": 3000 // (index + 3) for index in range(1, 500)}
    cluster.wait_for_watermarks("eu", {site_id: cluster.send_events(site_id, counts)["watermark"] for site_id in ("s1", "s2")})
    cluster.stop_node("s1")
    cluster.start_site("s1", LABEL if is_control else [])
    cluster.wait_until_ready("s1")
    cluster.send_events("s2", {"/new": 20000})
    is_counted = poll_until(lambda: "/new" in get_counts(cluster.read_json("/v1/rankings/eu")), 25)
    answer = cluster.read_json("/v1/rankings/eu")
    return bool(is_counted), (
        f"expected: /new has rank 1 while every site runs; actual: status={answer['status']} "
        f"blocked_reason={answer.get('blocked_reason')} blocked_by={answer['blocked_by']} counts={get_counts(answer)}")


run_scenario(check_ranking)
