"""Plants errors for the rules that a fault checks while it runs: each such fault runs against mocks of broken nodes."""

import contextlib
import io
import itertools
import sys
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path
from random import Random
from typing import Any
from unittest.mock import MagicMock, patch

import scenarios
from burst_faults import StateLimitFaults
from clients import Clients
from clock_faults import ClockFaults
from faults import Faults
from flood_faults import MAX_TRACKED_ENTRIES, FloodFaults
from history import Batch, History, Interval, Json, Rule
from identity_faults import IdentityFaults
from link_faults import LinkFaults
from membership_faults import MembershipFaults
from mirror_faults import MirrorFaults

# The mocks answer every POST with 200, and every status request with this.
STATUS: Json = {
    "cluster_id": "0",
    "watermark": 1,
    "status": "live",
    "sites": [{"clock_offset_ms": 5000}],
    "mirrors": [{"state": "unverified"}],
    "replicas": [{"id": "removed"}],
    "statistics": {"tracked_entries": MAX_TRACKED_ENTRIES + 1},
}


@contextlib.contextmanager
def mock_network_and_clock() -> Iterator[None]:
    versions = itertools.count()
    mocks = {"call_node": lambda *_: (200, b"{}"), "get_json": lambda *_: STATUS | {"version": next(versions)}}
    mocks["wait_for_json"] = mocks["get_json"]
    with contextlib.ExitStack() as stack:
        for module in [module for name, module in sys.modules.items() if name.endswith(("faults", "scenarios"))]:
            for name in mocks.keys() & vars(module).keys():
                stack.enter_context(patch.object(module, name, mocks[name]))
        stack.enter_context(patch("time.sleep"))
        stack.enter_context(patch("time.monotonic", itertools.count(0.0, 0.5).__next__))
        yield


def create_mock_faults(fault_type: type[Faults]) -> Faults:
    site = MagicMock(id="s1")
    batch = Batch("s1", 1, "p0", 1, [b"/a"], 0.0, float("inf"), reply={"watermark": 1})
    producer = MagicMock(site=site, generation=1, pending=None, batches=[batch])
    producer.queued_batches.__bool__.return_value = False
    cluster = MagicMock(sites=[site], mirrors=[MagicMock(id="s1.m1")], coordinators=[MagicMock(id="c1")])
    cluster.get_site_entry.return_value = {"state": "active", "watermark": 1, "generation": 1}
    cluster.get_answer.return_value = {"version": 1, "blocked_reason": "state_limit", "blocked_by": ["s1"], "sites": []}
    cluster.wait_for_answer.return_value = cluster.get_answer.return_value
    history = History(1, ["s1"], False, 1, [batch], intervals=[Interval("fault", 0.0, 0.0)])
    return fault_type(cluster, MagicMock(producers=[producer]), history, Random(1))


def acknowledge_on_lost_log(faults: Any) -> None:
    faults.cluster.get_site_entry.return_value = {"state": "log_lost"}
    faults.probe_lost_log(faults.cluster.sites[0], [])


def acknowledge_before_log_check(faults: Any) -> None:
    faults.cluster.get_site_entry.return_value = {"state": "log_lost"}
    replies = itertools.chain([(200, b"{}")] * 2, itertools.repeat((503, b"")))  # /healthz, and the first probe.
    with patch("faults.call_node", lambda *_: next(replies)):
        faults.probe_lost_log(faults.cluster.sites[0], faults.cluster.coordinators)


def flag_full_site_as_unreachable(faults: Any) -> None:
    faults.history.reads.append(MagicMock(series="topk", answer={"version": 2, "sites": [{"id": "s1", "reachable": False}]}))
    faults.observe_state_limit("a burst")


def send_wrong_event_id(faults: Faults) -> None:
    clients = MagicMock(history=faults.history, answers_by_body={b"": {"version": 1}})
    Clients.record_stream(clients, MagicMock(read_events=lambda *_: [(2, b"")]), MagicMock(), MagicMock())


def send_invalid_json(faults: Faults) -> None:
    clients = MagicMock(history=faults.history, answers_by_body={}, threads=[])
    Clients.start_thread(clients, Clients.record_read, clients, "c1", "topk", 0.0, 200, b"{")
    clients.threads[0].join()


def never_become_ready(faults: Any) -> None:
    faults.cluster.wait_until_ready.side_effect = [None, TimeoutError()]
    scenario = MagicMock(site_count=1, exact_counts=False, fault_type=ClockFaults)
    with patch("scenarios.Cluster", return_value=faults.cluster), patch("scenarios.Clients"):
        with tempfile.TemporaryDirectory() as directory, contextlib.redirect_stderr(io.StringIO()):
            faults.history = scenarios.run_scenario(scenario, Path(directory), 0, 1, 1.0)


PLANTED_BEHAVIORS: list[tuple[type[Faults], Callable[[Any], object], Rule]] = [
    (Faults, Faults.send_refused_requests, "input-limit"),
    (Faults, Faults.stall_stream_readers, "slow-reader"),
    (Faults, lambda faults: faults.reset_site_after_rebuild(True), "rebuild"),
    (Faults, lambda faults: faults.reset_site_after_rebuild(True), "generation"),
    (Faults, acknowledge_on_lost_log, "lost-log-ack"),
    (Faults, acknowledge_before_log_check, "lost-log-ack"),
    (Faults, send_wrong_event_id, "stream-id"),
    (Faults, send_invalid_json, "client-error"),
    (Faults, never_become_ready, "recovery"),
    (MirrorFaults, lambda faults: faults.check_unverified(faults.cluster.sites[0], 0, 1), "unverified"),
    (MirrorFaults, lambda faults: faults.check_fencing(faults.cluster.sites[0], 0.0), "fencing"),
    (MirrorFaults, lambda faults: faults.check_unconfirmed(faults.cluster.sites[0]), "fork"),
    (MembershipFaults, lambda faults: faults.check_membership([MagicMock(id="c4")]), "membership"),
    (IdentityFaults, lambda faults: faults.probe_copy(MagicMock(), lambda: None), "fork"),
    (ClockFaults, lambda faults: faults.step_clock("site", "+1h", False), "history"),
    (FloodFaults, lambda faults: faults.flood_rankings(None), "entry-limit"),
    (LinkFaults, LinkFaults.check_datagram_use, "no-datagrams"),
    (StateLimitFaults, flag_full_site_as_unreachable, "state-limit"),
]


def find_missed_behaviors() -> list[Rule]:
    missed: list[Rule] = []
    for fault_type, run_fault, rule in PLANTED_BEHAVIORS:
        faults = create_mock_faults(fault_type)
        with mock_network_and_clock(), contextlib.suppress(TimeoutError):  # A mock does not recover after the finding.
            run_fault(faults)
        if not any(finding.rule == rule for finding in faults.history.fault_findings):
            missed.append(rule)
    return missed
