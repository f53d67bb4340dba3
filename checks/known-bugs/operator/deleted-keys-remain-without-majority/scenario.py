"""A ranking is deleted, and two replicas of three fail right afterwards."""

import contextlib
import signal
from pathlib import Path

from cluster import poll_until, run_scenario, send_request, wait_until

# Characters outside ASCII keep the key from being compressed.
KEY = "clïent-203-0-113-77-ÀÉÎÕÜ"
TIMEOUT_S = 62


def list_files_with_key(cluster):
    names = []
    for path in Path(cluster.get_path("c1")).rglob("*"):
        with contextlib.suppress(FileNotFoundError, IsADirectoryError):
            if KEY.encode() in path.read_bytes():
                names.append(path.name)
    return names


def check_erasure(cluster, _):
    cluster.start_cluster({"s1": []})
    cluster.send_events("s1", {KEY: 5})
    cluster.wait_for_watermarks("default", {"s1": 5})
    wait_until("c1 stores the key", lambda: list_files_with_key(cluster))
    wait_until("the deletion", lambda: send_request(cluster.get_port("c1"), "DELETE", "/v1/admin/rankings/default")[0] in (200, 204, 404))
    wait_until("c1 applies the deletion", lambda: send_request(cluster.get_port("c1"), "GET", "/v1/topk")[0] == 404)
    for node_id in ("c2", "c3"):
        cluster.stop_node(node_id, signal.SIGKILL)
    poll_until(lambda: not list_files_with_key(cluster), TIMEOUT_S)
    names = list_files_with_key(cluster)
    return not names, f"expected: no file of the running c1 has the key after {TIMEOUT_S} s; actual: {names}"


run_scenario(check_erasure, coordinator_count=3)
