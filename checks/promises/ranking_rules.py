"""Checks the answers of named rankings, their prefixes and stored history, and the counts of single keys."""

import itertools
from collections import defaultdict
from functools import partial

from backfill_rules import check_backfill
from history import Finding, History, Json, RankingLifetime, Read
from label_rules import check_site_list, get_join_interval, is_batch_selected, is_member_during
from rankings import Selection, WindowCounter, parse_seconds, parse_time_ms
from rules import (
    FRESHNESS_SECONDS,
    Findings,
    Logs,
    add_label,
    check_scope,
    check_stale_flags,
    check_total,
    check_version_order,
    describe_time,
    get_counted_sites,
    get_scope,
    is_in_healthy_interval,
)
from site_logs import LogId, get_watermark

CLOCK_ERROR_SECONDS = 0.1  # The leader derives its wall clock from the monotonic one, and rounds it.


def find_lifetimes(history: History, read: Read) -> list[RankingLifetime]:
    """Returns the definitions that the read's ranking may have had during the read."""
    return [
        lifetime
        for lifetime in history.rankings
        if lifetime.name == read.ranking
        and lifetime.creation.start_time <= read.end_time
        and read.start_time <= lifetime.deletion.end_time
    ]


def get_selections(answer: Json) -> dict[LogId, Selection]:
    return {
        (site["id"], site["generation"]): (site["first"], site["watermark"], parse_time_ms(site.get("window_start")))
        for site in get_counted_sites(answer)
    }


def list_awaited_sites(history: History, logs: Logs, lifetime: RankingLifetime, read: Read, answer: Json) -> list[Json]:
    """Returns the sites whose every event the answer must come to cover.

    That excludes a site that is just joining, and a retired site whose omitted events have all left the window.
    """
    start_ms = max((parse_time_ms(site.get("window_start")) for site in answer["sites"]), default=0)

    def has_expired(site: Json) -> bool:
        last_reply = logs[site["id"], site["generation"]].batches[-1].reply or {}
        return bool(last_reply["time_ms"] < start_ms)

    members = (site for site in answer["sites"] if is_member_during(history, lifetime, site["id"], read))
    return [site for site in members if site["state"] != "retired" or not has_expired(site)]


def check_content(counter: WindowCounter, read: Read, answer: Json) -> Findings:
    counter.set_selections(get_selections(answer))
    actual = [row["key"].encode() for row in answer["ranking"]]
    length = len(actual) if get_scope(read, answer) == "prefix" else counter.definition["k"]
    yield from check_total(read, answer, sum(counter.counts.values()))
    if answer["k"] != length or [row["rank"] for row in answer["ranking"]] != list(range(1, len(actual) + 1)):
        yield Finding("safety", "ranks", f"k={answer['k']} with {len(actual)} keys")
    if actual != (expected := counter.compute_ranking(length)):
        pair = next(pair for pair in itertools.zip_longest(actual, expected) if pair[0] != pair[1])
        yield Finding("safety", "ranking", f"(actual, expected) = {pair!r:.200} at {answer['sites']}")
    for key, row in zip(actual, answer["ranking"]):
        is_inexact = counter.definition.get("exact_counts") and row["count_min"] != row["count_max"]
        if is_inexact or not row["count_min"] <= counter.counts[key] <= row["count_max"]:
            yield Finding("safety", "count-bounds", f"true count {counter.counts[key]}, {row!r:.200}")


def check_creation_time(history: History, lifetime: RankingLifetime, answer: Json) -> Findings:
    created_time = parse_time_ms(answer.get("created_at")) / 1000 - history.wall_clock_offset
    if not lifetime.creation.start_time - CLOCK_ERROR_SECONDS <= created_time <= lifetime.creation.end_time + CLOCK_ERROR_SECONDS:
        yield Finding(
            "safety",
            "created-at",
            f"{answer.get('created_at')} is {created_time - lifetime.creation.start_time:.3f} s after the PUT",
        )


