"""Live video adds equally popular segments to an all-time ranking. The entry limit is scaled down to 2,000."""

import random

from cluster import run_scenario
from faults import send_keys

ENTRY_LIMIT = 2000
BATCH_SEGMENT_COUNT = 200


def check_progress(cluster, _):
    cluster.coordinator_arguments = ["--max-tracked-entries", str(ENTRY_LIMIT), "--k", "10"]
    cluster.start_cluster({"s1": [], "s2": []})
    generator = random.Random(1)
    total = 0
    for first_segment in range(0, 2 * ENTRY_LIMIT, BATCH_SEGMENT_COUNT):
        segments = [f"/live/{first_segment + index}.ts" for index in range(BATCH_SEGMENT_COUNT)]
        viewer_counts = [generator.randint(40, 60) for _ in segments]
        for site_id in ("s1", "s2"):
            keys = [segment for segment, count in zip(segments, viewer_counts)
                    for _ in range((count if site_id == "s1" else 100 - count) + generator.randint(0, 3))]
            send_keys(cluster, site_id, keys)
            total += len(keys)
        answer = cluster.wait_for_answer("/v1/topk", "the new events, or state_limit", lambda found: (
            found["total"] == total or found.get("blocked_reason") == "state_limit"))
        if answer["total"] != total:
            return False, (f"expected: the ranking advances however many segments have ended;"
                           f" actual: state_limit at {first_segment + BATCH_SEGMENT_COUNT} segments")
    return True, f"every event of {2 * ENTRY_LIMIT} segments is counted"


run_scenario(check_progress)
