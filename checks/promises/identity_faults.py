"""Copies of a site's data directory that run beside the original, and wrong wall clocks."""

import dataclasses
import time
from collections.abc import Callable
from functools import partial
from urllib.parse import urlsplit

from api import call_node
from clock_faults import create_faketime_prefix
from cluster import Node, wait_until
from faults import FaultTable
from ranking_faults import RankingFaults

COPY_PORT_OFFSET = 80
PROBE_SECONDS = 8.0
WRONG_CLOCK_SECONDS = 8.0


class IdentityFaults(RankingFaults):
    def create_faults(self) -> FaultTable:
        faults: FaultTable = {}
        faults["copied directory as another site"] = self.start_copy_as_other_site
        faults["copied directory beside the original"] = partial(self.start_copy_beside_original, False)
        faults["copied directory beside the original, kill leader"] = partial(self.start_copy_beside_original, True)
        for offset in ("+1h", "-1h"):
            faults[f"one site's clock {offset}"] = partial(self.offset_site_clock, offset)
            faults[f"coordinators' clocks {offset}"] = partial(self.offset_clocks, self.cluster.coordinators, offset, None)
        faults["coordinators' clocks +1h, rebuild"] = partial(
            self.offset_clocks, self.cluster.coordinators, "+1h", self.rebuild_coordinators
        )
        return faults

    def create_copy(self, source: Node, identity: Node) -> Node:
        """Returns a node with the id and certificate of `identity`, another HTTP port, and a copy of `source`'s data."""
        directory = self.cluster.directory / f"copy-{time.monotonic_ns()}"
        source.copy_directory(directory)
        url = urlsplit(identity.url)
        address = f"{url.hostname}:{(url.port or 0) + COPY_PORT_OFFSET}"
        substitutions = {url.netloc: address, str(identity.data_directory): str(directory)}
        command = [substitutions.get(argument, argument) for argument in identity.command]
        return dataclasses.replace(identity, url=f"http://{address}", data_directory=directory, command=command, process=None)

    def probe_copy(self, copy: Node, run_meanwhile: Callable[[], None]) -> None:
        """The copy may exit or refuse events, and must acknowledge none."""
        self.cluster.start_nodes([copy])
        try:
            wait_until(lambda: not copy.is_running() or call_node(copy.url, "/healthz")[0] == 200, "the copy to start")
            thread = self.start_fault(run_meanwhile)
            deadline, acknowledged_count = time.monotonic() + PROBE_SECONDS, 0
            while time.monotonic() < deadline:
                acknowledged_count += call_node(copy.url, "/v1/events", b"/copy")[0] == 200
                time.sleep(0.02)
            thread.join()
            if acknowledged_count:
                self.report_violation("fork", f"a second process of {copy.id} acknowledged {acknowledged_count} events")
        finally:
            if copy.is_running():
                self.cluster.kill_nodes([copy])

    def start_copy_as_other_site(self) -> None:
        source, other = self.random.sample(self.cluster.sites, 2)
        self.cluster.kill_nodes([other])
        self.probe_copy(self.create_copy(source, other), lambda: None)
        self.cluster.start_nodes([other])

    def start_copy_beside_original(self, kills_leader: bool) -> None:
        [site] = self.select_nodes("site")
        self.probe_copy(self.create_copy(site, site), partial(self.restart_target, "leader") if kills_leader else lambda: None)

    def offset_site_clock(self, offset: str) -> None:
        self.offset_clocks(self.select_nodes("site"), offset, None)

    def offset_clocks(self, nodes: list[Node], offset: str, run_afterwards: Callable[[], None] | None) -> None:
        """Restarts `nodes` with a wrong wall clock, by libfaketime, and then with the right one."""
        prefix = create_faketime_prefix(f"FAKETIME={offset}")
        self.history.has_wrong_clock_at_start = True
        commands = [node.command for node in nodes]
        self.cluster.kill_nodes(nodes)
        for node in nodes:
            node.command = prefix + node.command
        self.cluster.start_nodes(nodes)
        self.cluster.wait_until_ready()
        time.sleep(WRONG_CLOCK_SECONDS)
        self.cluster.kill_nodes(nodes)
        for node, command in zip(nodes, commands):
            node.command = command
        self.cluster.start_nodes(nodes)
        if run_afterwards:
            self.cluster.wait_until_ready()
            run_afterwards()
