"""A site is merged with events that it has never reported."""

from cluster import poll_until, run_scenario


def check_counted(cluster, _):
    cluster.add_proxies("s2")
    cluster.start_cluster({"s1": [], "s2": []})
    cluster.send_events("s2", {"/b": 20})
    cluster.wait_for_watermarks("default", {"s2": 20})
    cluster.set_link_connected("s2", False)
    cluster.send_events("s2", {"/b": 30})
    cluster.stop_node("s2")
    cluster.retire_site("s2")
    cluster.merge_directory("s2", "s1")
    cluster.wait_for_answer("/v1/topk", "total=50", lambda answer: answer["total"] == 50)

    def get_counted():
        return cluster.read_json("/v1/rankings")["rankings"][0]["counted"]

    poll_until(lambda: get_counted() == 50, 5)
    return get_counted() == 50, f"expected: counted=50, as the total; actual: counted={get_counted()}"


run_scenario(check_counted)
