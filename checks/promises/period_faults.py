"""Faults while a calendar period closes, and shippers that stop."""

import subprocess
import threading
import time
from collections.abc import Callable
from datetime import datetime, timezone
from functools import partial

from api import call_node, get_json
from cluster import LAUNCHER, Node, wait_until
from faults import FaultTable
from history import Interval
from ranking_faults import RankingFaults
from rankings import DEFINITIONS
from rules import FRESHNESS_SECONDS

PERIOD_SECONDS = 5  # From the creation of a ranking to the end of its hour.
GRACE_SECONDS = 4
SENDER_TIMEOUT_SECONDS = 10.0
SENDER_REPORT_SECONDS = 2.0


class PeriodFaults(RankingFaults):
    definitions = {"recent": DEFINITIONS["recent"]}

    def create_faults(self) -> FaultTable:
        faults: FaultTable = {"stopped shipper": self.stop_shipper}
        faults["period closes"] = partial(self.close_period, None, "")
        faults["period closes, pause site"] = partial(self.close_period, self.pause_target, "site")
        for target in ("site", "leader", "everything"):
            faults[f"period closes, kill {target}"] = partial(self.close_period, self.restart_target, target)
        return faults

    def close_period(self, inject_fault: Callable[[str], None] | None, target: str, is_fault_early: bool = False) -> None:
        """Chooses a UTC offset in which the hour ends soon.

        The fault starts at once if `is_fault_early`, and otherwise between just before that end and the end of the grace.
        """
        end_seconds = int(time.time()) + PERIOD_SECONDS
        zone = "+00:{:02}:{:02}".format(*divmod(-end_seconds % 3600, 60))
        definition = {"window": "hour", "time_zone": zone, "grace": f"{GRACE_SECONDS}s", "k": 20}
        lifetime = self.create_ranking(
            "changing", definition | self.random.choice([{}, {"weight": "bytes"}]), is_undisturbed=True
        )
        period = datetime.fromtimestamp(end_seconds - 1, timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")
        path = f"/v1/rankings/changing/history?period={period}"
        stop_event = threading.Event()
        self.clients.start_thread(self.poll_period, path, stop_event)
        poller = self.clients.threads[-1]
        try:
            if not is_fault_early:
                time.sleep(max(0.0, end_seconds + self.random.uniform(-1.0, GRACE_SECONDS + 1.0) - time.time()))
            if inject_fault:
                inject_fault(target)
            self.cluster.wait_until_ready()
            for node in self.cluster.coordinators:
                wait_until(lambda: get_json(node.url, path).get("final"), f"the final answer at {node.id}")
            time.sleep(2.0)
        finally:
            stop_event.set()
            poller.join()
        self.delete_ranking(lifetime)

    def poll_period(self, path: str, stop_event: threading.Event) -> None:
        while not stop_event.wait(0.1):
            for node in self.cluster.coordinators:
                start_time = time.monotonic()
                self.clients.record_ranking_read(node.id, "changing", "period", start_time, *call_node(node.url, path))

    def expect_lagging_senders(self, site: Node, counts: set[int]) -> None:
        """Ends the previous expectation, and starts one that lasts until the next."""
        for interval, _ in self.history.sender_states[-1:]:
            interval.end_time = time.monotonic()
        self.history.sender_states.append((Interval(site.id, time.monotonic(), float("inf")), counts))

    def wait_for_lagging_senders(self, site: Node, count: int) -> None:
        wait_until(lambda: self.cluster.get_site_entry(site).get("lagging_senders") == count, f"lagging_senders={count}")
        self.expect_lagging_senders(site, {count})

    def stop_shipper(self) -> None:
        """The log stays empty, because the oracle knows only the producers' events."""
        [site] = self.select_nodes("site")
        log_path = self.cluster.directory / "followed.log"
        log_path.touch()
        command = [
            str(LAUNCHER),
            "ship",
            "--url",
            site.url,
            "--format",
            "keys",
            "--state-dir",
            str(self.cluster.directory / "ship"),
            str(log_path),
        ]
        with open(self.cluster.directory / "ship.log", "ab") as log:
            self.expect_lagging_senders(site, {0, 1})  # Until the new process has reached the end of the log.
            shipper = subprocess.Popen([*command, "--follow"], stdout=log, stderr=log)
            try:
                wait_until(
                    lambda: [s["lagging"] for s in get_json(site.url, "/v1/senders").get("senders", [])] == [False],
                    "the shipper's report",
                )
                time.sleep(FRESHNESS_SECONDS)
                self.wait_for_lagging_senders(site, 0)
                time.sleep(SENDER_REPORT_SECONDS)
            finally:
                shipper.kill()
                shipper.wait()
            self.expect_lagging_senders(site, {0, 1})
            time.sleep(SENDER_TIMEOUT_SECONDS + SENDER_REPORT_SECONDS + FRESHNESS_SECONDS)
            self.expect_lagging_senders(site, {1})
            self.restart_target("everything")
            self.cluster.wait_until_ready()
            self.wait_for_report(site)
            time.sleep(FRESHNESS_SECONDS)
            self.expect_lagging_senders(site, {0, 1})
            subprocess.run(command, stdout=log, stderr=log, check=True, timeout=60)
        self.wait_for_lagging_senders(site, 0)
