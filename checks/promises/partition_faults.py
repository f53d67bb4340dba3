"""Partitions between the replicas, and between sites and some replicas. Clients still reach every node."""

import itertools
import time
from collections.abc import Callable, Iterable
from functools import partial
from random import Random

from cluster import Node
from faults import FaultTable
from link_faults import LinkFaults
from relays import HOST, LinkCondition, Relay

PARTITION_SECONDS = 7.0


class PartitionFaults(LinkFaults):
    def prepare_cluster(self) -> None:
        for node in self.cluster.coordinators:
            addresses = dict(peer.split("=") for peer in node.get_option("--peers").split(","))
            for peer_id in sorted(addresses.keys() - {node.id}):
                relay = self.relays[node.id, peer_id] = Relay(addresses[peer_id], Random(self.random.random()))
                addresses[peer_id] = f"{HOST}:{relay.port}"
            node.set_option("--peers", ",".join(map("=".join, addresses.items())))
        super().prepare_cluster()

    def create_faults(self) -> FaultTable:
        replicas, nodes = self.cluster.coordinators, self.cluster.get_nodes()
        faults: FaultTable = {"random partitions": self.cut_random_links}
        partitions: dict[str, tuple[str, Callable[[], list[Node]]]] = {
            "leader from the replicas": ("leader", lambda: replicas),
            "leader from all nodes": ("leader", lambda: nodes),
            "leader from one follower": ("leader", partial(self.select_nodes, "follower")),
            "leader from the sites": ("leader", lambda: self.cluster.sites),
            "leader from one site": ("leader", partial(self.select_nodes, "site")),
            "follower from the replicas": ("follower", lambda: replicas),
            "all nodes from each other": ("everything", lambda: nodes),
        }
        return faults | {f"partition {name}": partial(self.partition_target, *sides) for name, sides in partitions.items()}

    def cut_links(self, pairs: Iterable[tuple[Node, Node]]) -> None:
        """Partitions each of `pairs`, and heals every other link."""
        cut_ids = [{first.id, second.id} for first, second in pairs]
        for node_ids, relay in self.relays.items():
            relay.condition = LinkCondition(is_partitioned=set(node_ids) in cut_ids)

    def partition_target(self, target: str, select_others: Callable[[], list[Node]]) -> None:
        nodes, others = self.select_nodes(target), select_others()
        self.cut_links(itertools.product(nodes, others))
        is_isolated = all(replica in others for replica in self.cluster.coordinators)
        with self.record_intervals(self.history.replica_isolations, [node.id for node in nodes if is_isolated]):
            time.sleep(PARTITION_SECONDS)
        self.cut_links([])
        self.wait_for_live_answer()

    def cut_random_links(self) -> None:
        pairs = list(itertools.combinations(self.cluster.get_nodes(), 2))
        for _ in range(10):
            self.cut_links(pair for pair in pairs if self.random.random() < 0.4)
            time.sleep(self.random.uniform(0.2, 2.5))
        self.cut_links([])
        self.wait_for_live_answer()
