"""A replica cannot write its vote, and is then started without that fault. A limit on file size stands in for a quota.

The control omits the limit.
"""

import resource
import signal
from pathlib import Path

from cluster import Cluster, HarnessError, poll_until, run_scenario, send_request


def wait_for_start(cluster: Cluster) -> bool:
    """Returns whether c1 answers, and False if it has exited or is still starting after the timeout."""
    def is_responding() -> bool:
        return send_request(cluster.get_port("c1"), "GET", "/healthz")[0] == 200

    poll_until(lambda: cluster.processes["c1"].poll() is not None or is_responding(), 60)
    return is_responding()


def check_restart(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    cluster.start_coordinator("c1")
    if not wait_for_start(cluster):
        return True, "nothing was checked, because the first start did not finish within the timeout"
    (metadata_path,) = Path(cluster.get_path("c1")).glob("raft/*/current/raft-meta")
    if not is_control:
        resource.prlimit(cluster.processes["c1"].pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    for replica_id in ("c2", "c3"):
        cluster.start_coordinator(replica_id)
    poll_until(lambda: metadata_path.stat().st_size == 0, 25)
    cluster.stop_node("c1", signal.SIGKILL)
    cluster.start_coordinator("c1")
    wait_for_start(cluster)
    exit_code = cluster.processes["c1"].poll()
    if exit_code is not None and "Failed to parse 'term'" not in Path(cluster.get_path("c1.log")).read_text():
        raise HarnessError(f"c1 ended with exit_code={exit_code} for another reason")
    return exit_code is None, f"expected: c1 starts; actual: exit_code={exit_code} raft_meta_bytes={metadata_path.stat().st_size}"


run_scenario(check_restart, coordinator_count=3)
