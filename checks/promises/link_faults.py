"""Faults of the links between the sites and the coordinators."""

import time
from functools import cached_property, partial
from random import Random

from cluster import Node
from faults import FaultTable
from history import Finding, Interval
from ranking_faults import RankingFaults
from relays import HOST, LinkCondition, Relay

FAULT_SECONDS = 12.0


class LinkFaults(RankingFaults):
    @cached_property
    def relays(self) -> dict[tuple[str, str], Relay]:
        """By the ids of the connecting node and the listening node."""
        return {}

    def prepare_cluster(self) -> None:
        replicas = self.cluster.coordinators
        for site in self.cluster.sites:
            for replica in replicas:
                self.relays[site.id, replica.id] = Relay(replica.get_option("--site-listen"), Random(self.random.random()))
            site.set_option("--coordinators", ",".join(f"{HOST}:{self.relays[site.id, replica.id].port}" for replica in replicas))
        self.cluster.kill_nodes(self.cluster.get_nodes())
        self.wrap_commands()
        self.cluster.start_nodes(self.cluster.get_nodes())
        self.cluster.wait_until_ready()
        self.wait_for_live_answer()
        super().prepare_cluster()

    def wrap_commands(self) -> None:
        """Runs once, while every node is stopped."""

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
            for replica in self.cluster.coordinators:
                self.relays[site.id, replica.id].condition = condition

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
        [site] = self.select_nodes("site")
        self.set_condition([site], LinkCondition(is_partitioned=True))
        with self.record_intervals(self.history.site_outages, [site.id]):
            time.sleep(FAULT_SECONDS + 5.0)
        self.set_condition(self.cluster.sites, LinkCondition())
        self.wait_for_live_answer()

    def wait_for_live_answer(self) -> None:
        for site in self.cluster.sites:
            self.wait_for_report(site)

    def check_datagram_use(self) -> None:
        """Without datagrams, the other faults of this scenario would test nothing."""
        if not any(relay.datagram_count for relay in self.relays.values()):
            self.history.fault_findings.append(Finding("liveness", "no-datagrams", "no site has sent a datagram"))
