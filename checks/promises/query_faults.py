"""Faults while new rankings are filled from the retained records, and while queries run."""

import json
import threading
import time
from collections.abc import Callable
from datetime import datetime, timezone
from functools import partial
from random import Random

from api import call_node, get_json
from cluster import Node, wait_for_json, wait_until
from history import Interval, Json, Query, RankingLifetime, Read
from link_faults import LinkFaults
from period_faults import PeriodFaults
from ranking_faults import MergeFaults
from rankings import create_records
from relays import LinkCondition
from workloads import KEYS

JSON_HEADERS = {"Content-Type": "application/json"}
RETAINED_FIELDS = ["key", "origin.host", "status", "bytes", "client"]
PROJECTIONS: list[Json] = [
    {},
    {"weight": "bytes"},
    {"key": ["client/28"]},
    {"key": ["origin.host", "client/26/120"], "separator": "|", "weight": "bytes"},
    {"where": ["key$=1", "origin.host!^=www"]},
    {"where": ["key*=動画", "key!$=0", "origin.host!*=n2", "status<500"], "weight": "bytes"},
]
WINDOWS: list[Json] = [
    {"backfill": "20s"},
    {"backfill": "10m", "exact_counts": True},
    {"window": "30s", "step": "2s"},
    {"window": "week", "time_zone": "Asia/Kathmandu"},
    {"window": "month", "backfill": "15s"},
]
GAPLESS_SECONDS = 6


