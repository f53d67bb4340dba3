"""Checks a History against the promises. README.md lists the rules."""

import bisect
import itertools
from collections.abc import Iterable, Iterator

from history import STREAM_SOURCES, Finding, History, Json, Read, Resource, Rule
from rate_rules import check_rates
from site_logs import LogId, PrefixCounter, SiteLog, build_logs, get_watermark

FRESHNESS_SECONDS = 2.0
FAILOVER_SECONDS = 3.0
MAX_MESSAGE_SHARE = 0.01
MAX_IDLE_MESSAGES_PER_SECOND = 1.3  # One a second, and three more in the 10 s that are measured, for rounding and probes.
STREAM_DELAY_SECONDS = 1.0
FIXED_SCOPES = {"topk": "all", "reachable": "reachable", "prefix": "prefix"}

Logs = dict[LogId, SiteLog]
Findings = Iterator[Finding]


def get_answered_reads(history: History, series: Resource) -> list[tuple[Read, Json]]:
    """Returns the reads of one version sequence, by the time of their response."""
    reads = sorted(history.reads, key=lambda read: read.end_time)
    return [(read, read.answer) for read in reads if read.answer and read.series == series]


def get_counted_sites(answer: Json) -> list[Json]:
    return [site for site in answer["sites"] if site["id"] not in answer.get("excluded_sites", [])]


def describe_time(history: History, time: float) -> str:
    names = [interval.name for interval in history.intervals if interval.start_time <= time]
    _, load = min(history.load_averages, key=lambda sample: abs(sample[0] - time), default=(0.0, 0.0))
    return f"at {time - history.batches[0].send_time:.2f} s, after the start of {names[-2:]}, load average {load:.0f}"


def is_in_healthy_interval(history: History, read: Read) -> bool:
    return any(interval.name == "healthy" and interval.contains_read(read) for interval in history.intervals)


def get_scope(read: Read, answer: Json) -> str | None:
    return answer.get("scope") if read.series in ("current", "history", "period") else FIXED_SCOPES[read.series]


def check_scope(read: Read, answer: Json) -> Findings:
    scope = get_scope(read, answer)
    if scope not in FIXED_SCOPES.values() or answer.get("excluded_sites") and scope != "reachable":
        yield Finding("safety", "scope", f"scope {scope} with excluded_sites {answer.get('excluded_sites')}")
    if read.series == "current" and scope != "prefix" and answer["status"] == "blocked":
        yield Finding("safety", "scope", f"the current view is blocked with scope {scope}")


def check_total(read: Read, answer: Json, expected: int) -> Findings:
    """Only a prefix without a rank may lack the total."""
    is_optional = get_scope(read, answer) == "prefix" and not answer["ranking"]
    if answer.get("total", expected if is_optional else None) != expected:
        yield Finding("safety", "total", f"total {answer.get('total')}, expected {expected}")


def add_label(label: str, findings: Iterable[Finding]) -> Findings:
    return (Finding(finding.severity, finding.rule, f"{label}: {finding.evidence}") for finding in findings)


def check_acknowledgements(history: History, logs: Logs) -> Findings:
    for batch in history.batches:
        label = f"{batch.site} {batch.producer} sequence {batch.sequence}"
        if batch.refusal:
            yield Finding("safety", "refusal", f"{label}: {batch.refusal}")
        elif not batch.reply:
            yield Finding("liveness", "unacknowledged", label)
        elif batch.reply["rejected"] or batch.reply["duplicate"] and batch.attempt_count == 1:
            yield Finding("safety", "reply", f"{label}: {batch.reply}")
        expected = (batch.reply or {}) | {"duplicate": True, "rankings": None}  # No ranking counts a duplicate.
        is_relabelled = any(c.site == batch.site and c.restart.end_time > batch.send_time for c in history.label_changes)
        for reply in batch.resend_replies:
            if is_relabelled and "untimed" in expected:
                reply = {"untimed": expected["untimed"]} | reply  # A site that has lost its last window no longer states it.
            if any(reply.get(name) != value for name, value in expected.items()):
                yield Finding("safety", "resend", f"{label}: first {batch.reply}, then {reply}")
    for log_id, log in logs.items():
        position = 0
        for batch in log.batches:
            assert batch.reply is not None
            if (batch.reply["first"], get_watermark(batch)) != (position + 1, position + len(batch.keys)):
                yield Finding("safety", "positions", f"{log_id}: {len(batch.keys)} events after {position} got {batch.reply}")
            position = get_watermark(batch)


