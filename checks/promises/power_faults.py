"""Power losses: a node is killed, its relayed connections stay open and silent, and its unsynced writes are dropped or torn."""

import itertools
import time
from functools import partial

from cluster import Node
from faults import FaultTable
from partition_faults import PartitionFaults
from synced_state import SyncedState, compile_library, verify_library


class PowerFaults(PartitionFaults):
    def wrap_commands(self) -> None:
        library = compile_library(self.cluster.directory)
        verify_library(library, self.cluster.directory)
        self.states: dict[str, SyncedState] = {}
        for node in self.cluster.get_nodes():
            state = self.states[node.id] = SyncedState(node.data_directory, self.cluster.directory / f"{node.id}.synced")
            state.mark_all_synced()
            node.command = state.create_command_prefix(library) + node.command

    def create_faults(self) -> FaultTable:
        faults: FaultTable = {}
        for target in ["site", "leader", "everything"] + ["mirror"] * bool(self.cluster.mirrors):
            faults[f"power loss of {target}"] = partial(self.interrupt_power, target, False)
            faults[f"power loss of {target}, torn writes"] = partial(self.interrupt_power, target, True)
        faults["kill everything, power losses during the recovery"] = self.interrupt_recovery
        faults["power loss after PUT and after DELETE"] = self.interrupt_power_after_commands
        return faults

    def cut_power(self, nodes: list[Node], is_torn: bool) -> None:
        self.cut_links(itertools.product(nodes, self.cluster.get_nodes()))
        self.cluster.kill_nodes(nodes)
        for node in nodes:
            self.history.unsynced_file_count += self.states[node.id].drop_unsynced_writes(self.random, is_torn)

    def restore_power(self, nodes: list[Node]) -> None:
        self.cut_links([])
        self.cluster.start_nodes(nodes)

    def interrupt_power(self, target: str, is_torn: bool) -> None:
        nodes = self.select_nodes(target)
        self.cut_power(nodes, is_torn)
        self.wait_during_outage(target, nodes)
        self.restore_power(nodes)
        self.cluster.wait_until_ready()

    def interrupt_recovery(self) -> None:
        """The kill leaves unsynced writes in the page cache, which the next process reads and must not assume to be durable."""
        nodes = self.cluster.get_nodes()
        self.restart_target("everything")
        for is_torn in (False, True, True):
            time.sleep(self.random.uniform(1.0, 6.0))
            self.cut_power(nodes, is_torn)
            self.restore_power(nodes)

    def interrupt_power_after_commands(self) -> None:
        lifetime = self.create_ranking("changing", self.definitions["recent"], is_undisturbed=True)
        self.interrupt_power("everything", False)
        self.wait_for_live_answer()
        self.delete_ranking(lifetime)
        self.interrupt_power("everything", False)
