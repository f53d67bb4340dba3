"""A ranking over all time is created while a running site is partitioned, and omits its later events as `live`."""
import socket
import threading
import time

from cluster import run_scenario, wait_until


class Proxy:
    """Forwards TCP, and ends all connections while `is_open` is false."""

    def __init__(self, listen_port, target_port):
        self.is_open = True
        self.target_port = target_port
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
            for pair in [(client, server), (server, client)]:
                threading.Thread(target=self.forward_bytes, args=pair, daemon=True).start()

    def forward_bytes(self, source, target):
        try:
            while (data := source.recv(65536)) and self.is_open:
                target.sendall(data)
            target.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


def is_reachable(cluster, site_id):
    return next(site["reachable"] for site in cluster.read_json("/v1/topk")["sites"] if site["id"] == site_id)


def check_ranking(cluster, is_control):
    cluster.start_all()
    proxy_port = cluster.base_port + 3
    proxy = Proxy(proxy_port, cluster.base_port + 1)
    cluster.stop_node("s2")
    cluster.start_node("s2", [f"127.0.0.1:{proxy_port}"])
    cluster.wait_until_ready("s2")
    cluster.send_records("s2", [{"key": "/earlier"}])
    wait_until(lambda: cluster.read_json("/v1/topk")["total"] == 1, "a report through the proxy")

    proxy.is_open = False
    wait_until(lambda: not is_reachable(cluster, "s2"), "s2 to be unreachable")
    cluster.send_admin_request("PUT", "/rankings/late", {"exact_counts": True})
    time.sleep(3)
    cluster.send_records("s1", [{"key": "/cold"}] * 10)
    cluster.send_records("s2", [{"key": "/hot"}] * 1000)
    proxy.is_open = True

    path = "/v1/rankings/late"
    wait_until(lambda: [site["watermark"] for site in cluster.read_json(path)["sites"]] == [10, 1001], "both sites' reports")
    answer = cluster.read_json(path)
    counts = {entry["key"]: entry["count_min"] for entry in answer["ranking"]}
    return (counts == {"/hot": 1000, "/cold": 10} or answer["status"] != "live",
            f"expected /hot=1000 and /cold=10, or a flag; actual {counts} with status={answer['status']}")


run_scenario(check_ranking, coordinator_count=1, site_count=2)