def check_version_order(history: History, reads: list[tuple[Read, Json]]) -> Findings:
    end_times = [read.end_time for read, _ in reads]
    highest_versions = [0, *itertools.accumulate((answer["version"] for _, answer in reads), max)]
    contents: dict[int, Json] = {}
    stream_versions: dict[str, int] = {}
    for read, answer in reads:
        version = answer["version"]
        minimum = highest_versions[bisect.bisect_left(end_times, read.start_time)]
        if version < minimum:
            evidence = f"{read.reader} got {version} after {minimum} {describe_time(history, read.start_time)}"
            yield Finding("safety", "version-order", evidence)
        first_content = contents.setdefault(version, answer)
        if first_content is not answer and first_content != answer:
            fields = [name for name in answer if answer[name] != first_content.get(name)]
            yield Finding("safety", "version-content", f"{read.reader}: version {version} differs in {fields}")
        if read.resource in STREAM_SOURCES:
            if version <= stream_versions.get(read.reader, 0):
                yield Finding("safety", "stream-order", f"{read.reader}: {version} after {stream_versions[read.reader]}")
            stream_versions[read.reader] = version


def check_isolated_replicas(history: History) -> Findings:
    """A replica that reaches no other cannot confirm that it is current, so it answers no request that starts meanwhile."""
    for isolation in history.replica_isolations:
        for read in history.reads:
            if read.answer and read.reader.startswith(f"{isolation.name}/") and isolation.contains_read(read):
                yield Finding("safety", "isolated-read", f"{read.reader} {describe_time(history, read.start_time)}")


def check_structure(history: History, read: Read, answer: Json) -> Findings:
    label = f"{read.series} version {answer['version']}"
    yield from add_label(label, check_scope(read, answer))
    k = min(history.k, len(answer["ranking"])) if get_scope(read, answer) == "prefix" else history.k
    excluded = set(answer.get("excluded_sites", []))
    if {site["id"] for site in answer["sites"]} | excluded != set(history.sites) or excluded and read.series == "topk":
        yield Finding("safety", "site-list", f"{label}: {answer['sites']}, excluded {excluded}")
    if answer["k"] != k or any(row["rank"] != index + 1 for index, row in enumerate(answer["ranking"])):
        yield Finding("safety", "ranks", label)
    has_stale_site = any(site["stale"] and site["state"] != "retired" for site in get_counted_sites(answer))
    is_consistent = {"live": not has_stale_site, "degraded": has_stale_site, "blocked": bool(answer.get("blocked_reason"))}
    if not is_consistent[answer["status"]] and not (excluded and answer["status"] == "degraded"):
        yield Finding("safety", "status", f"{label}: {answer['status']} with {answer['sites']}")


