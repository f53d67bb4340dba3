"""A site is cut off, and a copy of its directory takes over. Both processes acknowledge, and only one is counted."""

from cluster import find_site, get_counts, run_scenario
from faults import copy_running_node, is_acknowledged, start_second_process


def check_takeover(cluster, _):
    cluster.add_proxies("s1")
    cluster.start_cluster({"s1": []})
    cluster.send_events("s1", {"/a": 10})
    cluster.wait_for_watermarks("default", {"s1": 10})
    copy_running_node(cluster, "s1", "s2")
    cluster.set_link_connected("s1", False)
    start_second_process(cluster)
    keys = [key for node_id, key in (("s2", "/copy"), ("s1", "/original")) if is_acknowledged(cluster, node_id, key, 45)]
    cluster.set_link_connected("s1", True)
    answer = cluster.wait_for_answer("/v1/topk", "every key is counted, or s1 is forked", lambda found: (
        find_site(found, "s1").get("forked") or get_counts(found).keys() >= set(keys)))
    return get_counts(answer).keys() >= set(keys), (
        f"expected: the acknowledged {keys} are counted; actual: counts={get_counts(answer)}"
        f" forked={find_site(answer, 's1').get('forked')}")


run_scenario(check_takeover)
