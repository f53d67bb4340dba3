"""Two batches of 600,000 events of weight 2^40 take a ranking's total past 2^60."""

from cluster import HarnessError, run_scenario
from faults import create_ranking, post_body

EVENT_COUNT = 600_000
WEIGHT = 1 << 40


def check_total_limit(cluster, _):
    cluster.start_cluster({"s1": []})
    create_ranking(cluster, "heavy", weight="bytes")
    cluster.wait_for_watermarks("heavy", {"s1": 0})
    statuses = [post_body(cluster, "s1", "key,bytes\n" + f"/a,{WEIGHT}\n" * EVENT_COUNT, "text/csv")[0] for _ in range(2)]
    if statuses[0] != 200 or statuses[1] == 0:
        raise HarnessError(f"statuses={statuses}")
    expected_total = statuses.count(200) * EVENT_COUNT * WEIGHT
    answer = cluster.wait_for_answer("/v1/rankings/heavy", "the total, or total_limit", lambda found: (
        found["total"] == expected_total or found.get("blocked_reason") == "total_limit"))
    return answer["total"] == expected_total, (
        f"expected: total={expected_total} after statuses={statuses};"
        f" actual: total={answer['total']} blocked_reason={answer.get('blocked_reason')}")


run_scenario(check_total_limit)
