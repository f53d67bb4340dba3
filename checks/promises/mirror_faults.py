"""The faults of sites with one or two mirrors."""

import dataclasses
import json
import time
from functools import partial
from urllib.parse import urlsplit

from api import call_node, get_json
from cluster import Node, wait_for_json, wait_until
from faults import Faults, FaultTable, drain_producers
from history import Batch
from site_logs import get_watermark

REFUSAL_SECONDS = 4.0  # Above the 2 s for which a site waits for a mirror.
REPLACEMENT_PORT_OFFSET = 80


class MirrorFaults(Faults):
    def create_disk_faults(self) -> FaultTable:
        has_two_mirrors = len(self.cluster.mirrors) > len(self.cluster.sites)
        faults: FaultTable = {}
        faults["kill mirror"] = partial(self.restart_target, "mirror")
        faults["pause mirror"] = partial(self.pause_target, "mirror")
        for age, is_old in (("empty", False), ("old", True)):
            faults[f"mirrored site with {age} directory"] = partial(self.restore_target, "site", is_old)
            faults[f"every mirror with {age} directory"] = partial(self.restore_every_mirror, is_old)
            if has_two_mirrors:
                faults[f"one mirror with {age} directory"] = partial(self.restore_target, "mirror", is_old)
        faults["replaced site process, then empty mirror"] = partial(self.replace_paused_site, [])
        faults["replaced site process, coordinators paused"] = partial(self.replace_paused_site, self.cluster.coordinators)
        if has_two_mirrors:
            faults["restart mirror while the other is down"] = partial(self.restart_one_of_stopped_mirrors, False)
            faults["restart mirror while the other is down, skip"] = partial(self.restart_one_of_stopped_mirrors, True)
        return faults

    def select_site_and_mirrors(self) -> tuple[Node, list[Node]]:
        [site] = self.select_nodes("site")
        mirrors = [mirror for mirror in self.cluster.mirrors if mirror.id.startswith(f"{site.id}.")]
        return site, self.random.sample(mirrors, len(mirrors))

    def stop_mirrors(self, site: Node, mirrors: list[Node]) -> int:
        """Kills `mirrors`, and returns the watermark at which `site` stops."""
        self.cluster.kill_nodes(mirrors)
        wait_until(lambda: call_node(site.url, "/readyz")[0] == 503, f"{site.id} to refuse events")
        return int(wait_for_json(site.url, "/v1/status")["watermark"])

    def check_unverified(self, site: Node, watermark: int, mirror_count: int) -> None:
        """Requires that `mirror_count` mirrors stay `unverified`, and that `site` saves nothing above `watermark`."""

        def count_unverified() -> int:
            return sum(mirror["state"] == "unverified" for mirror in get_json(site.url, "/v1/mirrors").get("mirrors", []))

        wait_until(lambda: count_unverified() == mirror_count, f"{mirror_count} unverified mirrors of {site.id}")
        time.sleep(REFUSAL_SECONDS)
        current_watermark = max(wait_for_json(site.url, "/v1/status")["watermark"], self.get_acknowledged_watermark(site))
        if count_unverified() != mirror_count or current_watermark != watermark:
            evidence = f"{site.id} went from watermark {watermark} to {current_watermark}"
            self.report_violation("unverified", f"{evidence} with {get_json(site.url, '/v1/mirrors')}")

    def get_acknowledged_watermark(self, site: Node) -> int:
        return max(get_watermark(batch) for batch in self.history.batches if batch.site == site.id and batch.reply)

    def skip_verification(self, site: Node) -> None:
        status, body = call_node(site.url, "/v1/admin/mirrors/skip", b"", {"Content-Type": "application/json"})
        if status != 200:
            raise RuntimeError(f"mirrors skip on {site.id} got {status} {body!r}")

    def restore_every_mirror(self, is_old: bool) -> None:
        """No mirror can verify another, so the site waits for the operator."""
        site, mirrors = self.select_site_and_mirrors()
        backups = [self.take_backup(mirror).rename(self.cluster.directory / mirror.id) if is_old else None for mirror in mirrors]
        watermark = self.stop_mirrors(site, mirrors)
        for mirror, backup in zip(mirrors, backups):
            mirror.replace_directory(backup)
        self.cluster.start_nodes(mirrors)
        self.check_unverified(site, watermark, len(mirrors))
        self.skip_verification(site)

    def restart_one_of_stopped_mirrors(self, is_skipped: bool) -> None:
        site, mirrors = self.select_site_and_mirrors()
        watermark = self.stop_mirrors(site, mirrors)
        self.cluster.start_nodes(mirrors[:1])
        self.check_unverified(site, watermark, 1)
        if is_skipped:
            self.skip_verification(site)
            wait_until(lambda: self.get_acknowledged_watermark(site) > watermark, f"an acknowledgement of {site.id}")
        self.cluster.start_nodes(mirrors[1:])

    def replace_paused_site(self, paused_nodes: list[Node]) -> None:
        """A second process saves a batch and stops. The first resumes, and reaches only a mirror that was emptied since.

        `paused_nodes` run only from the second process's confirmation to its end, so they cannot refuse the first.
        """
        site, mirrors = self.select_site_and_mirrors()
        producers = self.get_producers(site)
        drain_producers(producers)
        for node in [site, *paused_nodes]:
            node.pause_process()
        replacement = self.create_replacement(site)
        self.cluster.start_nodes([replacement])
        try:
            if paused_nodes:
                self.check_unconfirmed(replacement)
            for node in paused_nodes:
                node.resume_process()
            wait_until(lambda: call_node(replacement.url, "/readyz")[0] == 200, f"/readyz of the replacement of {site.id}")
            send_time = time.monotonic()
            status, body = call_node(replacement.url, "/v1/events", b"/replacement")
            if status != 200:
                raise RuntimeError(f"the replacement of {site.id} answered {status} {body!r}")
            batch = Batch(site.id, 1, "replacement", 0, [b"/replacement"], send_time, time.monotonic(), 1, json.loads(body))
            self.history.batches.append(batch)
        finally:
            self.cluster.kill_nodes([replacement])
        for node in [*mirrors[1:], *paused_nodes]:
            node.pause_process()
        self.restore_node(mirrors[0], None)
        wait_until(lambda: call_node(mirrors[0].url, "/healthz")[0] == 200, f"/healthz of {mirrors[0].id}")
        site.resume_process()
        for producer in producers:
            producer.draining = False
        self.check_fencing(site, send_time)
        self.restore_node(site, replacement.data_directory)
        for node in [*mirrors[1:], *paused_nodes]:
            node.resume_process()

    def check_unconfirmed(self, site: Node) -> None:
        wait_until(lambda: call_node(site.url, "/v1/status")[0] == 200, f"{site.id} to recover its log")
        time.sleep(2 * REFUSAL_SECONDS)
        if call_node(site.url, "/v1/events", b"/unconfirmed")[0] == 200:
            self.report_violation("fork", f"a second process of {site.id} acknowledged an event without a leader")

    def check_fencing(self, site: Node, replacement_time: float) -> None:
        time.sleep(2 * REFUSAL_SECONDS)
        if any(producer.batches[-1].ack_time > replacement_time for producer in self.get_producers(site)):
            self.report_violation("fencing", f"the replaced process of {site.id} acknowledged a batch")

    def create_replacement(self, site: Node) -> Node:
        """Returns a node with the id of `site`, another HTTP port and an empty data directory."""
        url = urlsplit(site.url)
        address = f"{url.hostname}:{(url.port or 0) + REPLACEMENT_PORT_OFFSET}"
        directory = self.cluster.directory / "replacement"
        substitutions = {url.netloc: address, str(site.data_directory): str(directory)}
        command = [substitutions.get(argument, argument) for argument in site.command]
        return dataclasses.replace(site, url=f"http://{address}", data_directory=directory, command=command, paused=False)