def check_answers(history: History, logs: Logs, reads: list[tuple[Read, Json]]) -> Findings:
    first_reads = {id(answer): (read, answer) for read, answer in reversed(reads)}
    counter = PrefixCounter(logs)
    positions: dict[str, tuple[int, int]] = {}
    expected: list[bytes] = []
    for read, answer in sorted(first_reads.values(), key=lambda pair: pair[1]["version"]):
        yield from check_structure(history, read, answer)
        label = f"{read.reader} version {answer['version']} {describe_time(history, read.end_time)}"
        batch_counts: dict[LogId, int] = {}
        for site in get_counted_sites(answer):
            log_id, position = (site["id"], site["generation"]), (site["generation"], site["watermark"])
            if position < positions.get(site["id"], position):
                yield Finding("safety", "watermark-order", f"{label}: {site} after {positions[site['id']]}")
            positions[site["id"]] = position
            if site["generation"] != 1 and history.reset_times.get(log_id, read.end_time) >= read.end_time:
                yield Finding("safety", "generation", f"{label}: {site} without a reset")
            if site["watermark"] in logs[log_id].batch_counts_by_watermark:
                batch_counts[log_id] = logs[log_id].batch_counts_by_watermark[site["watermark"]]
            else:
                yield Finding("safety", "batch-boundary", f"{label}: {site}")
        if len(batch_counts) < len(get_counted_sites(answer)):
            continue
        if batch_counts != counter.batch_counts:
            counter.set_prefixes(batch_counts)
            expected = counter.compute_ranking(history.k)
        actual = [row["key"].encode() for row in answer["ranking"]]
        yield from add_label(label, check_total(read, answer, sum(site["watermark"] for site in get_counted_sites(answer))))
        if actual != expected[: answer["k"]]:
            pair = next(pair for pair in itertools.zip_longest(actual, expected) if pair[0] != pair[1])
            yield Finding("safety", "ranking", f"{label}: (actual, expected) = {pair!r:.200}")
        for key, row in zip(actual, answer["ranking"]):
            is_inexact = history.exact_counts and row["count_min"] != row["count_max"]
            if is_inexact or not row["count_min"] <= counter.counts[key] <= row["count_max"]:
                yield Finding("safety", "count-bounds", f"{label}: true count {counter.counts[key]}, {row!r:.200}")


def check_stale_flags(history: History, logs: Logs, reads: list[tuple[Read, Json]]) -> Findings:
    """Ages run from the receipt of the acknowledgement to the start of the read, so a slow checker only lowers them."""
    for read, answer in reads:
        for site in get_counted_sites(answer):
            age = logs[site["id"], site["generation"]].get_omission_age(site["watermark"], read.start_time)
            if age > FRESHNESS_SECONDS and not site["stale"]:
                evidence = f"{read.reader} version {answer['version']}: {site} omits an event of age {age:.3f} s"
                yield Finding("safety", "stale-flag", f"{evidence} {describe_time(history, read.start_time)}")


def measure_healthy_delays(history: History, logs: Logs) -> Iterator[tuple[Read, float]]:
    """Yields each /v1/topk read of a healthy interval with the age of the oldest event that its answer omits."""
    for read in history.reads:
        if read.resource == "topk" and is_in_healthy_interval(history, read):
            sites = read.answer["sites"] if read.answer else []
            ages = (logs[s["id"], s["generation"]].get_omission_age(s["watermark"], read.start_time) for s in sites)
            yield read, max(ages, default=0.0)


def measure_failovers(history: History) -> Iterator[tuple[float, float]]:
    """Yields each leader failure's time, and the delay until a live answer counts all events acknowledged before it."""
    reads = get_answered_reads(history, "topk")
    logs = build_logs(history)

    def covers_time(answer: Json, time: float) -> bool:
        return all(s["watermark"] >= logs[s["id"], s["generation"]].get_acknowledged_watermark(time) for s in answer["sites"])

    for time in history.leader_failure_times:
        end_times = (r.end_time for r, a in reads if r.end_time > time and a["status"] == "live" and covers_time(a, time))
        yield time, next(end_times, float("inf")) - time


def check_stream_delays(history: History) -> Findings:
    """At the end of a healthy interval, each fast stream has every version that a poll returned 1 s before."""
    reads = get_answered_reads(history, "topk")
    for end_time in (interval.end_time for interval in history.intervals if interval.name == "healthy"):
        polls = (a["version"] for r, a in reads if r.resource == "topk" and r.end_time < end_time - STREAM_DELAY_SECONDS)
        expected = max(polls, default=0)
        versions = {r.reader: a["version"] for r, a in reads if r.resource == "stream" and r.end_time < end_time}
        for reader, version in versions.items():
            if version < expected:
                yield Finding("timing", "stream-delay", f"{reader}: {version} < {expected} {describe_time(history, end_time)}")


