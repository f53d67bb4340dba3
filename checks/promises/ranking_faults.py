"""Faults while windows expire and rankings are created and deleted, and the merge of a retired site."""

import json
import subprocess
import threading
import time
from collections.abc import Callable
from functools import partial

from api import call_node, get_json
from cluster import LAUNCHER, wait_until
from faults import Faults, FaultTable, drain_producers
from history import Interval, Json, RankingLifetime
from rankings import DEFINITIONS, parse_time_ms

LONGER_THAN_WINDOW_SECONDS = 14.0  # Than that of the ranking `recent`, with its step and the 2 s limit.
CLOCK_TOLERANCE_MS = 2000
INHERITED_FAULTS = ("kill", "pause", "leader with", "follower with", "retire")


class RankingFaults(Faults):
    definitions = DEFINITIONS

    def prepare_cluster(self) -> None:
        for name, definition in self.definitions.items():
            self.create_ranking(name, definition, is_undisturbed=True)
        self.clients.start_ranking_readers([*self.definitions, "changing"], self.cluster.coordinators)

    def create_faults(self) -> FaultTable:
        faults = {name: fault for name, fault in super().create_faults().items() if name.startswith(INHERITED_FAULTS)}
        faults["site lost for longer than the window"] = self.lose_site_for_window
        faults["sites idle for longer than the window"] = self.idle_for_window
        faults["ranking replaced"] = partial(self.replace_ranking, None)
        for target in ("leader", "site"):
            faults[f"ranking replaced, kill {target}"] = partial(self.replace_ranking, partial(self.restart_target, target))
        if self.cluster.mirrors:
            faults["site with empty directory"] = partial(self.restore_target, "site", False)
            faults["site with old directory"] = partial(self.restore_target, "site", True)
        return faults

    def send_definition(self, name: str, definition: Json | None) -> None:
        """Repeats the PUT, or the DELETE if `definition` is None, until its outcome is known. Both are idempotent."""
        body, method = (json.dumps(definition).encode(), "PUT") if definition else (b"", "DELETE")

        def send_command() -> bool:
            url, headers = self.cluster.find_leader().url, {"Content-Type": "application/json"}
            status, reply = call_node(url, f"/v1/admin/rankings/{name}", body, headers, method)
            if status == 400 or status == 409:
                raise RuntimeError(f"{method} of {name} got {status} {reply!r}")
            return status == 200 or status == 404 and not definition

        wait_until(send_command, f"{method} of ranking {name}")

    def create_ranking(self, name: str, definition: Json, is_undisturbed: bool) -> RankingLifetime:
        lifetime = RankingLifetime(name, definition, Interval("PUT", time.monotonic(), float("inf")), is_undisturbed)
        self.history.rankings.append(lifetime)
        self.send_definition(name, definition)
        lifetime.creation.end_time = time.monotonic()
        return lifetime

    def delete_ranking(self, lifetime: RankingLifetime) -> None:
        lifetime.deletion.start_time = time.monotonic()
        self.send_definition(lifetime.name, None)
        lifetime.deletion.end_time = time.monotonic()

    def replace_ranking(self, inject_fault: Callable[[], None] | None) -> None:
        """Creates and deletes one name twice. Each command races with `inject_fault`."""
        for definition in self.random.sample(list(DEFINITIONS.values()), 2):
            thread = self.start_fault(inject_fault)
            lifetime = self.create_ranking("changing", definition, is_undisturbed=inject_fault is None)
            thread.join()
            self.cluster.wait_until_ready()
            wait_until(partial(self.is_adopted, lifetime), "a live answer of the new ranking")
            time.sleep(2.0)
            thread = self.start_fault(inject_fault)
            self.delete_ranking(lifetime)
            thread.join()
            self.cluster.wait_until_ready()

    def is_adopted(self, lifetime: RankingLifetime) -> bool:
        """The answer is live, except for the sites that a fault made omit a batch from after the creation."""
        answer = self.get_ranking(lifetime.name)
        if answer.get("status") != "degraded" or lifetime.is_adoption_promised:
            return answer.get("status") == "live"
        deadline_ms = parse_time_ms(answer["created_at"]) + CLOCK_TOLERANCE_MS

        def has_adoption_gap(site: Json) -> bool:
            log_id = (site["id"], site["generation"])
            # A site logs the times of its batches to within 1 s.
            min_time_ms = max(deadline_ms, parse_time_ms(site["window_start"]) - 1000)
            replies = (batch.reply for batch in self.history.batches if (batch.site, batch.generation) == log_id)
            return any(reply and reply["watermark"] < site["first"] and reply["time_ms"] > min_time_ms for reply in replies)

        stale_sites = [site for site in answer["sites"] if site["stale"] and site["state"] != "retired"]
        return bool(stale_sites) and all("window_start" in site and site["reachable"] and has_adoption_gap(site) for site in stale_sites)

    def start_fault(self, inject_fault: Callable[[], None] | None) -> threading.Thread:
        thread = threading.Timer(self.random.uniform(0.0, 0.02), inject_fault or (lambda: None))
        thread.start()
        return thread

    def get_ranking(self, name: str) -> Json:
        return get_json(self.cluster.find_leader().url, f"/v1/rankings/{name}")

    def lose_site_for_window(self) -> None:
        """Once the window has passed its last event, the lost site adds nothing, so it cannot block the ranking."""
        [site] = self.select_nodes("site")
        self.cluster.kill_nodes([site])
        time.sleep(LONGER_THAN_WINDOW_SECONDS)
        wait_until(lambda: self.get_ranking("recent").get("status") == "degraded", "the lost site to expire", 10.0)
        self.cluster.start_nodes([site])

    def idle_for_window(self) -> None:
        drain_producers(self.clients.producers)
        time.sleep(LONGER_THAN_WINDOW_SECONDS)
        wait_until(lambda: self.get_ranking("recent").get("ranking") == [], "the idle window to be empty", 10.0)
        for producer in self.clients.producers:
            producer.draining = False


