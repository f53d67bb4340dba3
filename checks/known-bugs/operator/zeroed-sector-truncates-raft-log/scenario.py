"""A synced sector in the middle of the only replica's open Raft segment reads as zeros."""

import signal
from pathlib import Path

from cluster import HarnessError, run_scenario, wait_until
from faults import create_ranking, is_serving_or_exited

SECTOR_BYTES = 512
NAMES = [f"ranking-with-a-long-name-{number:02d}" for number in range(12)]


def check_damaged_log(cluster, _):
    cluster.start_cluster({})
    for name in NAMES:
        create_ranking(cluster, name)
    cluster.stop_node("c1", signal.SIGKILL)
    [segment] = Path(cluster.get_path("c1")).rglob("log_inprogress_*")
    content = segment.read_bytes()
    sector_start = content.index(NAMES[3].encode()) // SECTOR_BYTES * SECTOR_BYTES
    if content.index(NAMES[-1].encode()) < sector_start + SECTOR_BYTES:
        raise HarnessError(f"no committed entry follows sector_start={sector_start}")
    with segment.open("r+b") as file:
        file.seek(sector_start)
        file.write(bytes(SECTOR_BYTES))
    cluster.start_coordinator("c1")
    log_path = Path(cluster.get_path("c1.log"))
    # A replica whose snapshot is beyond the truncated log neither serves nor exits.
    wait_until("c1 serves, exits or fails to append", lambda: (
        is_serving_or_exited(cluster, "c1") or "Failed to append" in log_path.read_text()))
    if cluster.processes["c1"].poll() is not None:
        return True, "the replica refuses to start"
    if "Failed to append" in log_path.read_text():
        return False, "expected: an error that names the damage; actual: the log is truncated, and the replica cannot append"
    missing_names = set(NAMES) - {ranking["name"] for ranking in cluster.read_json("/v1/rankings")["rankings"]}
    return not missing_names, (
        f"expected: an error, or all {len(NAMES)} confirmed rankings; actual: it serves, and lacks {len(missing_names)}")


run_scenario(check_damaged_log)