def count_skipped_versions(history: History) -> dict[str, int]:
    """Returns for each slow stream the most consecutive versions that it skipped on one connection."""
    reads = get_answered_reads(history, "topk")
    indexes = {version: index for index, version in enumerate(sorted({answer["version"] for _, answer in reads}))}
    previous_indexes: dict[tuple[str, float], int] = {}
    skipped_counts: dict[str, int] = {}
    for read, answer in reads:
        if read.resource == "slow-stream":
            connection, index = (read.reader, read.start_time), indexes[answer["version"]]
            skipped_count = index - previous_indexes.get(connection, index) - 1
            skipped_counts[read.reader] = max(skipped_count, skipped_counts.get(read.reader, 0))
            previous_indexes[connection] = index
    return skipped_counts


def check_timing(history: History, logs: Logs) -> Findings:
    yield from check_stream_delays(history)
    for read, delay in measure_healthy_delays(history, logs):
        if delay > FRESHNESS_SECONDS or read.status != 200:
            state = f"{read.answer['status']} {read.answer.get('blocked_reason', '')}" if read.answer else read.status
            rule: Rule = "freshness" if read.answer else "availability"
            yield Finding("timing", rule, f"{read.reader}: {state}, {delay:.2f} s {describe_time(history, read.start_time)}")
    for time, delay in measure_failovers(history):
        if delay > FAILOVER_SECONDS:
            yield Finding("timing", "failover", f"{delay:.2f} s {describe_time(history, time)}")


def check_idle_reads(history: History) -> Findings:
    """No site is stale in the last interval, which is healthy and at rest if the run has a `final_answer`.

    Slow streams are exempt, since they may deliver versions from before the interval. Changes list no sites.
    """
    interval = history.intervals[-1]
    for read in history.reads:
        time = read.end_time if read.resource in STREAM_SOURCES else read.start_time
        if read.answer and read.resource not in ("slow-stream", "changes") and interval.start_time <= time <= interval.end_time:
            if stale_sites := [site["id"] for site in read.answer["sites"] if site["stale"] and site["state"] != "retired"]:
                evidence = f"{read.reader} version {read.answer['version']}: {stale_sites}"
                yield Finding("timing", "idle-stale", f"{evidence} {describe_time(history, time)}")


def check_totals(history: History, logs: Logs) -> Findings:
    if history.stable_message_count > MAX_MESSAGE_SHARE * history.stable_event_count:
        evidence = f"{history.stable_message_count} messages for {history.stable_event_count} events"
        yield Finding("safety", "message-share", evidence)
    for site_id, rate in history.idle_message_rates.items():
        if rate > MAX_IDLE_MESSAGES_PER_SECOND:
            yield Finding("safety", "message-rate", f"{site_id} sent {rate:.2f} messages per second while no site had events")
    if not history.final_answer:
        yield Finding("liveness", "final-answer", "the run ended without an answer at rest")
        return
    for site in history.final_answer["sites"]:
        expected = logs[site["id"], site["generation"]].acknowledged_watermarks[-1]
        if site["watermark"] != expected:
            yield Finding("safety", "final-watermark", f"{site}, expected watermark {expected}")
        if site["stale"] and site["state"] != "retired":
            yield Finding("timing", "idle-stale", str(site))
    yield from check_idle_reads(history)


def check_default_ranking(history: History, logs: Logs) -> list[Finding]:
    findings = [*history.fault_findings, *check_acknowledgements(history, logs)]
    for series in ("topk", "reachable", "current"):
        reads = get_answered_reads(history, series)
        findings += check_version_order(history, reads)
        findings += check_answers(history, logs, reads)
        findings += check_stale_flags(history, logs, reads)
    findings += [
        Finding("safety", "read-status", f"{r.reader}: {r.status}") for r in history.reads if r.status not in (0, 200, 503)
    ]
    findings += check_rates(history)
    findings += check_isolated_replicas(history)
    for resource in {"topk", "stream", "slow-stream", "reachable", "current", "current-stream", "changes"} - {
        read.resource for read in history.reads if read.answer
    }:
        findings.append(Finding("liveness", "no-reads", f"resource {resource} returned no answer"))
    return [*findings, *check_timing(history, logs), *check_totals(history, logs)]
