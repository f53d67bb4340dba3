"""Checks the answers of queries, and of each site's own rankings, against a recount of the acknowledged records."""

from collections import Counter

from history import Finding, History, Json, Query
from ranking_rules import check_content
from rankings import WindowCounter, parse_time_ms, project_record
from rules import Findings, Logs, add_label, describe_time
from site_logs import get_watermark, rank_counts

QUERY_TIMEOUT_SECONDS = 45.0


def count_site_records(logs: Logs, spec: Json, site: Json) -> Counter[bytes]:
    """Counts the records of the interval at the positions up to the site's watermark, without its gaps."""
    from_ms, to_ms = parse_time_ms(spec["from"]), parse_time_ms(spec["to"])
    counts = Counter[bytes]()
    for batch in logs[site["id"], site["generation"]].batches:
        assert batch.reply is not None
        if batch.reply["time_ms"] < from_ms or batch.reply["first"] > site["watermark"]:
            continue
        for position, record in enumerate(batch.records or [{"key": key.decode()} for key in batch.keys], batch.reply["first"]):
            time_ms = min(record.get("time", batch.reply["time_ms"]), batch.reply["time_ms"])
            is_covered = position <= site["watermark"] and not any(g["first"] <= position <= g["last"] for g in site["gaps"])
            if from_ms <= time_ms < to_ms and is_covered and (projection := project_record(spec, record)):
                counts[projection[0]] += projection[1]
    return counts


def check_query_content(logs: Logs, query: Query, answer: Json) -> Findings:
    counts = sum((count_site_records(logs, query.spec, site) for site in answer["sites"]), Counter[bytes]())
    actual = [(row["rank"], row["key"], row["count_min"], row["count_max"]) for row in answer["ranking"]]
    keys = rank_counts(counts, query.spec["k"])[: len(actual) if answer["status"] == "blocked" else None]
    expected = [(rank, key.decode(), counts[key], counts[key]) for rank, key in enumerate(keys, 1)]
    total = answer.get("total", counts.total() if answer["status"] == "blocked" else None)
    if actual != expected or total != counts.total():
        evidence = f"{total} {actual!r:.200}, expected {counts.total()} {expected!r:.200} at {answer['sites']}"
        yield Finding("safety", "query-ranking", evidence)


def check_query_coverage(history: History, logs: Logs, query: Query, answer: Json) -> Findings:
    """An answer has every record from before its start, or names the site or the positions that it lacks."""
    for site in answer["sites"]:
        acknowledged = logs[site["id"], site["generation"]].get_acknowledged_watermark(query.submission.start_time)
        if site["watermark"] < acknowledged:
            yield Finding("safety", "query-watermark", f"{site} had acknowledged {acknowledged}")
    for site_id in set(history.sites) - {site["id"] for site in answer["sites"]} - set(answer["excluded_sites"]):
        last_batch = logs[site_id, 1].batches[-1]
        assert last_batch.reply is not None
        if last_batch.reply["time_ms"] >= parse_time_ms(query.spec["from"]):
            yield Finding("safety", "query-status", f"{site_id} is not named, with watermark {get_watermark(last_batch)}")
    is_incomplete = bool(answer["excluded_sites"]) or any(site["gaps"] for site in answer["sites"])
    if answer["status"] not in ("blocked", "degraded" if is_incomplete else "live"):
        yield Finding("safety", "query-status", f"{answer['status']} with {answer['sites']}, excluded {answer['excluded_sites']}")


def check_query(history: History, logs: Logs, query: Query) -> Findings:
    for poll_time, status, body in query.polls:
        if status not in (0, 200, 503):
            yield Finding("safety", "query-final", f"status {status} for an accepted query")
        if body and not body["complete"] and poll_time > query.submission.end_time + QUERY_TIMEOUT_SECONDS:
            yield Finding("liveness", "query-timeout", f"progress {body['progress']} after {QUERY_TIMEOUT_SECONDS} s")
            break
    if answers := query.list_answers():
        yield from check_query_content(logs, query, answers[0])
        yield from check_query_coverage(history, logs, query, answers[0])
        if any(answer != answers[0] for answer in answers):
            yield Finding("safety", "query-final", "the complete answer has changed")


def check_queries(history: History, logs: Logs) -> Findings:
    for query in history.queries:
        label = f"{query.spec} {describe_time(history, query.submission.start_time)}"
        yield from add_label(label, check_query(history, logs, query))


def check_site_rankings(history: History, logs: Logs) -> Findings:
    """A site's own answer has exact counts of its events, and of those of the merged sites that it names."""
    definitions = {lifetime.name: lifetime.definition | {"exact_counts": True} for lifetime in history.rankings}
    counters = {key: WindowCounter(definitions[key[1]], logs) for key in {(r.reader, r.ranking) for r in history.site_reads}}
    for read in history.site_reads:
        if read.answer:
            findings = list(check_content(counters[read.reader, read.ranking], read, read.answer))
            if [site["id"] for site in read.answer["sites"] if site.get("merged_into") != read.reader] != [read.reader]:
                findings.append(Finding("safety", "site-list", f"{read.answer['sites']}"))
            yield from add_label(f"{read.ranking} at {read.reader} {describe_time(history, read.end_time)}", findings)
