"""Checks the answers of closed periods against a recount of the events that were saved until the grace ended."""

from collections import Counter

from backfill_rules import check_backfill
from history import Finding, History, Json, RankingLifetime, Read
from ranking_rules import check_first_positions, find_lifetimes
from rankings import WindowCounter, parse_seconds, parse_time_ms
from rules import Findings, Logs, add_label, check_total, describe_time, get_counted_sites
from site_logs import SiteLog, get_watermark, rank_counts


def get_grace_end_time(history: History, lifetime: RankingLifetime, answer: Json) -> float:
    grace_seconds = parse_seconds(lifetime.definition["grace"]) or 0
    return parse_time_ms(answer["period_end"]) / 1000 + grace_seconds - history.wall_clock_offset


def bound_closing_time(history: History, lifetime: RankingLifetime, read: Read, site_id: str, log: SiteLog) -> tuple[float, float]:
    """A period closes when its grace ends, but after a site's outage only once a whole grace has passed without a backlog."""
    grace_seconds = parse_seconds(lifetime.definition["grace"]) or 0
    min_time = max_time = get_grace_end_time(history, lifetime, read.answer or {})
    for restart in history.restarts:
        if restart.name != site_id or restart.end_time > read.end_time:
            continue
        if restart.start_time < min_time:
            min_time = max(min_time, restart.end_time + grace_seconds)
        batches = [batch for batch in log.batches if batch.ack_time > restart.end_time]
        # The outage has ended by the first acknowledgement.
        backlog_time = min((batch.ack_time for batch in batches), default=read.end_time)
        for batch in batches:
            old_time_ms = 1000 * (batch.ack_time + history.wall_clock_offset - grace_seconds)
            if batch.send_time < backlog_time + grace_seconds and all(r.get("time", old_time_ms) <= old_time_ms for r in batch.records):
                backlog_time = max(backlog_time, batch.ack_time)
        max_time = max(max_time, backlog_time + grace_seconds)
    return min_time, max_time


def check_final_content(history: History, logs: Logs, lifetime: RankingLifetime, read: Read, answer: Json) -> Findings:
    """A batch that was acknowledged before its site closed the period counts, and one that was first sent after that does not."""
    start_ms, end_ms = parse_time_ms(answer["period_start"]), parse_time_ms(answer["period_end"])
    grace_end_time = get_grace_end_time(history, lifetime, answer)
    if read.end_time < grace_end_time or answer["awaited_sites"]:
        yield Finding(
            "safety",
            "period-final",
            f"final {grace_end_time - read.end_time:.2f} s before the grace ends, awaits {answer['awaited_sites']}",
        )
    retired = {r.name for r in history.unmerged_retirements if lifetime.creation.start_time <= r.start_time <= read.end_time}
    excluded = retired & set(answer.get("excluded_sites", []))
    if [site["id"] for site in get_counted_sites(answer)] != [site for site in history.sites if site not in excluded]:
        yield Finding("safety", "site-list", f"{answer['sites']}, excluded {answer.get('excluded_sites')}")
    counter, counts = WindowCounter(lifetime.definition, logs), Counter[bytes]()
    for site in get_counted_sites(answer):
        log = logs[site["id"], site["generation"]]
        min_closing_time, max_closing_time = bound_closing_time(history, lifetime, read, site["id"], log)
        min_watermark = log.get_acknowledged_watermark(min_closing_time)
        max_watermark = max((get_watermark(batch) for batch in log.batches if batch.send_time < max_closing_time), default=0)
        events, _ = counter.get_events((site["id"], site["generation"]))
        events = [event for event in events if event[0] >= site["first"] and start_ms <= event[1] < end_ms]
        # A site that was merged before the ranking's creation never adopted it, so it states no `first` of its own.
        is_unadopted = site["id"] in history.retired_sites and site["watermark"] == 0
        last_position = log.get_acknowledged_watermark(lifetime.creation.start_time) if is_unadopted else site["watermark"]
        omitted_count = sum(last_position < event[0] <= min_watermark for event in events)
        late_count = sum(max_watermark < event[0] <= site["watermark"] for event in events)
        if omitted_count or late_count:
            yield Finding("safety", "period-grace", f"{site} omits {omitted_count} events, and counts {late_count} late ones")
        for position, _, key, weight in events:
            counts[key] += weight * (position <= site["watermark"])
    expected = [(key.decode(), counts[key], counts[key]) for key in rank_counts(counts, lifetime.definition["k"])]
    actual = [(row["key"], row["count_min"], row["count_max"]) for row in answer["ranking"]]
    if actual != expected:
        yield Finding("safety", "period-ranking", f"{actual!r:.300}, expected {expected!r:.300}")
    yield from check_total(read, answer, counts.total())
    yield from check_first_positions(history, logs, lifetime, read, answer)
    yield from check_backfill(history, counter, lifetime, answer)


def check_periods(history: History, logs: Logs) -> Findings:
    """The first final answer of a period is recounted, and every other must equal it."""
    final_answers: dict[tuple[int, str], Json] = {}
    for read in sorted(history.ranking_reads, key=lambda read: read.end_time):
        if read.resource == "period" and read.answer:
            [lifetime] = find_lifetimes(history, read)
            label = f"{read.reader} {describe_time(history, read.end_time)}"
            period_id = (id(lifetime), read.answer["period_end"])
            if not read.answer["final"]:
                if not read.answer["awaited_sites"]:
                    yield Finding("liveness", "period-abandoned", f"{label}: neither final nor waiting for a site")
            elif period_id not in final_answers:
                final_answers[period_id] = read.answer
                yield from add_label(label, check_final_content(history, logs, lifetime, read, read.answer))
            elif read.answer != final_answers[period_id]:
                yield Finding("safety", "period-final", f"{label}: the final answer has changed")
