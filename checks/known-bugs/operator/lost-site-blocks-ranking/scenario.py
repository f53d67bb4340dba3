"""A site is down, and a new key at another site comes closer to a ranked key than the lost site's unreported counts."""

import signal

from cluster import run_scenario
from faults import create_ranking


def check_progress(cluster, _):
    cluster.start_cluster({"s1": [], "s2": []})
    create_ranking(cluster, "top", k=1)
    cluster.wait_for_watermarks("top", {"s1": 0, "s2": 0})
    cluster.send_events("s1", {"/a": 1000})
    cluster.send_events("s2", {"/a": 1000, **{f"/tail/{number}": 20 for number in range(200)}})
    cluster.wait_for_watermarks("top", {"s1": 1000, "s2": 5000})
    cluster.stop_node("s2", signal.SIGKILL)
    cluster.send_events("s1", {"/new": 1990})
    answer = cluster.wait_for_answer("/v1/rankings/top", "the new events, or unreachable_sites", lambda found: (
        found["total"] == 7990 or found.get("blocked_reason") == "unreachable_sites"))
    return answer["total"] == 7990, (
        f"expected: total=7990 with s2 stale; actual: total={answer['total']} status={answer['status']}"
        f" blocked_by={answer['blocked_by']}")


run_scenario(check_progress)
