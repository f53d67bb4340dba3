"""A ranking is created while the leader's clock is 30 s behind. It omits no event, and stays degraded after the correction."""
import glob
import os
import time

from cluster import Cluster, require, run_test, wait_until


def test_complete_ranking_is_live(product_root, base_port, is_control):
    library = require(glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1"), "libfaketime is not installed")[0]
    with Cluster(product_root, base_port, site_count=2) as cluster:
        clock_path = cluster.directory + "/clock"

        def set_leader_clock(offset_s):
            with open(clock_path + ".new", "w") as clock_file:
                clock_file.write("%+d\n" % offset_s)
            os.replace(clock_path + ".new", clock_path)
            time.sleep(3)

        cluster.start()
        cluster.kill_node("c1")
        set_leader_clock(0)
        cluster.start_node("c1", {"LD_PRELOAD": library, "FAKETIME_TIMESTAMP_FILE": clock_path, "FAKETIME_CACHE_DURATION": "1",
                                  "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0"})
        require(wait_until(lambda: cluster.is_live("default", 2), 60), "c1 has not restarted")
        for site_id in cluster.site_ids:
            cluster.post_counts(site_id, {"/before": 1})
        set_leader_clock(0 if is_control else -30)
        cluster.put_ranking("daily", {"window": "24h"})
        set_leader_clock(0)
        for site_id in cluster.site_ids:
            cluster.post_counts(site_id, {"/after": 10})
        time.sleep(3)
        is_live = wait_until(lambda: cluster.is_live("daily", 2), 15)
        answer = cluster.get_answer("daily")
        require(cluster.is_live("default", 2), "default is not live")
        return bool(is_live), "expected: live; actual: status=%s ranking=%s sites=%s" % (
            answer["status"], answer["ranking"], answer["sites"])


run_test(test_complete_ranking_is_live)
