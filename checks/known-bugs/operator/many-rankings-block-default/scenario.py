"""More rankings take the entries that `default` has been using. The limit is scaled down from 400 sites to 2."""

from concurrent.futures import ThreadPoolExecutor

from cluster import poll_until, run_scenario
from faults import create_ranking, send_keys

ENTRY_LIMIT = 4_000_000 // 400 * 2
RANKING_COUNT = 63


def send_zipf_keys(cluster):
    """Returns each site's watermark."""
    keys = [f"/object/{rank}" for rank in range(1, 2001) for _ in range(4000 // rank)]
    return {site_id: send_keys(cluster, site_id, keys)["watermark"] for site_id in ("s1", "s2")}


def check_default(cluster, _):
    cluster.coordinator_arguments = ["--max-tracked-entries", str(ENTRY_LIMIT), "--k", "200"]
    cluster.start_cluster({"s1": [], "s2": []})
    cluster.wait_for_watermarks("default", send_zipf_keys(cluster))
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda number: create_ranking(cluster, f"r{number}", k=200), range(RANKING_COUNT)))
    send_zipf_keys(cluster)

    def is_current():
        answer = cluster.read_json("/v1/topk")
        return answer["status"] == "live" and {site["id"]: site["watermark"] for site in answer["sites"]} == watermarks

    def is_at_limit():
        return cluster.read_json("/v1/topk").get("blocked_reason") == "state_limit"

    poll_until(is_at_limit, 20)
    watermarks = send_zipf_keys(cluster)
    if poll_until(is_current, 15):
        return True, "default keeps its entries, and is live"
    cluster.wait_for_answer("/v1/topk", "state_limit", lambda answer: answer.get("blocked_reason") == "state_limit", 10)
    return False, f"expected: default stays live beside {RANKING_COUNT} more rankings; actual: blocked with state_limit"


run_scenario(check_default)
