"""A relay between two nodes, which partitions their link and damages its datagrams."""

import contextlib
import select
import socket
import threading
import time
from dataclasses import dataclass
from random import Random

HOST = "127.0.0.1"
POLL_SECONDS = 0.01


@dataclass
class LinkCondition:
    """Shares of the datagrams, in each direction. A partition also holds the TCP connections' bytes and their closing."""

    up_loss: float = 0.0
    down_loss: float = 0.0
    replay: float = 0.0  # An earlier datagram is sent again.
    delay: float = 0.0  # The datagram waits for up to 3 s, so later ones pass it.
    corruption: float = 0.0  # An altered or truncated copy is sent first.
    rebinding: float = 0.0  # The site's datagrams get a new source port, as behind a NAT.
    is_partitioned: bool = False


class Relay:
    """Forwards TCP and UDP from one port of its own to `target_address`, for one node."""

    def __init__(self, target_address: str, random: Random) -> None:
        self.target = (HOST, int(target_address.split(":")[1]))
        self.random = random
        self.condition = LinkCondition()
        self.datagram_count = 0
        self.listener, self.site_socket = bind_port_pair()
        self.port: int = self.listener.getsockname()[1]
        self.coordinator_socket = socket.socket(type=socket.SOCK_DGRAM)
        self.site_address = (HOST, 0)
        self.sent_datagrams: dict[bool, list[bytes]] = {True: [], False: []}
        self.queue: list[tuple[float, bool, bytes]] = []  # The time at which to send, whether upwards, and the datagram.
        for target in (self.accept_connections, self.relay_datagrams):
            threading.Thread(target=target, daemon=True).start()

    def wait_while_partitioned(self) -> None:
        while self.condition.is_partitioned:
            time.sleep(POLL_SECONDS)

    def accept_connections(self) -> None:
        while True:
            threading.Thread(target=self.relay_connection, args=self.listener.accept()[:1], daemon=True).start()

    def relay_connection(self, client: socket.socket) -> None:
        self.wait_while_partitioned()
        with client, contextlib.suppress(OSError), socket.create_connection(self.target) as server:
            thread = threading.Thread(target=self.copy_bytes, args=(server, client), daemon=True)
            thread.start()
            self.copy_bytes(client, server)
            thread.join()

    def copy_bytes(self, source: socket.socket, destination: socket.socket) -> None:
        with contextlib.suppress(OSError):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while chunk := source.recv(65536):
                self.wait_while_partitioned()
                destination.sendall(chunk)
        self.wait_while_partitioned()
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)

    def relay_datagrams(self) -> None:
        while True:
            for source in select.select([self.site_socket, self.coordinator_socket], [], [], POLL_SECONDS)[0]:
                datagram, address = source.recvfrom(65536)
                if source is self.site_socket:
                    self.site_address = address
                self.queue_datagram(source is self.site_socket, datagram)
            now = time.monotonic()
            due, self.queue = [item for item in self.queue if item[0] <= now], [item for item in self.queue if item[0] > now]
            for _, is_upward, datagram in due:
                if is_upward and self.random.random() < self.condition.rebinding:
                    self.coordinator_socket.close()
                    self.coordinator_socket = socket.socket(type=socket.SOCK_DGRAM)
                sender, address = (self.coordinator_socket, self.target) if is_upward else (self.site_socket, self.site_address)
                sender.sendto(datagram, address)

    def queue_datagram(self, is_upward: bool, datagram: bytes) -> None:
        condition, random = self.condition, self.random
        self.datagram_count += 1
        self.sent_datagrams[is_upward].append(datagram)
        if condition.is_partitioned or random.random() < (condition.up_loss if is_upward else condition.down_loss):
            return
        if random.random() < condition.corruption:
            index = random.randrange(len(datagram))
            altered = datagram[:index] + bytes([datagram[index] ^ 1 << random.randrange(8)]) + datagram[index + 1 :]
            self.queue.append((0.0, is_upward, random.choice([altered, datagram[:index]])))
        delay = random.uniform(0.0, 3.0) if random.random() < condition.delay else 0.0
        self.queue.append((time.monotonic() + delay, is_upward, datagram))
        if random.random() < condition.replay:
            self.queue.append((0.0, is_upward, random.choice(self.sent_datagrams[is_upward])))


def bind_port_pair() -> tuple[socket.socket, socket.socket]:
    """Returns a TCP listener and a UDP socket with the same free port number."""
    while True:
        listener, datagram_socket = socket.create_server((HOST, 0)), socket.socket(type=socket.SOCK_DGRAM)
        try:
            datagram_socket.bind(listener.getsockname())
            return listener, datagram_socket
        except OSError:
            listener.close()