class MergeFaults(RankingFaults):
    """Each merge takes one site away. It has acknowledged events that it never reported."""

    def list_faults(self) -> list[tuple[str, Callable[[], None]]]:
        merges = [(f"merge, kill {target}", partial(self.merge_site, target)) for target in ("command", "site", "leader")]
        restarts = [(f"kill {target}", partial(self.restart_target, target)) for target in ("everything", "leader")]
        return [*self.random.sample(merges, len(merges)), *restarts]

    def merge_site(self, target: str) -> None:
        retired, receiver = self.random.sample(self.cluster.sites, 2)
        drain_producers(self.get_producers(retired))
        self.cluster.kill_nodes([retired])
        self.cluster.sites.remove(retired)
        time.sleep(2.5)
        self.cluster.run_admin_command(f"sites/{retired.id}/retire")
        self.wait_for_state(retired, "retired")
        self.history.merged_sites |= {retired.id, receiver.id}
        self.history.retired_sites.add(retired.id)
        command = [str(LAUNCHER), "merge", "--url", receiver.url, str(retired.data_directory)]
        with open(self.cluster.directory / "merge.log", "ab") as log:
            interrupted = subprocess.Popen(command, stdout=log, stderr=log)
            time.sleep(self.random.uniform(0.5, 2.0))
            nodes = {"command": [], "site": [receiver], "leader": [self.cluster.find_leader()]}[target]
            self.cluster.kill_nodes(nodes)
            interrupted.kill()
            interrupted.wait()
            self.cluster.start_nodes(nodes)
            self.cluster.wait_until_ready()
            for _ in range(2):
                subprocess.run(command, stdout=log, stderr=log, check=True, timeout=60)
        wait_until(lambda: self.cluster.get_site_entry(retired).get("merged_into"), f"merged_into of {retired.id}")
        for name in self.definitions:
            wait_until(
                lambda: self.get_ranking(name).get("status") in ("live", "degraded"), f"{name} to be proved after the merge"
            )