def create_mixed_records(keys: list[bytes], random: Random) -> list[Json]:
    """Some clients are IPv6 addresses, or no address."""
    records = create_records(keys, random)
    for record in random.sample(records, len(records) // 5):
        record["client"] = random.choice([f"2001:db8:0:{random.randrange(3)}::{random.randrange(999):x}", "host.example"])
    return records


def format_time(epoch_seconds: float) -> str:
    return datetime.fromtimestamp(epoch_seconds, timezone.utc).isoformat(timespec="milliseconds")


class QueryFaults(LinkFaults, PeriodFaults, MergeFaults):
    definitions = {
        "filled": {"backfill": "2s", "weight": "bytes", "k": 20},
        "networks": {"key": ["client/28"], "window": "10s", "step": "1s", "k": 10},
    }

    def prepare_cluster(self) -> None:
        for producer in self.clients.producers:
            producer.create_records = create_mixed_records
        body = json.dumps({"fields": RETAINED_FIELDS}).encode()
        wait_until(lambda: self.call_leader("/v1/admin/records", body, "PUT") == 200, "PUT of the retention")
        self.history.retention_time = time.monotonic()
        super().prepare_cluster()
        self.clients.start_thread(self.run_queries, Random(self.random.random()))
        for site in self.cluster.sites:
            self.clients.start_thread(self.poll_site_rankings, site)

    def call_leader(self, path: str, body: bytes, method: str) -> int:
        return call_node(self.cluster.find_leader().url, path, body, JSON_HEADERS, method)[0]

    def list_faults(self) -> list[tuple[str, Callable[[], None]]]:
        """The first must end without a gap. The merge takes a site away, so it is the last."""
        races: dict[str, Callable[[], None]] = {"pause site": partial(self.pause_target, "site")}
        races |= {f"kill {target}": partial(self.restart_target, target) for target in ("site", "leader", "everything")}
        if self.cluster.mirrors:
            races["site with empty directory"] = partial(self.restore_target, "site", False)
            races["site with old directory"] = partial(self.restore_target, "site", True)
        faults: dict[str, Callable[[], None]] = {f"backfill, {name}": partial(self.race_backfill, f) for name, f in races.items()}
        faults["backfill, partitioned site"] = self.fill_partitioned_site
        faults["period closes, kill site"] = partial(self.close_period, self.restart_target, "site", True)
        merges = [] if self.cluster.mirrors else [("backfill, merge", self.merge_filled_site)]
        return [("backfill", self.fill_without_gap), *self.random.sample(list(faults.items()), len(faults)), *merges]

    def create_filled_ranking(self, window: Json, is_undisturbed: bool) -> RankingLifetime:
        lifetime = self.create_ranking("changing", self.random.choice(PROJECTIONS) | window | {"k": 20}, is_undisturbed)
        lifetime.is_freshness_promised = False
        return lifetime

    def finish_backfill(self, lifetime: RankingLifetime, may_have_gap: bool) -> None:
        """Waits until the backfill has ended and the answer has advanced, and then deletes the ranking."""
        self.cluster.wait_until_ready()
        watermarks = {site.id: wait_for_json(site.url, "/v1/status")["watermark"] for site in self.cluster.sites}

        def is_finished() -> bool:
            listing = get_json(self.cluster.find_leader().url, "/v1/rankings").get("rankings", [])
            sites = [site for site in self.get_ranking(lifetime.name).get("sites", []) if site["id"] in watermarks]
            return (
                any(entry["name"] == lifetime.name and not entry.get("backfill", {}).get("running_sites") for entry in listing)
                and {site["id"] for site in sites if site["watermark"] >= watermarks[site["id"]]} == watermarks.keys()
                and (may_have_gap or not any("gap_first" in site for site in sites))
            )

        wait_until(is_finished, f"the backfill of {lifetime.definition} with may_have_gap={may_have_gap}")
        time.sleep(1.5)
        self.delete_ranking(lifetime)

    def fill_without_gap(self) -> None:
        self.finish_backfill(self.create_filled_ranking({"backfill": f"{GAPLESS_SECONDS}s"}, True), may_have_gap=False)
        start_time = time.monotonic()

        def has_live_answer() -> bool:
            queries = (query for query in self.history.queries if query.submission.start_time > start_time)
            return any(answer["status"] == "live" for query in queries for answer in query.list_answers())

        wait_until(has_live_answer, "a query with status=live")

    def race_backfill(self, inject_fault: Callable[[], None]) -> None:
        thread = threading.Timer(self.random.uniform(0.0, 0.3), inject_fault)
        thread.start()
        lifetime = self.create_filled_ranking(self.random.choice(WINDOWS), False)
        thread.join()
        self.finish_backfill(lifetime, may_have_gap=True)

    def fill_partitioned_site(self) -> None:
        """The site has retained every record of its outage, so it must close its gap, also without a backfill."""
        [site] = self.select_nodes("site")
        self.set_condition([site], LinkCondition(is_partitioned=True))
        time.sleep(GAPLESS_SECONDS)
        lifetime = self.create_filled_ranking(self.random.choice([{}, {"backfill": "2s"}]), False)
        time.sleep(3.0)
        self.set_condition(self.cluster.sites, LinkCondition())
        self.finish_backfill(lifetime, may_have_gap=False)

    def merge_filled_site(self) -> None:
        """One ranking has the site's backfill through the merge. The next one's interval begins before the merge."""
        lifetime = self.create_filled_ranking({"backfill": "20s"}, True)
        self.merge_site("site")
        self.finish_backfill(lifetime, may_have_gap=True)
        self.finish_backfill(self.create_filled_ranking({"backfill": "10m"}, False), may_have_gap=True)

    def draw_query(self, random: Random) -> Json:
        end_time = time.time() - random.choice([0.1, random.uniform(0.1, 10.0)])
        spec = {"from": format_time(end_time - random.uniform(0.5, 8.0)), "to": format_time(end_time)}
        match = {"key": ["client"], "match": [{"key": ["key"], "value": random.choice(KEYS[:7]).decode()}]}
        return spec | random.choice([*PROJECTIONS, match]) | {"k": random.choice([1, 10, 100])}

    def run_queries(self, random: Random) -> None:
        """Runs one query at a time. After a 504 one more may run, which ends by itself."""
        while not self.clients.stop_event.wait(0.2):
            spec, start_time = self.draw_query(random), time.monotonic()
            url = random.choice(self.cluster.coordinators).url
            status, body = call_node(url, "/v1/queries", json.dumps(spec).encode(), JSON_HEADERS)
            if status == 200:
                self.history.queries.append(query := Query(spec, Interval("POST", start_time, time.monotonic())))
                self.poll_query(query, f"/v1/queries/{json.loads(body)['id']}")
            elif status not in (0, 503, 504):
                self.report_violation("read-status", f"query {spec} got {status} {body!r}")

    def poll_query(self, query: Query, path: str) -> None:
        """Polls until the last answer of some replica is complete, and then every replica once more."""
        is_last_round = False
        while not is_last_round and not self.clients.stop_event.wait(0.2):
            is_last_round = bool(query.list_answers()) or any(status == 404 for _, status, _ in query.polls)
            for node in self.cluster.coordinators:
                start_time = time.monotonic()
                status, body = call_node(node.url, path)
                query.polls.append((start_time, status, json.loads(body) if status == 200 else {}))

    def poll_site_rankings(self, site: Node) -> None:
        while not self.clients.stop_event.wait(0.5):
            for name in self.definitions:
                start_time = time.monotonic()
                status, body = call_node(site.url, f"/v1/rankings/{name}/current")
                answer = json.loads(body) if status == 200 else None
                self.history.site_reads.append(Read(site.id, "current", start_time, time.monotonic(), status, answer, name))
