"""A loopback TCP proxy between the site s2 and the only coordinator."""
import socket
import threading

from cluster import wait_until


class Proxy:
    """Forwards TCP, and buffers all bytes while `is_open` is clear."""

    def __init__(self, listen_port, target_port):
        self.is_open = threading.Event()
        self.is_open.set()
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
            for arguments in [(client, server, False), (server, client, True)]:
                threading.Thread(target=self.forward_bytes, args=arguments, daemon=True).start()

    def admit_bytes(self, data, is_from_leader):
        """Returns false to end the connection."""
        return self.is_open.wait()

    def forward_bytes(self, source, target, is_from_leader):
        try:
            while (data := source.recv(65536)) and self.admit_bytes(data, is_from_leader):
                target.sendall(data)
            target.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


def start_cluster_with_proxy(cluster, proxy_class=Proxy):
    cluster.start_all()
    proxy_port = cluster.base_port + 3
    proxy = proxy_class(proxy_port, cluster.base_port + 1)
    cluster.stop_node("s2")
    cluster.start_node("s2", [f"127.0.0.1:{proxy_port}"])
    cluster.wait_until_ready("s2")
    return proxy


def send_first_report(cluster):
    cluster.send_records("s2", [{"key": "/earlier"}])
    wait_until(lambda: cluster.read_json("/v1/topk")["total"] == 1, "a report through the proxy")


def wait_until_unreachable(cluster):
    wait_until(lambda: any(site["id"] == "s2" and not site["reachable"] for site in cluster.read_json("/v1/topk")["sites"]),
               "s2 to be unreachable")
