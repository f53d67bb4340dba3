"""A running site reconnects, and its link stalls before the leader's answer. A ranking that is created in the stall hides its gap."""
import os
import socket
import threading
import time

from cluster import create_zone_id, run_scenario, send_request, sleep_until, wait_until

# A long definition makes the Resume, which has the catalog, the only large write of the leader after the TLS handshake.
MIN_RESUME_BYTES = 500
STALL_S = 7


class Proxy:
    """Forwards TCP, and buffers all bytes while `is_open` is clear."""

    def __init__(self, listen_port, target_port):
        self.is_open = threading.Event()
        self.is_open.set()
        self.target_port = target_port
        self.is_armed = False
        self.site_write_count = 0
        self.sockets = []
        self.listener = socket.create_server(("127.0.0.1", listen_port))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client, _ = self.listener.accept()
            try:
                server = socket.create_connection(("127.0.0.1", self.target_port))
            except OSError:
                client.close()
                continue
            self.sockets.append(client)
            self.site_write_count = 0
            for pair in [(client, server, False), (server, client, True)]:
                threading.Thread(target=self.forward_bytes, args=pair, daemon=True).start()

    def forward_bytes(self, source, target, is_from_leader):
        try:
            while data := source.recv(65536):
                if is_from_leader and self.is_armed and self.site_write_count >= 2 and len(data) >= MIN_RESUME_BYTES:
                    self.is_armed = False
                    self.is_open.clear()
                self.site_write_count += not is_from_leader
                self.is_open.wait()
                target.sendall(data)
            target.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


def is_reachable(cluster, site_id):
    return next(site["reachable"] for site in cluster.read_json("/v1/topk")["sites"] if site["id"] == site_id)


def check_final_answer(cluster, is_control):
    cluster.start_all()
    proxy_port = cluster.base_port + 3
    proxy = Proxy(proxy_port, cluster.base_port + 1)
    cluster.stop_node("s2")
    cluster.start_node("s2", [f"127.0.0.1:{proxy_port}"])
    cluster.wait_until_ready("s2")
    for index in range(4):
        cluster.send_admin_request("PUT", f"/rankings/filtered{index}", {"where": ["host=" + os.urandom(100).hex()]})
    cluster.send_records("s2", [{"key": "/earlier"}])
    wait_until(lambda: cluster.read_json("/v1/topk")["total"] == 1, "a report through the proxy")
    time.sleep(6)

    boundary_s = int(time.time()) + 22
    if is_control:  # The same stall, during a session.
        proxy.is_open.clear()
    else:
        proxy.is_armed, proxy.site_write_count = True, -1000
        proxy.sockets[-1].shutdown(socket.SHUT_RDWR)
        wait_until(lambda: not proxy.is_open.is_set(), "the Resume")
    stalled_s = time.monotonic()
    wait_until(lambda: not is_reachable(cluster, "s2"), "s2 to be unreachable")
    cluster.send_admin_request("PUT", "/rankings/hourly", {"window": "hour", "time_zone": create_zone_id(boundary_s), "grace": "0s"})
    created_s = time.monotonic()
    time.sleep(max(0, stalled_s + STALL_S - time.monotonic()))
    cluster.send_records("s2", [{"key": "/hot"}] * 1000)
    acknowledged_after_s = time.monotonic() - created_s
    proxy.is_open.set()
    cluster.send_records("s1", [{"key": "/cold"}] * 10)

    sleep_until(boundary_s)

    def read_final_answer():
        status, body = send_request(cluster.base_port, "GET", "/v1/rankings/hourly/history?period=last")
        return body if status == 200 and body["final"] else None

    answer = wait_until(read_final_answer, "the final answer")
    counts = {entry["key"]: entry["count_min"] for entry in answer["ranking"]}
    return (counts == {"/hot": 1000, "/cold": 10} or answer["status"] != "live",
            f"expected /hot=1000 (acknowledged {acknowledged_after_s:.1f} s after the creation returned) and /cold=10, or a flag;"
            f" actual {counts} with final=true status={answer['status']}")


run_scenario(check_final_answer, coordinator_count=1, site_count=2)
