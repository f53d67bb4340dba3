"""A write of the Raft log fails although the disk has free space. A limit on file size stands in for a quota."""

import random
import resource
import time
from pathlib import Path

from cluster import HarnessError, run_scenario
from faults import send_keys

LIMIT_BYTES = 256 << 10


def check_write_limit(cluster, _):
    cluster.start_cluster({"s1": []})
    process = cluster.processes["c1"]
    resource.prlimit(process.pid, resource.RLIMIT_FSIZE, (LIMIT_BYTES, resource.RLIM_INFINITY))
    generator = random.Random(1)
    for count in range(1, 31):  # Each batch replaces the ranked keys, whose names take 100 kB of the log.
        send_keys(cluster, "s1", ["/" + generator.randbytes(1000).hex() for _ in range(100)] * count)
        time.sleep(1)
        if process.poll() is not None:
            break
    if "File too large" not in Path(cluster.get_path("c1.log")).read_text():
        raise HarnessError(f"no write reached LIMIT_BYTES={LIMIT_BYTES}")
    return process.poll() is None, f"expected: the replica waits for space, as on a full disk; actual: exit code {process.poll()}"


run_scenario(check_write_limit)
