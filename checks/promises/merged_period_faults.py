"""Merges and rebuilds while a period waits for a site, between retirements and resets."""

import subprocess
import time
from collections.abc import Callable
from functools import partial

from api import call_node
from cluster import LAUNCHER, Node, wait_until
from faults import drain_producers
from period_faults import PeriodFaults


class MergedPeriodFaults(PeriodFaults):
    """Each merge takes one of four sites away. The reset comes first, because that of a receiver would need another merge."""

    def list_faults(self) -> list[tuple[str, Callable[[], None]]]:
        return [
            ("site with empty directory, reset", partial(self.lose_site_log, False, True)),
            ("period closes, merge", partial(self.close_period, self.merge_in_period, "", is_fault_early=True)),
            ("retire site", self.retire_site),
            ("period closes, merge, rebuild", partial(self.close_period, self.merge_in_period, "rebuild", is_fault_early=True)),
            ("kill everything", partial(self.restart_target, "everything")),
        ]

    def merge_in_period(self, target: str) -> None:
        """A stopped site keeps the period open. The merged one runs past the grace, so that it has late events."""
        stopped, merged, receiver = self.random.sample(self.cluster.sites, 3)
        self.cluster.kill_nodes([stopped])
        time.sleep(self.random.uniform(3.0, 12.0))
        self.remove_site(merged, receiver)
        self.merge_directory(merged, receiver)
        if target == "rebuild":
            self.cluster.sites.sort(key=lambda site: site is stopped)  # The first site states the cluster's id.
            self.rebuild_coordinators()
        self.cluster.start_nodes([stopped])
        wait_until(lambda: self.cluster.get_site_entry(merged).get("state") == "retired", f"the retirement of {merged.id}")
        status, reply = call_node(self.cluster.find_leader().url, f"/v1/admin/sites/{merged.id}/reset", b"", {}, "POST")
        if status == 200:
            self.report_violation("generation", f"the reset of merged site {merged.id} succeeded: {reply!r}")

    def remove_site(self, merged: Node, receiver: Node) -> None:
        drain_producers(self.get_producers(merged))
        self.cluster.kill_nodes([merged])
        self.cluster.sites.remove(merged)
        self.history.merged_sites |= {merged.id, receiver.id}
        self.history.retired_sites.add(merged.id)

    def merge_directory(self, merged: Node, receiver: Node) -> None:
        with open(self.cluster.directory / "merge.log", "ab") as log:
            command = [str(LAUNCHER), "merge", "--url", receiver.url, str(merged.data_directory)]
            subprocess.run(command, stdout=log, stderr=log, check=True, timeout=120)
