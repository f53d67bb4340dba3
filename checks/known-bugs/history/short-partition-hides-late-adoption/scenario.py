"""A site that is unreachable during `rankings create` receives the catalog soon after, and its gap is not flagged."""
import os
import time

from cluster import create_zone_id, run_scenario
from late_adoption import check_late_events
from proxy import send_first_report, start_cluster_with_proxy, wait_until_unreachable

# With SLOW_LINK=1, s2 has --link-kbit 8, the catalog has 8 more rankings, and the delay is 4 s instead of 1.5 s.
IS_SLOW_LINK = bool(os.environ.get("SLOW_LINK"))


def check_final_answer(cluster, is_control):
    if IS_SLOW_LINK:
        cluster.extra_arguments["s2"] = ["--link-kbit", "8"]
    proxy = start_cluster_with_proxy(cluster)
    for index in range(8 if IS_SLOW_LINK else 0):
        cluster.send_admin_request("PUT", f"/rankings/daily{index}", {"window": "day", "time_zone": "Europe/Berlin", "k": index + 1})
    send_first_report(cluster)
    time.sleep(6)

    boundary_s = int(time.time()) + 22
    if not is_control:
        proxy.is_open.clear()
        wait_until_unreachable(cluster)
    start_s = time.monotonic()
    cluster.send_admin_request("PUT", "/rankings/hourly", {"window": "hour", "time_zone": create_zone_id(boundary_s), "grace": "0s"})
    created_s = time.monotonic()
    delay_s = float(os.environ.get("DELAY_S", 4 if IS_SLOW_LINK else 1.5))
    time.sleep(max(0, start_s + delay_s - 0.3 - time.monotonic()))
    return check_late_events(cluster, proxy, created_s, boundary_s)


run_scenario(check_final_answer, coordinator_count=1, site_count=2)
