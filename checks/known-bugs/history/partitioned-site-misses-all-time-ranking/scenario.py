"""A ranking over all time is created while a running site is partitioned, and omits its later events as `live`."""
import time

from cluster import run_scenario, wait_until
from proxy import Proxy, send_first_report, start_cluster_with_proxy, wait_until_unreachable


class ClosingProxy(Proxy):
    """Ends all connections while `is_open` is clear."""

    def admit_bytes(self, data, is_from_leader):
        return self.is_open.is_set()


def check_ranking(cluster, is_control):
    proxy = start_cluster_with_proxy(cluster, ClosingProxy)
    send_first_report(cluster)

    proxy.is_open.clear()
    wait_until_unreachable(cluster)
    cluster.send_admin_request("PUT", "/rankings/late", {"exact_counts": True})
    time.sleep(3)
    cluster.send_records("s1", [{"key": "/cold"}] * 10)
    cluster.send_records("s2", [{"key": "/hot"}] * 1000)
    proxy.is_open.set()

    path = "/v1/rankings/late"
    wait_until(lambda: [site["watermark"] for site in cluster.read_json(path)["sites"]] == [10, 1001], "both sites' reports")
    answer = cluster.read_json(path)
    counts = {entry["key"]: entry["count_min"] for entry in answer["ranking"]}
    return (counts == {"/hot": 1000, "/cold": 10} or answer["status"] != "live",
            f"expected /hot=1000 and /cold=10, or a flag; actual {counts} with status={answer['status']}")


run_scenario(check_ranking, coordinator_count=1, site_count=2)
