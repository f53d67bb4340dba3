"""Nodes create their data directories under the usual umask of 022."""

import os
import stat
from pathlib import Path

from cluster import run_scenario


def has_readable_file(path):
    """Whether another user can reach and read a file at or below path."""
    mode = path.stat().st_mode
    if path.is_dir():
        return bool(mode & stat.S_IXOTH) and any(map(has_readable_file, path.iterdir()))
    return bool(mode & stat.S_IROTH) and path.stat().st_size > 0


def check_permissions(cluster, _):
    os.umask(0o022)
    cluster.start_mirror("s1.m1")
    cluster.start_cluster({"s1": ["--mirror", f"127.0.0.1:{cluster.get_port('s1.m1') + 50}"]})
    cluster.send_events("s1", {"203.0.113.77": 1})
    cluster.wait_for_watermarks("default", {"s1": 1})
    node_ids = list(cluster.processes)
    for node_id in node_ids:
        cluster.stop_node(node_id)
    readable_ids = [node_id for node_id in node_ids if has_readable_file(Path(cluster.get_path(node_id)))]
    return not readable_ids, f"expected: no other user can read a data directory; actual: they can read {readable_ids}"


run_scenario(check_permissions)
