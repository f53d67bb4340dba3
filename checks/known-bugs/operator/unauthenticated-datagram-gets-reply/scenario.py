"""Sends a datagram without a valid connection id or tag to the coordinator's port for sites, from the host of a site."""

import socket

from cluster import run_scenario


def check_reply(cluster, _):
    cluster.start_cluster({})
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
        sender.settimeout(2)
        for _ in range(5):
            sender.sendto(bytes(range(32)), ("127.0.0.1", cluster.get_port("c1") + 10))
            try:
                return False, f"expected: no reply without authentication; actual: the test request {sender.recv(2000)}"
            except TimeoutError:
                pass
    return True, "the coordinator does not reply"


run_scenario(check_reply)