def check_first_positions(history: History, logs: Logs, lifetime: RankingLifetime, read: Read, answer: Json) -> Findings:
    """Unless it is filled, a ranking counts nothing from before its PUT, or before a site joined.

    After an undisturbed PUT, it counts every batch that is sent.
    """
    is_filled = history.retention_time is not None and ("counted_from" in answer or not lifetime.is_adoption_promised)
    for site in get_counted_sites(answer):
        log = logs[site["id"], site["generation"]]
        join = get_join_interval(history, lifetime, site["id"])
        if not is_filled and site["watermark"] and site["first"] <= log.get_acknowledged_watermark(join.start_time):
            yield Finding("safety", "first", f"{site} counts events from before the creation")
        later = next((batch for batch in log.batches if batch.send_time > join.end_time), None)
        if lifetime.is_adoption_promised and later and site["first"] > get_watermark(later) - len(later.keys) + 1:
            yield Finding("safety", "first", f"{site} omits the batch that ends at {get_watermark(later)}")


def check_window_length(history: History, definition: Json, read: Read, answer: Json) -> Findings:
    window = parse_seconds(definition.get("window", "all"))
    for site in get_counted_sites(answer):
        start_time = parse_time_ms(site.get("window_start")) / 1000 - history.wall_clock_offset
        if window and not site["stale"] and not site.get("clock_offset_ms"):
            maximum = window + (parse_seconds(definition["step"]) or 0) + FRESHNESS_SECONDS
            if read.end_time - start_time < window or read.start_time - start_time > maximum:
                yield Finding("safety", "window-length", f"{site} covers {read.start_time - start_time:.3f} s")


def check_series(history: History, logs: Logs, reads: list[tuple[Read, Json]]) -> Findings:
    """Checks the answers of one resource of one name, over all definitions that the name has had."""
    counters = {
        id(lifetime): WindowCounter(lifetime.definition, logs, partial(is_batch_selected, history, lifetime))
        for lifetime in history.rankings
    }
    first_reads = {id(answer): (read, answer) for read, answer in reversed(reads)}
    previous: dict[tuple[LogId, int], Selection] = {}
    for read, answer in sorted(first_reads.values(), key=lambda pair: pair[1]["version"]):
        outcomes = [
            [
                *check_content(counters[id(lifetime)], read, answer),
                *check_first_positions(history, logs, lifetime, read, answer),
                *check_backfill(history, counters[id(lifetime)], lifetime, answer),
                *check_creation_time(history, lifetime, answer),
                *check_site_list(history, lifetime, read, answer),
            ]
            for lifetime in find_lifetimes(history, read)
        ]
        findings = [*min(outcomes, key=len, default=[]), *check_scope(read, answer)]
        if answer["status"] == "live" and any(s["stale"] and s["state"] != "retired" for s in get_counted_sites(answer)):
            findings.append(Finding("safety", "status", f"live with {answer['sites']}"))
        for log_id, selection in get_selections(answer).items():
            # Only a backfill changes `first` within one definition, and it only lowers it.
            range_id = (log_id, selection[0] if history.retention_time is None else parse_time_ms(answer["created_at"]))
            before = previous.get(range_id, selection)
            has_first_risen = before[0] <= before[1] and selection[0] > before[0]
            if selection[1] and (has_first_risen or selection[1] < before[1] or selection[2] < before[2]):
                findings.append(Finding("safety", "watermark-order", f"{log_id}: {selection} after {before}"))
            if selection[1] not in logs[log_id].batch_counts_by_watermark:
                findings.append(Finding("safety", "batch-boundary", f"{log_id}: {selection}"))
            if selection[1]:
                previous[range_id] = selection
        label = f"{read.reader} version {answer['version']} {describe_time(history, read.end_time)}"
        yield from add_label(label, findings)


def check_read(history: History, logs: Logs, read: Read) -> Findings:
    lifetimes = find_lifetimes(history, read)
    is_defined = read.resource == "count" or any(
        lifetime.creation.end_time <= read.start_time and read.end_time <= lifetime.deletion.start_time for lifetime in lifetimes
    )
    label = f"{read.reader} {describe_time(history, read.start_time)}"
    if read.status not in (0, 200, 404, 429, 503):
        yield Finding("safety", "read-status", f"{label}: {read.status}")
    if read.resource in ("history", "period"):
        return
    if read.status == 404 and is_defined or read.answer and not lifetimes and not is_defined:
        yield Finding("safety", "definition", f"{label}: status {read.status}")
    is_promised = is_defined and all(lifetime.is_freshness_promised for lifetime in lifetimes)
    if is_promised and is_in_healthy_interval(history, read) and read.resource != "stream":
        sites = (read.answer or {}).get("sites", [])
        if read.answer and lifetimes:
            sites = list_awaited_sites(history, logs, lifetimes[0], read, read.answer)
        ages = [logs[s["id"], s.get("generation", 1)].get_omission_age(s["watermark"], read.start_time) for s in sites]
        if read.status not in (200, 429) or max(ages, default=0.0) > FRESHNESS_SECONDS:
            yield Finding("timing", "freshness", f"{label}: status {read.status}, {max(ages, default=0.0):.2f} s")
    if read.answer and read.resource != "count" and len(lifetimes) == 1:
        yield from add_label(label, check_window_length(history, lifetimes[0].definition, read, read.answer))


