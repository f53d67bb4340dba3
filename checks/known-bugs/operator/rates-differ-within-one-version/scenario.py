"""Reads one version with rates=true from two replicas, one of which has restarted from a snapshot."""

import time
from pathlib import Path

from cluster import run_scenario, send_request, wait_until
from faults import create_ranking

PATH = "/v1/topk/current?rates=true"


def read_content(cluster, node_id):
    """Returns (version, the fields that do not depend on the time of the read), or None."""
    status, answer = send_request(cluster.get_port(node_id), "GET", PATH)
    return (answer["version"], answer["ranking"], answer.get("event_rate")) if status == 200 else None


def list_snapshots(cluster):
    return set(Path(cluster.get_path("c3")).rglob("snapshot.*[0-9]"))


def check_contents(cluster, _):
    cluster.start_cluster({"s1": []})
    for number in range(10):
        cluster.send_events("s1", {"/a": 100 * (number + 1), "/b": 10})
        time.sleep(0.5)
    # A deletion makes each replica take a snapshot, and a start from that has no earlier samples.
    old_snapshots = list_snapshots(cluster)
    create_ranking(cluster, "temporary")
    cluster.run_admin_command("rankings", "delete", "temporary")
    wait_until("a snapshot of c3", lambda: cluster.send_events("s1", {"/a": 10}) and list_snapshots(cluster) - old_snapshots)
    cluster.stop_node("c3")
    cluster.start_coordinator("c3")
    cluster.wait_until_ready("c3")

    def read_one_version():
        first, second = read_content(cluster, "c1"), read_content(cluster, "c3")
        return first and second and first[0] == second[0] and (first, second)

    for _ in range(10):
        cluster.send_events("s1", {"/a": 100, "/b": 10})
        time.sleep(0.5)
        first, second = wait_until("c1 and c3 serve one version", read_one_version)
        if first != second:
            return False, f"expected: equal content in version {first[0]}; actual: event_rate={first[2]} and {second[2]}"
    return True, "each version has the same content on both replicas"


run_scenario(check_contents, coordinator_count=3)
