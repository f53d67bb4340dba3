"""Checks which events a ranking must count or flag, and which it may count, while the sites retain their records."""

import bisect
import operator

from history import Finding, History, Json, RankingLifetime
from rankings import WindowCounter, parse_seconds, parse_time_ms
from rules import Findings, get_counted_sites
from site_logs import get_watermark

RETENTION_DELAY_MS = 5000  # From `records retain` until the earliest `counted_from`.
MAX_EXCESS_MS = 5000  # "A few seconds of earlier events can be counted too."


def check_start_time(definition: Json, answer: Json, retention_ms: float) -> Findings:
    """By default a backfill covers a whole window, and nothing of a ranking over all time. It need not precede `retention_ms`."""
    window = definition.get("window", "all")
    extent = definition.get("backfill", "none" if window == "all" else window)
    created_ms, extent_seconds = parse_time_ms(answer["created_at"]), parse_seconds(extent)
    requested_ms = created_ms - 1000 * extent_seconds if extent_seconds else 0  # Every calendar period precedes the retention.
    latest_ms = created_ms if extent == "none" else max(requested_ms, retention_ms + RETENTION_DELAY_MS)
    if parse_time_ms(answer.get("counted_from", answer["created_at"])) > latest_ms:
        yield Finding("safety", "backfill-start", f"counted_from={answer.get('counted_from')} with backfill={extent}")


def check_backfill(history: History, counter: WindowCounter, lifetime: RankingLifetime, answer: Json) -> Findings:
    if history.retention_time is None:
        return
    yield from check_start_time(lifetime.definition, answer, 1000 * (history.retention_time + history.wall_clock_offset))
    start_ms = parse_time_ms(answer.get("counted_from", answer["created_at"]))
    # Without a backfill, only the events that follow the PUT's response are promised.
    confirmed_ms = 1000 * (lifetime.creation.end_time + history.wall_clock_offset)
    promised_ms = start_ms if "counted_from" in answer else confirmed_ms
    end_ms = parse_time_ms(answer.get("period_end")) or float("inf")
    for site in get_counted_sites(answer):
        log_id = (site["id"], site["generation"])
        window_start_ms = parse_time_ms(answer.get("period_start", site.get("window_start")))
        events, _ = counter.get_events(log_id)
        unflagged_count = bisect.bisect_left(events, site.get("gap_first", site["first"]), key=operator.itemgetter(0))
        if site["state"] == "retired" and not site["watermark"] and "gap_first" not in site:
            unflagged_count = len(events)  # No later answer will count them.
        min_time_ms = max(promised_ms, window_start_ms)
        if omitted := next((event for event in events[:unflagged_count] if min_time_ms <= event[1] < end_ms), None):
            yield Finding("safety", "backfill-gap", f"{site} neither counts nor flags {omitted!r:.200}")
        batches = (batch for batch in counter.logs[log_id].batches if site["first"] <= get_watermark(batch) <= site["watermark"])
        first_reply = next((batch.reply for batch in batches), None)
        if first_reply and max(first_reply["time_ms"], window_start_ms) < start_ms - MAX_EXCESS_MS:
            yield Finding("safety", "backfill-start", f"{site} counts {start_ms - first_reply['time_ms']} ms of earlier events")
