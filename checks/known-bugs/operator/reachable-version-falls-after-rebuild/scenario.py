"""A site misses a whole rebuild, and is the first to report after the next one, in which the clocks are an hour slow."""

from cluster import find_site, run_scenario
from faults import create_clock_environment

PATH = "/v1/topk/reachable"


def check_versions(cluster, _):
    cluster.start_cluster({"s1": [], "s2": []})
    cluster.send_events("s1", {"/a": 10})
    cluster.send_events("s2", {"/b": 20})
    cluster.wait_for_watermarks("default", {"s1": 10, "s2": 20})
    cluster.stop_node("s2")
    cluster.rebuild_cluster(["s1", "s2"])
    earlier_version = cluster.wait_for_answer(PATH, "s1 has reported", lambda answer: find_site(answer, "s1"))["version"]
    cluster.stop_node("s1")
    cluster.environment.update(create_clock_environment(-3600))
    cluster.rebuild_cluster(["s1", "s2"])
    cluster.start_site("s2")
    version = cluster.wait_for_answer(PATH, "s2 has reported", lambda answer: find_site(answer, "s2"))["version"]
    return version > earlier_version, f"expected: a version above {earlier_version}; actual: {version}"


run_scenario(check_versions)
