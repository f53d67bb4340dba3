"""Steps of the wall clocks of running processes, by libfaketime."""

import time
from datetime import datetime, timezone
from functools import partial
from pathlib import Path

from api import get_json
from cluster import Node, wait_for_json, wait_until
from faults import FaultTable
from ranking_faults import RankingFaults
from rankings import DEFINITIONS

STEP_SECONDS = 5.0
CLOCK_COMPARISON_SECONDS = 7.0  # A ranking that is created this long after an election has its first answer stored at once.


def create_faketime_prefix(*variables: str) -> list[str]:
    """Returns the start of a command whose wall clock `variables` set. Its monotonic clock stays right."""
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    return ["env", f"LD_PRELOAD={library}", "FAKETIME_DONT_FAKE_MONOTONIC=1", "FAKETIME_FORCE_MONOTONIC_FIX=0", *variables]


def create_history_path() -> str:
    return datetime.fromtimestamp(time.time() - 5, timezone.utc).strftime("/v1/rankings/recent/history?at=%Y-%m-%dT%H:%M:%SZ")


class ClockFaults(RankingFaults):
    definitions = {name: DEFINITIONS[name] for name in ("recent", "traffic", "clients")}

    def prepare_cluster(self) -> None:
        nodes = self.cluster.get_nodes()
        self.cluster.kill_nodes(nodes)
        for node in nodes:
            path = self.set_clock_offset(node, "+0")
            node.command = create_faketime_prefix(f"FAKETIME_TIMESTAMP_FILE={path}", "FAKETIME_CACHE_DURATION=1") + node.command
        self.cluster.start_nodes(nodes)
        self.cluster.wait_until_ready()
        time.sleep(CLOCK_COMPARISON_SECONDS)
        super().prepare_cluster()
        # Only the answers of whole minutes are promised.
        wait_until(lambda: get_json(self.cluster.find_leader().url, create_history_path()), "a stored answer", 75.0)

    def create_faults(self) -> FaultTable:
        faults: FaultTable = {}
        for target, offsets in (("site", ("+1h", "-1h", "-5")), ("leader", ("+40d", "-60"))):
            for offset in offsets:
                faults[f"{target}'s clock steps {offset}"] = partial(self.step_clock, target, offset, False)
        faults["site's clock steps +1h, kill leader"] = partial(self.step_clock, "site", "+1h", True)
        return faults

    def set_clock_offset(self, node: Node, offset: str) -> Path:
        new_path = self.cluster.directory / "new.faketime"
        new_path.write_text(offset)
        return new_path.rename(self.cluster.directory / f"{node.id}.faketime")

    def step_clock(self, target: str, offset: str, kills_leader: bool) -> None:
        path = create_history_path()
        stored_answer = wait_for_json(self.cluster.find_leader().url, path)
        [node] = self.select_nodes(target)
        self.set_clock_offset(node, offset)
        wait_until(
            lambda: any(site.get("clock_offset_ms") for site in self.get_ranking("recent").get("sites", [])), "clock_offset_ms"
        )
        if kills_leader:
            self.restart_target("leader")
            self.history.leader_failure_times.clear()
        time.sleep(STEP_SECONDS)
        self.set_clock_offset(node, "+0")
        for name in self.definitions:
            wait_until(lambda: self.get_ranking(name).get("status") == "live", f"{name} to be live after the correction")
        for replica in self.cluster.coordinators:
            if (answer := wait_for_json(replica.url, path)) != stored_answer:
                self.report_violation(
                    "history", f"{replica.id} serves version {answer['version']} in place of {stored_answer['version']}"
                )
