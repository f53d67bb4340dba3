"""Relays between the sites and the coordinators, which partition the links and damage their datagrams."""

import select
import socket
import threading
import time
from dataclasses import dataclass
from functools import partial
from random import Random

from cluster import Node
from faults import FaultTable
from history import Finding, Interval
from ranking_faults import RankingFaults

HOST = "127.0.0.1"
FAULT_SECONDS = 12.0
POLL_SECONDS = 0.01


@dataclass
class LinkCondition:
    """Shares of the datagrams, in each direction. A partition also holds the TCP connections' bytes."""

    up_loss: float = 0.0
    down_loss: float = 0.0
    replay: float = 0.0  # An earlier datagram is sent again.
    delay: float = 0.0  # The datagram waits for up to 3 s, so later ones pass it.
    corruption: float = 0.0  # An altered or truncated copy is sent first.
    rebinding: float = 0.0  # The site's datagrams get a new source port, as behind a NAT.
    is_partitioned: bool = False


class Relay:
    """Forwards TCP and UDP from one port of its own to one coordinator's port, for one site."""

    def __init__(self, target_port: int, random: Random) -> None:
        self.target = (HOST, target_port)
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

    def accept_connections(self) -> None:
        while True:
            client, _ = self.listener.accept()
            try:
                server = socket.create_connection(self.target)
            except OSError:
                client.close()
                continue
            for pair in ((client, server), (server, client)):
                pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.copy_bytes, args=pair, daemon=True).start()

    def copy_bytes(self, source: socket.socket, destination: socket.socket) -> None:
        try:
            while chunk := source.recv(65536):
                while self.condition.is_partitioned:
                    time.sleep(POLL_SECONDS)
                destination.sendall(chunk)
            destination.shutdown(socket.SHUT_RDWR)
        except OSError:
            destination.close()
        source.close()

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


class LinkFaults(RankingFaults):
    relays: dict[str, list[Relay]]

    def prepare_cluster(self) -> None:
        self.relays = {site.id: self.insert_relays(site) for site in self.cluster.sites}
        self.cluster.kill_nodes(self.cluster.sites)
        self.cluster.start_nodes(self.cluster.sites)
        self.cluster.wait_until_ready()
        for site in self.cluster.sites:
            self.wait_for_report(site)
        super().prepare_cluster()

    def insert_relays(self, site: Node) -> list[Relay]:
        index = site.command.index("--coordinators") + 1
        ports = [int(address.split(":")[1]) for address in site.command[index].split(",")]
        relays = [Relay(port, Random(self.random.random())) for port in ports]
        site.command[index] = ",".join(f"{HOST}:{relay.port}" for relay in relays)
        return relays

    def create_faults(self) -> FaultTable:
        # While these last, the 2 s limit must hold, so they are recorded as healthy intervals.
        tolerated = {
            "replayed and altered datagrams": LinkCondition(replay=0.5, corruption=0.5),
            "UDP blocked": LinkCondition(up_loss=1.0, down_loss=1.0),
            "UDP blocked upwards": LinkCondition(up_loss=1.0),
            "UDP blocked downwards": LinkCondition(down_loss=1.0),
            "1% loss": LinkCondition(up_loss=0.01, down_loss=0.01),
        }
        faults: FaultTable = {name: partial(self.disturb_links, value, True, None) for name, value in tolerated.items()}
        severe = LinkCondition(up_loss=0.3, down_loss=0.3, replay=0.3, delay=0.3, corruption=0.3, rebinding=0.1)
        for target in (None, "leader", "site"):
            faults[f"every datagram fault, kill {target}"] = partial(self.disturb_links, severe, False, target)
        faults["one site partitioned"] = self.partition_site
        faults["datagram use"] = self.check_datagram_use
        return faults

    def set_condition(self, sites: list[Node], condition: LinkCondition) -> None:
        for site in sites:
            for relay in self.relays[site.id]:
                relay.condition = condition

    def disturb_links(self, condition: LinkCondition, is_tolerated: bool, killed_target: str | None) -> None:
        self.restart_target("leader")  # New links try datagrams again, whatever an earlier fault has made the sites use.
        self.cluster.wait_until_ready()
        time.sleep(5.0)
        self.set_condition(self.cluster.sites, condition)
        start_time = time.monotonic()
        if killed_target:
            time.sleep(3.0)
            nodes = self.select_nodes(killed_target)
            self.cluster.kill_nodes(nodes)
            self.cluster.start_nodes(nodes)
        time.sleep(FAULT_SECONDS)
        if is_tolerated:
            self.history.intervals.append(Interval("healthy", start_time, time.monotonic()))
        self.set_condition(self.cluster.sites, LinkCondition())
        self.wait_for_live_answer()

    def partition_site(self) -> None:
        self.set_condition(self.select_nodes("site"), LinkCondition(is_partitioned=True))
        time.sleep(FAULT_SECONDS + 5.0)
        self.set_condition(self.cluster.sites, LinkCondition())
        self.wait_for_live_answer()

    def wait_for_live_answer(self) -> None:
        for site in self.cluster.sites:
            self.wait_for_report(site)

    def check_datagram_use(self) -> None:
        """Without datagrams, the other faults of this scenario would test nothing."""
        if not any(relay.datagram_count for relays in self.relays.values() for relay in relays):
            self.history.fault_findings.append(Finding("liveness", "no-datagrams", "no site has sent a datagram"))
