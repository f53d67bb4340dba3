"""Rankings that are created, flooded and deleted beside stable ones, which must keep their deadlines."""

import hashlib
import time
from collections.abc import Callable
from functools import partial
from random import Random

from api import get_json
from faults import FaultTable
from history import Json, RankingLifetime
from ranking_faults import RankingFaults
from rankings import create_records

MAX_TRACKED_ENTRIES = 12_000
SESSION_IDS = [hashlib.sha256(b"%d" % index).hexdigest() for index in range(40_000)]
FLOOD_SECONDS = 25.0
FLOOD_NAMES = ("changing", "flood2", "flood3")


def create_session_records(keys: list[bytes], random: Random) -> list[Json]:
    """The field `session` has no skew, so its ranking needs more keys than the links carry and the limit allows."""
    return [record | {"session": random.choice(SESSION_IDS)} for record in create_records(keys, random)]


class FloodFaults(RankingFaults):
    coordinator_arguments = (f"--max-tracked-entries={MAX_TRACKED_ENTRIES}",)
    definitions = {"recent": {"window": "10s", "step": "1s", "k": 10}}

    def prepare_cluster(self) -> None:
        for producer in self.clients.producers:
            producer.create_records = create_session_records
        super().prepare_cluster()

    def create_faults(self) -> FaultTable:
        faults: FaultTable = {"rankings created and deleted": self.create_and_delete_rankings}
        faults["flood"] = partial(self.flood_rankings, None)
        faults["flood, kill leader"] = partial(self.flood_rankings, partial(self.restart_target, "leader"))
        return faults

    def create_late_ranking(self, name: str, definition: Json) -> RankingLifetime:
        lifetime = self.create_ranking(name, definition, is_undisturbed=True)
        lifetime.is_freshness_promised = False
        return lifetime

    def create_and_delete_rankings(self) -> None:
        with self.record_intervals(self.history.intervals, ["healthy"]):
            for k in range(1, 9):
                lifetime = self.create_late_ranking("changing", {"key": ["client"], "k": k})
                time.sleep(self.random.uniform(0.0, 2.0))
                self.delete_ranking(lifetime)

    def flood_rankings(self, inject_fault: Callable[[], None] | None) -> None:
        with self.record_intervals(self.history.intervals, ["healthy"]):
            lifetimes = [self.create_late_ranking(name, {"key": ["session"], "k": 100}) for name in FLOOD_NAMES]
            entry_counts = self.sample_entry_counts(FLOOD_SECONDS)
        if inject_fault:
            inject_fault()
            self.cluster.wait_until_ready()
            entry_counts += self.sample_entry_counts(5.0)
        for lifetime in lifetimes:
            self.delete_ranking(lifetime)
        if max(entry_counts) > MAX_TRACKED_ENTRIES:
            self.report_violation("entry-limit", f"{max(entry_counts)} tracked entries, with a limit of {MAX_TRACKED_ENTRIES}")
        elif max(entry_counts) < MAX_TRACKED_ENTRIES / len(FLOOD_NAMES):
            raise RuntimeError(f"the flood took {max(entry_counts)} entries, too few to test the rule entry-limit")

    def sample_entry_counts(self, duration: float) -> list[int]:
        entry_counts: list[int] = []
        end_time = time.monotonic() + duration
        while time.monotonic() < end_time:
            time.sleep(0.2)
            statuses = (get_json(node.url, "/v1/status") for node in self.cluster.coordinators)
            entry_counts += [status.get("statistics", {}).get("tracked_entries", 0) for status in statuses]
        return entry_counts
