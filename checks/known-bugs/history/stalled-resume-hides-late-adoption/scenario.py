"""A running site reconnects, and its link stalls before the leader's answer. A ranking that is created in the stall hides its gap."""
import os
import socket
import time

from cluster import create_zone_id, run_scenario, wait_until
from late_adoption import check_late_events
from proxy import Proxy, send_first_report, start_cluster_with_proxy, wait_until_unreachable

# A long definition makes the Resume, which has the catalog, the only large write of the leader after the TLS handshake.
MIN_RESUME_BYTES = 500
STALL_S = 7


class ResumeProxy(Proxy):
    """Clears `is_open` at the next Resume once `is_armed` is set."""

    is_armed = False

    def record_connection(self, client):
        self.last_client = client
        self.site_write_count = 0

    def admit_bytes(self, data, is_from_leader):
        if is_from_leader and self.is_armed and self.site_write_count >= 2 and len(data) >= MIN_RESUME_BYTES:
            self.is_armed = False
            self.is_open.clear()
        self.site_write_count += not is_from_leader
        return super().admit_bytes(data, is_from_leader)


def check_final_answer(cluster, is_control):
    proxy = start_cluster_with_proxy(cluster, ResumeProxy)
    for index in range(4):
        cluster.send_admin_request("PUT", f"/rankings/filtered{index}", {"where": ["host=" + os.urandom(100).hex()]})
    send_first_report(cluster)
    time.sleep(6)

    boundary_s = int(time.time()) + 22
    if is_control:  # The same stall, during a session.
        proxy.is_open.clear()
    else:
        proxy.is_armed, proxy.site_write_count = True, -1000
        proxy.last_client.shutdown(socket.SHUT_RDWR)
        wait_until(lambda: not proxy.is_open.is_set(), "the Resume")
    stalled_s = time.monotonic()
    wait_until_unreachable(cluster)
    cluster.send_admin_request("PUT", "/rankings/hourly", {"window": "hour", "time_zone": create_zone_id(boundary_s), "grace": "0s"})
    created_s = time.monotonic()
    time.sleep(max(0, stalled_s + STALL_S - time.monotonic()))
    return check_late_events(cluster, proxy, created_s, boundary_s)


run_scenario(check_final_answer, coordinator_count=1, site_count=2)
