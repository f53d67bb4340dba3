"""Two reachable sites with the default link get 100,000 keys each that occur once."""

import random
import time

from cluster import poll_until, run_scenario
from faults import send_keys

KEY_COUNT = 100_000
TIMEOUT_S = 20


def check_progress(cluster, _):
    cluster.start_coordinator("c1")
    for site_id in ("s1", "s2"):
        cluster.start_process("site", site_id, ["--coordinators", f"127.0.0.1:{cluster.get_port('c1') + 10}"])
    cluster.initialize_cluster()
    cluster.wait_until_ready("s1", "s2")
    cluster.wait_for_watermarks("default", {"s1": 0, "s2": 0})
    generator = random.Random(1)
    for site_id in ("s1", "s2"):
        send_keys(cluster, site_id, ("/" + generator.randbytes(16).hex() for _ in range(KEY_COUNT)))
    start_time = time.monotonic()
    if poll_until(lambda: cluster.read_json("/v1/topk")["total"] == 2 * KEY_COUNT, TIMEOUT_S):
        return True, f"every event is counted after {time.monotonic() - start_time:.1f} s"
    answer = cluster.wait_for_answer("/v1/topk", "the sites are reachable, and the ranking is blocked", lambda found: (
        found["status"] == "blocked" and all(site["reachable"] for site in found["sites"])), 10)
    return False, (f"expected: total={2 * KEY_COUNT} within 2 s; actual: total={answer['total']}"
                   f" blocked_reason={answer['blocked_reason']} after {TIMEOUT_S} s")


run_scenario(check_progress)
