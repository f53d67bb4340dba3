"""Three sites with the default link get 6,000 keys each that tie at rank k, after a control with 50."""

import random
import time

from cluster import run_scenario, wait_until
from faults import send_keys

SITE_IDS = ("s1", "s2", "s3")


def measure_delay(cluster, generator, key_count, count):
    """Returns the seconds from the last acknowledgement to the first answer that counts every event."""
    watermarks = {site_id: send_keys(
        cluster, site_id, ["/" + generator.randbytes(32).hex() for _ in range(key_count)] * count)["watermark"]
        for site_id in SITE_IDS}
    start_time = time.monotonic()
    cluster.wait_for_watermarks("default", watermarks)
    return time.monotonic() - start_time


def check_delay(cluster, _):
    cluster.start_coordinator("c1")
    for site_id in SITE_IDS:
        cluster.start_process("site", site_id, ["--coordinators", f"127.0.0.1:{cluster.get_port('c1') + 10}"])
    cluster.initialize_cluster()
    cluster.wait_until_ready(*SITE_IDS)
    generator = random.Random(1)
    wait_until("a delay below 2 s with few ties", lambda: measure_delay(cluster, generator, 50, 1) < 2)
    delay_s = measure_delay(cluster, generator, 6000, 5)
    return delay_s <= 2, f"expected: a delay of at most 2 s; actual: {delay_s:.1f} s"


run_scenario(check_delay)
