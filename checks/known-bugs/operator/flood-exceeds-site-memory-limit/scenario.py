"""A site gets 90% single-use keys and 50 popular ones, as fast as it accepts them."""

import re
from pathlib import Path

from cluster import HarnessError, run_scenario
from faults import post_body

LIMIT_MIB = 1024
BATCH_COUNT = 400
BATCH_KEY_COUNT = 50_000


def check_memory(cluster, _):
    cluster.start_cluster({"s1": ["--memory-limit", f"{LIMIT_MIB}MiB"]})
    status_path = Path(f"/proc/{cluster.processes['s1'].pid}/status")
    template = "".join((f"/{number}/BATCH/".ljust(64, "x") if number % 10 else f"/popular/{number % 500}") + "\n"
                       for number in range(BATCH_KEY_COUNT))
    for batch in range(BATCH_COUNT):
        if (reply := post_body(cluster, "s1", template.replace("BATCH", f"{batch:05d}")))[0] != 200:
            raise HarnessError(f"batch={batch} gave {reply}")
        peak_mib = int(re.search(r"VmHWM:\s*(\d+)", status_path.read_text())[1]) // 1024
        if peak_mib > 1.1 * LIMIT_MIB:
            break
    return peak_mib <= 1.1 * LIMIT_MIB, (
        f"expected: about {LIMIT_MIB} MiB resident at most; actual: {peak_mib} MiB after {(batch + 1) * BATCH_KEY_COUNT} events")


run_scenario(check_memory)
