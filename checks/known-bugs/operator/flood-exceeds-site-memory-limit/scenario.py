"""A site gets single-use keys as fast as it accepts them."""

import re
from pathlib import Path

from cluster import run_scenario
from faults import send_keys

LIMIT_MIB = 300
BATCH_COUNT = 250
BATCH_KEY_COUNT = 20_000


def check_memory(cluster, _):
    cluster.start_cluster({"s1": ["--memory-limit", f"{LIMIT_MIB}MiB"], "s2": []})
    status_path = Path(f"/proc/{cluster.processes['s1'].pid}/status")
    for batch in range(BATCH_COUNT):
        send_keys(cluster, "s1", (f"/{number}/{batch}/".ljust(64, "x") for number in range(BATCH_KEY_COUNT)))
        peak_mib = int(re.search(r"VmHWM:\s*(\d+)", status_path.read_text())[1]) // 1024
        if peak_mib > 1.1 * LIMIT_MIB:
            break
    return peak_mib <= 1.1 * LIMIT_MIB, (
        f"expected: about {LIMIT_MIB} MiB resident at most; actual: {peak_mib} MiB after {(batch + 1) * BATCH_KEY_COUNT} keys")


run_scenario(check_memory)