def check_counts(history: History, logs: Logs, reads: list[tuple[Read, Json]]) -> Findings:
    """Checks /count of the default ranking. A merge moves counts between sites, so then only the total is compared."""
    counters = {site: WindowCounter({}, logs) for site in history.sites}
    for read, answer in reads:
        label = f"{read.reader} {describe_time(history, read.start_time)}: {answer!r:.600}"
        true_counts = []
        for site in answer["sites"]:
            counters[site["id"]].set_selections({(site["id"], site.get("generation", 1)): (1, site["watermark"], 0)})
            true_counts.append(counters[site["id"]].counts[answer["key"].encode()])
            is_merged = site["id"] in history.merged_sites
            if not is_merged and not site["count_min"] <= true_counts[-1] <= site["count_max"]:
                yield Finding("safety", "key-count", f"{site['id']} has {true_counts[-1]}; {label}")
            if not is_merged and site.get("total") != site["watermark"]:
                yield Finding("safety", "total", f"{site['id']}; {label}")
            if not is_merged and site["count_min"] != site["count_max"] and is_in_healthy_interval(history, read):
                yield Finding("timing", "inexact-count", label)
        if {site["id"] for site in answer["sites"]} != set(history.sites):
            yield Finding("safety", "site-list", label)
        if answer.get("total") != sum(site["watermark"] for site in answer["sites"]):
            yield Finding("safety", "total", label)
        if not answer["count_min"] <= sum(true_counts) <= answer["count_max"]:
            yield Finding("safety", "key-count", f"the total is {sum(true_counts)}; {label}")


def add_generations(history: History, read: Read) -> bool:
    """Gives the sites of a count, which states no generation, that of their last reset. Returns False during a reset."""
    for (site_id, generation), reset_time in sorted(history.reset_times.items()):
        end_times = [interval.end_time for interval in history.intervals if interval.start_time <= reset_time <= interval.end_time]
        if reset_time <= read.end_time and read.start_time <= min(end_times, default=reset_time):
            return False
        for site in (read.answer or {}).get("sites", []):
            if site["id"] == site_id and reset_time < read.start_time:
                site["generation"] = generation
    return True


def check_rankings(history: History, logs: Logs) -> Findings:
    series: dict[tuple[str, str], list[tuple[Read, Json]]] = defaultdict(list)
    for read in sorted(history.ranking_reads, key=lambda read: read.end_time):
        if read.resource == "count" and not add_generations(history, read):
            continue
        yield from check_read(history, logs, read)
        if read.answer and read.resource != "period":
            series[read.ranking, read.series].append((read, read.answer))
    for (_, resource), reads in series.items():
        if resource == "count":
            yield from check_counts(history, logs, reads)
            continue
        yield from check_series(history, logs, reads)
        if resource != "history":
            yield from check_version_order(history, reads)
            yield from check_stale_flags(history, logs, reads)
    for lifetime in history.rankings:
        if lifetime.deletion.start_time == float("inf") and history.final_answer:
            for resource in {"topk", "reachable", "prefix", "current"} - {
                resource for name, resource in series if name == lifetime.name
            }:
                yield Finding("liveness", "no-reads", f"{lifetime.name}/{resource} returned no answer")
            for read, answer in [
                pair for resource in ("topk", "current") for pair in series.get((lifetime.name, resource), [])[-1:]
            ]:
                for site in list_awaited_sites(history, logs, lifetime, read, answer):
                    if site["watermark"] != logs[site["id"], site["generation"]].acknowledged_watermarks[-1]:
                        yield Finding("safety", "final-watermark", f"{lifetime.name}: {site}")
