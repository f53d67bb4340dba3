"""Power losses: a node is killed, its relayed connections stay open and silent, and its unsynced writes are dropped or torn."""

import contextlib
import itertools
import time
from functools import partial

from api import get_json
from cluster import Node, wait_until
from faults import FaultTable
from partition_faults import PartitionFaults
from synced_state import SyncedState, compile_library, verify_library

# Patterns for the sync that starts an operation.
LOG_PATTERN = "*/log[-_]*"
SPILL_PATTERN = "*.tmp"
SNAPSHOT_PATTERN = "*/snapshot*"

SYNC_TIMEOUT_SECONDS = 90.0  # A replica takes its snapshot up to 30 s after a deletion.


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
        faults["kill everything in a sync, power loss after the recovery"] = self.interrupt_power_after_recovery
        faults["power losses during the sites' spills and snapshots"] = self.interrupt_site_snapshots
        faults["power loss during the replicas' snapshots"] = self.interrupt_replica_snapshots
        faults["power losses during the replicas' segment changes"] = self.interrupt_segment_changes
        faults["power loss while an empty follower catches up"] = self.interrupt_snapshot_installation
        if self.cluster.mirrors:
            faults["power loss while an empty site is restored"] = partial(self.interrupt_restore, "site", "*", 24)
        faults["kill everything, power losses at random times"] = self.interrupt_recovery_at_random_times
        faults["power loss after PUT and after DELETE"] = self.interrupt_power_after_commands
        return faults

    def hold_syncs(self, nodes: list[Node], pattern: str, max_completed_count: int) -> None:
        for node in nodes:
            self.states[node.id].hold_syncs(pattern, self.random.randint(0, max_completed_count))

    def wait_for_held_syncs(self, nodes: list[Node]) -> None:
        """Requires one held sync. That can keep the other nodes from writing, so they need not have one."""
        wait_until(lambda: any(self.states[node.id].has_held_sync() for node in nodes), "a held sync", SYNC_TIMEOUT_SECONDS)
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: all(self.states[node.id].has_held_sync() for node in nodes), "held syncs", 1.5)

    def hold_log_syncs(self, nodes: list[Node]) -> None:
        self.hold_syncs(nodes, LOG_PATTERN, 0)
        self.wait_for_held_syncs(nodes)

    def kill_nodes(self, nodes: list[Node]) -> None:
        self.cluster.kill_nodes(nodes)
        with open(self.cluster.directory / "held-syncs.txt", "a") as log:
            for node in nodes:
                print(self.history.intervals[-1].name, node.id, *self.states[node.id].clear_hold(), sep="\t", file=log)

    def cut_power(self, nodes: list[Node], is_torn: bool) -> None:
        self.cut_links(itertools.product(nodes, self.cluster.get_nodes()))
        self.kill_nodes(nodes)
        for node in nodes:
            self.history.unsynced_file_count += self.states[node.id].drop_unsynced_writes(self.random, is_torn)

    def restore_power(self, nodes: list[Node]) -> None:
        self.cut_links([])
        self.cluster.start_nodes(nodes)

    def cycle_power(self, nodes: list[Node], is_torn: bool) -> None:
        self.cut_power(nodes, is_torn)
        self.restore_power(nodes)
        self.cluster.wait_until_ready()

    def interrupt_power(self, target: str, is_torn: bool) -> None:
        nodes = self.select_nodes(target)
        self.hold_log_syncs(nodes)
        self.cut_power(nodes, is_torn)
        self.wait_during_outage(target, nodes)
        self.restore_power(nodes)
        self.cluster.wait_until_ready()

    def restart_during_sync(self, nodes: list[Node]) -> None:
        """The kill leaves unsynced writes in the page cache, which the next process reads and must not assume to be durable."""
        self.hold_log_syncs(nodes)
        self.kill_nodes(nodes)
        self.cluster.start_nodes(nodes)

    def interrupt_recovery(self) -> None:
        nodes = self.cluster.get_nodes()
        self.restart_during_sync(nodes)
        for is_torn in (False, True, True):
            self.hold_syncs(nodes, "*", 24)  # About half of these sync the files that a replica finds at its start.
            self.wait_for_held_syncs(nodes)
            self.cut_power(nodes, is_torn)
            self.restore_power(nodes)

    def interrupt_power_after_recovery(self) -> None:
        nodes = self.cluster.get_nodes()
        self.restart_during_sync(nodes)
        self.cluster.wait_until_ready()
        self.cycle_power(nodes, False)

    def interrupt_site_snapshots(self) -> None:
        """The deletion of a ranking causes a spill, a new log segment and a snapshot."""
        nodes = self.cluster.sites + self.cluster.mirrors
        for pattern, max_completed_count in ((SPILL_PATTERN, 16), (SNAPSHOT_PATTERN, 4)):
            lifetime = self.create_ranking("changing", self.definitions["recent"], is_undisturbed=False)
            wait_until(lambda: get_json(self.cluster.find_leader().url, "/v1/rankings/changing/current"), "the first answer")
            self.hold_syncs(nodes, pattern, max_completed_count)
            self.delete_ranking(lifetime)
            self.wait_for_held_syncs(nodes)
            self.cycle_power(nodes, True)

    def interrupt_replica_snapshots(self) -> None:
        """Within 30 s of a deletion, each replica replaces its snapshot and purges its log."""
        nodes = self.cluster.coordinators
        self.delete_ranking(self.create_ranking("changing", self.definitions["recent"], is_undisturbed=False))
        self.hold_syncs(nodes, SNAPSHOT_PATTERN, 4)
        self.wait_for_held_syncs(nodes)
        self.cycle_power(nodes, True)

    def interrupt_segment_changes(self) -> None:
        """The first entry of a term closes the open segment, and starts a new one."""
        nodes = self.cluster.coordinators
        for _ in range(4):
            self.cluster.find_leader().pause_process()
            self.hold_syncs(nodes, LOG_PATTERN, 4)
            self.wait_for_held_syncs(self.cluster.get_responsive_coordinators())
            self.cycle_power(nodes, True)

    def interrupt_snapshot_installation(self) -> None:
        """The leader sends a snapshot only once it has purged the start of its log."""

        def has_first_segment(node: Node) -> bool:
            names = [path.name for path in node.data_directory.glob("raft/*/current/log_*")]
            return not names or any(name == "log_inprogress_0" or name.startswith("log_0-") for name in names)

        self.delete_ranking(self.create_ranking("changing", self.definitions["recent"], is_undisturbed=False))
        wait_until(lambda: not any(map(has_first_segment, self.cluster.coordinators)), "purged Raft logs", SYNC_TIMEOUT_SECONDS)
        self.interrupt_restore("follower", SNAPSHOT_PATTERN, 6)

    def interrupt_restore(self, target: str, pattern: str, max_completed_count: int) -> None:
        [node] = nodes = self.select_nodes(target)
        self.cluster.kill_nodes(nodes)
        node.replace_directory(None)
        self.states[node.id].mark_all_synced()
        self.hold_syncs(nodes, pattern, max_completed_count)
        self.cluster.start_nodes(nodes)
        self.wait_for_held_syncs(nodes)
        self.cycle_power(nodes, True)

    def interrupt_recovery_at_random_times(self) -> None:
        nodes = self.cluster.get_nodes()
        self.restart_target("everything")
        for is_torn in (False, True, True):
            time.sleep(self.random.uniform(1.0, 6.0))
            self.cut_power(nodes, is_torn)
            self.restore_power(nodes)

    def interrupt_power_after_commands(self) -> None:
        nodes = self.cluster.get_nodes()
        lifetime = self.create_ranking("changing", self.definitions["recent"], is_undisturbed=True)
        self.cycle_power(nodes, False)
        self.wait_for_live_answer()
        self.delete_ranking(lifetime)
        self.cycle_power(nodes, False)
