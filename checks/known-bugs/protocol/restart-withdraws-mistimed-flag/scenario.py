"""A site that has reported a period as mistimed is restarted with a corrected clock, and the final answer becomes live."""
import glob
import tempfile
import time
from pathlib import Path

from cluster import Cluster, compute_zone_with_boundary, require, run_test, wait_until

CLOCK_OFFSET_S = 15


def test_final_answer_is_exact_or_degraded(product_root, base_port, is_control):
    library = require(glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1"), "libfaketime is not installed")[0]
    with Cluster(product_root, base_port, site_count=3) as cluster, tempfile.NamedTemporaryFile() as offset_file:
        Path(offset_file.name).write_text(f"+{CLOCK_OFFSET_S}s")
        cluster.start(["s1", "s3"])
        cluster.start_node("s2", {
            "LD_PRELOAD": library, "FAKETIME_TIMESTAMP_FILE": offset_file.name, "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0"})
        require(wait_until(lambda: cluster.is_ready("s2") and cluster.is_live("default", 3), 90), "s2 has not joined")
        boundary_s = int(time.time()) + 12
        cluster.put_ranking("hourly", {"window": "hour", "grace": "5s", "time_zone": compute_zone_with_boundary(boundary_s)})
        cluster.post_counts("s1", {"/minor": 5})
        cluster.post_counts("s2", {"/major": 1000})
        require(time.time() < boundary_s - 3, "the events were not acknowledged within the period")
        cluster.kill_node("s3")  # It keeps the period from becoming final.
        path = "/history?period=" + time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(boundary_s - 1))

        def get_period():
            return cluster.get_answer("hourly", path) or {}

        require(wait_until(lambda: get_period().get("awaited_sites") == ["s3"], 45), "s2 has not reported the period")
        print("before the correction: status=" + get_period()["status"])
        time.sleep(max(0, boundary_s + CLOCK_OFFSET_S - time.time()))
        if is_control:
            Path(offset_file.name).write_text("+0s")
        else:
            cluster.kill_node("s2")
            cluster.start_node("s2")
            require(wait_until(lambda: cluster.is_ready("s2"), 60), "s2 has not restarted")
        time.sleep(4)
        cluster.start_node("s3")
        require(wait_until(lambda: get_period().get("final"), 60), "no final answer")
        answer = get_period()
        counts = {entry["key"]: entry["count_min"] for entry in answer["ranking"]}
        site = answer["sites"][1]
        return counts.get("/major") == 1000 or (answer["status"] == "degraded" and site["stale"]), (
            f"expected: /major=1000, or degraded with s2 stale; actual: final, status={answer['status']} {counts},"
            f" and s2 has stale={site['stale']} watermark={site['watermark']}")


run_test(test_final_answer_is_exact_or_degraded)
