"""Sites that gain, lose and regain the labels of two regional rankings."""

import time
from collections.abc import Callable
from functools import partial

from cluster import Node, wait_until
from history import Interval, Json, LabelChange
from ranking_faults import RankingFaults
from rankings import DEFINITIONS

REGION = {"region": "asia"}
OTHER_REGION = {"region": "eu"}


class LabelFaults(RankingFaults):
    definitions = {"asia": {"sites": REGION, "k": 20}, "asia-recent": DEFINITIONS["recent"] | {"sites": REGION}}

    def prepare_cluster(self) -> None:
        self.commands = {site.id: site.command for site in self.cluster.sites}
        for site, labels in zip(self.cluster.sites, (REGION, REGION, OTHER_REGION)):
            self.restart_with_labels(site, labels, False).end_time = time.monotonic()
        super().prepare_cluster()

    def list_faults(self) -> list[tuple[str, Callable[[], None]]]:
        _, member, outsider = self.cluster.sites
        return [
            ("kill a site without the labels", partial(self.restart_site, outsider)),
            ("kill a site with the labels", partial(self.restart_site, member)),
            ("site gains the labels", partial(self.change_labels, outsider, REGION, False)),
            ("site loses the labels, kill leader", partial(self.change_labels, member, OTHER_REGION, True)),
            ("kill everything", partial(self.restart_target, "everything")),
            ("site regains the labels, kill leader", partial(self.change_labels, member, REGION, True)),
            ("site loses the labels", partial(self.change_labels, outsider, OTHER_REGION, False)),
            ("pause leader", partial(self.pause_target, "leader")),
        ]

    def restart_site(self, site: Node) -> None:
        self.cluster.kill_nodes([site])
        self.wait_during_outage("site", [site])
        self.cluster.start_nodes([site])

    def restart_with_labels(self, site: Node, labels: dict[str, str], kills_leader: bool) -> Interval:
        """Returns the interval of the change, which the caller ends."""
        nodes = [site, *(self.select_nodes("leader") if kills_leader else [])]
        self.cluster.kill_nodes(nodes)
        restart = Interval("restart", time.monotonic(), float("inf"))
        self.history.label_changes.append(LabelChange(site.id, labels, restart))
        site.command = self.commands[site.id] + [f"--label={name}={value}" for name, value in labels.items()]
        self.cluster.start_nodes(nodes)
        self.cluster.wait_until_ready()
        self.wait_for_report(site)
        return restart

    def change_labels(self, site: Node, labels: dict[str, str], kills_leader: bool) -> None:
        restart = self.restart_with_labels(site, labels, kills_leader)

        def is_fresh(name: str) -> bool:
            sites = self.get_ranking(name).get("sites", [])
            entry: Json = next((entry for entry in sites if entry["id"] == site.id), {})
            return entry.get("state") == "active" and not entry["stale"]

        for name in self.definitions:
            wait_until(lambda: is_fresh(name), f"{name} to have a report of {site.id} with the labels {labels}")
        restart.end_time = time.monotonic()
