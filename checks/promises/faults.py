"""The faults of every cluster, and the disk faults of unmirrored sites. Each one returns with every process running again."""

import contextlib
import dataclasses
import gzip
import json
import threading
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from random import Random

from api import call_node
from clients import Clients, Producer
from cluster import Cluster, Node, wait_for_json, wait_until
from history import Batch, Finding, History, Interval, Rule
from streams import StreamReader

FaultTable = dict[str, Callable[[], None]]
MAX_BATCH_EVENTS = 1_000_000
STALL_SECONDS = 20.0


class Faults:
    coordinator_arguments: tuple[str, ...] = ()

    def __init__(self, cluster: Cluster, clients: Clients, history: History, random: Random) -> None:
        self.cluster = cluster
        self.clients = clients
        self.history = history
        self.random = random

    def prepare_cluster(self) -> None:
        """Runs before the first healthy interval."""

    def list_faults(self) -> list[tuple[str, Callable[[], None]]]:
        faults = self.create_faults()
        return self.random.sample(list(faults.items()), len(faults))

    def create_faults(self) -> FaultTable:
        faults: FaultTable = {}
        for target in ("site", "leader", "follower", "everything"):
            faults[f"kill {target}"] = partial(self.restart_target, target)
            faults[f"pause {target}"] = partial(self.pause_target, target)
        faults["kill site, then leader"] = self.restart_site_and_leader
        faults["leader with empty directory"] = partial(self.restore_target, "leader", False)
        faults["follower with old directory"] = partial(self.restore_target, "follower", True)
        faults["old directory beside deposed leader"] = self.restore_beside_deposed_leader
        faults["all coordinator directories empty"] = self.rebuild_coordinators
        faults["retire site"] = self.retire_site
        faults["refused requests"] = self.send_refused_requests
        faults["stalled stream readers"] = self.stall_stream_readers
        return faults | self.create_disk_faults()

    def create_disk_faults(self) -> FaultTable:
        faults: FaultTable = {}
        for age, is_old in (("empty", False), ("old", True)):
            faults[f"site with {age} directory, restored"] = partial(self.lose_site_log, is_old, False)
            faults[f"site with {age} directory, reset"] = partial(self.lose_site_log, is_old, True)
        faults["site with old directory, coordinators paused"] = partial(self.lose_site_log, True, False, True)
        faults["rebuild, reset of a stopped site"] = partial(self.reset_site_after_rebuild, False)
        faults["rebuild, reset of an emptied site"] = partial(self.reset_site_after_rebuild, True)
        return faults

    @contextlib.contextmanager
    def record_intervals(self, intervals: list[Interval], names: list[str]) -> Iterator[None]:
        """Appends the interval of the enclosed operation to `intervals`, once for each of `names`."""
        start_time = time.monotonic()
        yield
        intervals.extend(Interval(name, start_time, time.monotonic()) for name in names)

    def report_violation(self, rule: Rule, evidence: str) -> None:
        self.history.fault_findings.append(Finding("safety", rule, evidence))

    def get_producers(self, site: Node) -> list[Producer]:
        return [producer for producer in self.clients.producers if producer.site is site]

    def select_nodes(self, target: str) -> list[Node]:
        if target == "everything":
            return self.cluster.get_nodes()
        if target in ("site", "mirror"):
            return [self.random.choice(self.cluster.sites if target == "site" else self.cluster.mirrors)]
        leader = self.cluster.find_leader()
        followers = [node for node in self.cluster.coordinators if node is not leader]
        return [leader if target == "leader" else self.random.choice(followers)]

    def wait_during_outage(self, target: str, nodes: list[Node]) -> None:
        start_time = time.monotonic()
        if target == "leader":
            self.history.leader_failure_times.append(start_time)
        time.sleep(self.random.uniform(3.0, 4.5))
        if target == "site":
            self.history.site_outages.append(Interval(nodes[0].id, start_time, time.monotonic()))

    def restart_target(self, target: str) -> None:
        nodes = self.select_nodes(target)
        self.cluster.kill_nodes(nodes)
        self.wait_during_outage(target, nodes)
        self.cluster.start_nodes(nodes)

    def pause_target(self, target: str) -> None:
        nodes = self.select_nodes(target)
        for node in nodes:
            node.pause_process()
        self.wait_during_outage(target, nodes)
        for node in self.random.sample(nodes, len(nodes)):
            node.resume_process()

    def restart_site_and_leader(self) -> None:
        nodes = self.select_nodes("site")
        self.cluster.kill_nodes(nodes)
        time.sleep(self.random.uniform(0.0, 2.0))
        leader = self.cluster.find_leader()
        self.cluster.kill_nodes([leader])
        time.sleep(3.0)
        self.cluster.start_nodes([*nodes, leader])

    def take_backup(self, node: Node) -> Path:
        backup = self.cluster.directory / "backup"
        node.copy_directory(backup)
        time.sleep(3.0)
        return backup

    def take_drained_backup(self, site: Node, producers: list[Producer]) -> tuple[Path, int]:
        """Copies `site` with no request in flight. Returns the copy, and its watermark by the acknowledgements."""
        wait_until(lambda: all(producer.batches for producer in producers), f"acknowledgements of {site.id}")
        drain_producers(producers)
        watermark = max(batch.reply["watermark"] for producer in producers for batch in producer.batches if batch.reply)
        backup = self.take_backup(site)
        for producer in producers:
            producer.draining = False
        time.sleep(3.0)
        return backup, watermark

    def restore_node(self, node: Node, backup: Path | None) -> None:
        self.cluster.kill_nodes([node])
        node.replace_directory(backup)
        self.cluster.start_nodes([node])

    def restore_target(self, target: str, is_old: bool) -> None:
        [node] = self.select_nodes(target)
        self.restore_node(node, self.take_backup(node) if is_old else None)

    def restore_beside_deposed_leader(self) -> None:
        """A follower forgets a term, and then can reach only the leader of the term before."""
        old_leader = self.cluster.find_leader()
        followers = [node for node in self.cluster.coordinators if node is not old_leader]
        for node in followers:
            node.copy_directory(self.cluster.directory / f"backup-{node.id}")
        old_leader.pause_process()
        time.sleep(4.0)
        new_leader = self.cluster.find_leader()
        [follower] = [node for node in followers if node is not new_leader]
        new_leader.pause_process()
        self.restore_node(follower, self.cluster.directory / f"backup-{follower.id}")
        wait_until(lambda: call_node(follower.url, "/healthz")[0] == 200, f"/healthz of {follower.id}")
        old_leader.resume_process()
        time.sleep(3.0)
        new_leader.resume_process()

    def rebuild_coordinators(self, run_during_outage: Callable[[], object] = lambda: None) -> None:
        cluster_id = wait_for_json(self.cluster.sites[0].url, "/v1/status")["cluster_id"]
        self.cluster.kill_nodes(self.cluster.coordinators)
        run_during_outage()
        for node in self.cluster.coordinators:
            node.replace_directory(None)
        self.cluster.start_nodes(self.cluster.coordinators)
        self.cluster.run_admin_command("init", {"cluster_id": cluster_id, "sites": self.history.sites})

    def reset_site_after_rebuild(self, is_connected: bool) -> None:
        """Loses every coordinator disk, and the disk of the site with the highest generation, which must not be reused."""
        site = max(self.cluster.sites, key=lambda node: self.get_producers(node)[0].generation)
        producers = self.get_producers(site)
        drain_producers(producers)
        self.wait_for_report(site)
        self.rebuild_coordinators(lambda: self.swap_site_directory(site, producers, None))
        if is_connected:
            self.cluster.start_nodes([site])
        time.sleep(4.0)
        if answer := self.cluster.get_answer():
            self.report_violation("rebuild", f"an answer before {site.id} has reported: {answer['sites']}")
        self.reset_emptied_site(site, [] if is_connected else [site])

    def reset_emptied_site(self, site: Node, stopped_nodes: list[Node]) -> None:
        """Resets `site`, starts `stopped_nodes`, and resumes the site's producers in its new generation."""
        producers = self.get_producers(site)
        reset_time = time.monotonic()
        self.cluster.run_admin_command(f"sites/{site.id}/reset?discard=true")
        self.cluster.start_nodes(stopped_nodes)
        self.wait_for_state(site, "active")
        generation = wait_until(lambda: self.cluster.get_site_entry(site), f"the entry of {site.id}")["generation"]
        if generation <= producers[0].generation:
            self.report_violation("generation", f"{site.id} got generation {generation} after {producers[0].generation}")
        self.history.reset_times[site.id, generation] = reset_time
        for producer in producers:
            producer.start_generation(generation)

    def send_refused_requests(self) -> None:
        """The rule `positions` then shows that nothing was saved, and `refusal` that the sequence was not used up."""
        producer = self.random.choice(self.clients.producers)
        wait_until(lambda: producer.batches, f"an acknowledgement of {producer.site.id}")
        drain_producers([producer])
        batch = producer.create_next_batch([b"/limit"] * (MAX_BATCH_EVENTS + 1))
        headers = {"Producer-Id": batch.producer, "Producer-Sequence": str(batch.sequence)}
        gzip_headers = headers | {"Content-Encoding": "gzip"}
        records = b"".join(b'{"key":"/limit","s":"a","o":%d}\n' % offset for offset in range(250_001))
        requests = [
            (413, "too_many_events", "", b"\n".join(batch.keys), headers),
            (413, "too_many_events", "", gzip.compress(b"\n".join(batch.keys)), gzip_headers),
            (413, "too_many_events", "?source_field=s&offset_field=o", records, {"Content-Type": "application/x-ndjson"}),
            (413, "body_too_large", "", gzip.compress((b"x" * 1023 + b"\n") * (32 * 1024 + 1)), gzip_headers),
            (400, "invalid_gzip", "", gzip.compress(b"/limit\n" * 1000)[:-4], gzip_headers),
            (400, "invalid_body", "", b"/limit\r/limit\r", headers),
            (409, "other_log", "", b"/limit", headers | {"Log-Id": "0123456789abcdef"}),
            (409, "sequence_gap", "", b"/limit", headers | {"Producer-Sequence": str(batch.sequence + 1)}),
            (409, "sequence_conflict", "", b"/limit", headers | {"Producer-Sequence": str(batch.sequence - 1)}),
        ]
        for expected_status, code, query, body, request_headers in requests:
            status, reply = call_node(producer.site.url, f"/v1/events{query}", body, request_headers)
            if status != expected_status or json.loads(reply)["code"] != code:
                self.report_violation("input-limit", f"expected {expected_status} {code}, got {status} {reply!r:.200}")
        producer.queued_batches.append(batch.keys[:MAX_BATCH_EVENTS])
        producer.draining = False
        wait_until(lambda: not producer.queued_batches, f"the acknowledgement of {MAX_BATCH_EVENTS} events")

    def stall_stream_readers(self) -> None:
        """A reader that stalls stays connected, and then skips to the latest version."""
        stop_event = threading.Event()
        threads = []
        for is_gzip in (False, True):
            reader = StreamReader(f"stalled/gzip={is_gzip}", is_gzip, STALL_SECONDS)
            self.clients.start_thread(
                self.clients.record_stream, reader, self.random.choice(self.cluster.coordinators), stop_event
            )
            threads.append((reader, self.clients.threads[-1]))
        time.sleep(STALL_SECONDS)
        version = self.cluster.wait_for_answer()["version"]
        time.sleep(2.0)
        for reader, thread in threads:
            if not thread.is_alive() or reader.last_event_id < version:
                evidence = f"{reader.name}: connected={thread.is_alive()}, version {reader.last_event_id} 2 s after {version}"
                self.history.fault_findings.append(Finding("timing", "slow-reader", evidence))
        stop_event.set()

    def wait_for_state(self, site: Node, state: str) -> None:
        wait_until(lambda: self.cluster.get_site_entry(site).get("state") == state, f"state {state} of {site.id}")

    def retire_site(self) -> None:
        [site] = self.select_nodes("site")
        self.cluster.kill_nodes([site])
        time.sleep(2.5)
        self.cluster.run_admin_command(f"sites/{site.id}/retire")
        self.wait_for_state(site, "retired")
        time.sleep(2.0)
        self.cluster.start_nodes([site])
        self.wait_for_state(site, "active")

    def lose_site_log(self, is_old: bool, is_reset: bool, is_isolated: bool = False) -> None:
        """Starts an unmirrored site on a log that lacks reported events, then resets it or returns its directory."""
        [site] = self.select_nodes("site")
        producers = self.get_producers(site)
        backup, backup_watermark = None, 0
        if is_old and is_reset:
            backup, backup_watermark = self.take_drained_backup(site, producers)
        elif is_old:
            backup = self.take_backup(site)
        self.wait_for_report(site)
        if is_reset:
            drain_producers(producers)  # The positions of a batch without a reply would be lost with the log.
        original = self.swap_site_directory(site, producers, backup)
        paused_nodes = self.cluster.coordinators if is_isolated else []
        for node in paused_nodes:
            node.pause_process()
        self.cluster.start_nodes([site])
        probes = self.probe_lost_log(site, paused_nodes)
        generation = producers[0].generation + 1
        if is_reset:
            self.record_retained_log(site, generation, probes, backup_watermark)
            self.history.reset_times[site.id, generation] = time.monotonic()
            self.cluster.run_admin_command(f"sites/{site.id}/reset?discard=true")
            wait_until(lambda: self.cluster.get_site_entry(site).get("generation") == generation, f"reset of {site.id}")
        else:
            self.restore_node(site, original)
        for producer in producers:
            if is_reset:
                producer.start_generation(generation)
            producer.set_enabled(True)
        if is_reset:
            self.restore_previous_generation(site, producers, original)

    def record_retained_log(self, site: Node, generation: int, probes: list[Batch], backup_watermark: int) -> None:
        """A reset keeps what the log holds: the backup's `backup_watermark` events, and `probes`."""
        watermark = wait_for_json(site.url, "/v1/status")["watermark"] - len(probes)
        if watermark != backup_watermark:
            evidence = f"{site.id} recovered {watermark} events from a backup of {backup_watermark}"
            self.report_violation("positions", evidence)
        self.history.retained_watermarks[site.id, generation] = backup_watermark
        self.history.batches.extend(dataclasses.replace(probe, generation=generation) for probe in probes)

    def restore_previous_generation(self, site: Node, producers: list[Producer], old_directory: Path) -> None:
        """Starts `site` on its directory from before a reset, which must be refused, and then on the current one."""
        wait_until(lambda: all(producer.batches for producer in producers), f"acknowledgements of {site.id}")
        self.wait_for_report(site)
        current_directory = self.swap_site_directory(site, producers, old_directory)
        self.cluster.start_nodes([site])
        self.probe_lost_log(site, [])
        self.restore_node(site, current_directory)
        for producer in producers:
            producer.set_enabled(True)

    def wait_for_report(self, site: Node) -> None:
        watermark = wait_for_json(site.url, "/v1/status")["watermark"]
        wait_until(lambda: self.cluster.get_site_entry(site).get("watermark", 0) >= watermark, f"a report of {site.id}")

    def swap_site_directory(self, site: Node, producers: list[Producer], source: Path | None) -> Path:
        """Kills `site`, disables its producers, installs `source`, and returns the new path of the replaced directory."""
        self.cluster.kill_nodes([site])
        for producer in producers:
            producer.set_enabled(False)
        replaced = site.data_directory.rename(self.cluster.directory / f"replaced-{site.pid}")
        site.data_directory.mkdir()
        site.replace_directory(source)
        return replaced

    def probe_lost_log(self, site: Node, paused_nodes: list[Node]) -> list[Batch]:
        """Posts events until 1 s after the answer shows `log_lost`, and resumes `paused_nodes` after the first 6 s."""
        probes: list[Batch] = []

        def send_probe() -> bool:
            status, body = call_node(site.url, "/v1/events", b"/probe")
            if status == 200:
                probes.append(Batch(site.id, 0, "probe", 0, [b"/probe"], 0.0, time.monotonic(), 1, json.loads(body)))
            return self.cluster.get_site_entry(site).get("state") == "log_lost"

        def send_probes(count: int) -> None:
            for _ in range(count):
                send_probe()
                time.sleep(0.1)

        if paused_nodes:
            wait_until(lambda: call_node(site.url, "/healthz")[0] == 200, f"/healthz of {site.id}")
            send_probes(60)
        for node in paused_nodes:
            node.resume_process()
        wait_until(send_probe, f"state log_lost of {site.id}")
        early_count = len(probes)
        send_probes(10)
        if probes:
            evidence = f"{site.id} acknowledged {len(probes)} events on a lost log, {early_count} before its detection"
            self.report_violation("lost-log-ack", evidence)
        return probes


def drain_producers(producers: list[Producer]) -> None:
    for producer in producers:
        with producer.request_lock:
            producer.draining = True
    wait_until(lambda: all(producer.pending is None for producer in producers), "the pending batches to be acknowledged")
