"""Checks the times that sites give to events against the checker's clock, which is never stepped."""

from collections import defaultdict

from history import Batch, Finding, History
from rankings import parse_time_ms
from rules import Findings, Logs, describe_time, get_counted_sites

TOLERANCE_SECONDS = 2.0  # Clocks that differ by less than this agree.


def get_given_time(history: History, batch: Batch) -> float:
    assert batch.reply is not None
    return float(batch.reply["time_ms"]) / 1000 - history.wall_clock_offset


def is_mistimed(history: History, batch: Batch) -> bool:
    return not batch.send_time - TOLERANCE_SECONDS <= get_given_time(history, batch) <= batch.ack_time + TOLERANCE_SECONDS


def is_on_wrong_side(history: History, batch: Batch, start_time: float) -> bool:
    if get_given_time(history, batch) >= start_time:
        return batch.ack_time < start_time - TOLERANCE_SECONDS
    return batch.send_time > start_time + TOLERANCE_SECONDS


def check_event_times(history: History, logs: Logs) -> Findings:
    """No clock step changes an event's time. A site that started with a wrong clock is stale while that affects a window."""
    mistimed: dict[str, list[Batch]] = defaultdict(list)
    for batch in history.batches:
        if batch.reply and is_mistimed(history, batch):
            mistimed[batch.site].append(batch)
            if not history.has_wrong_clock_at_start:
                error = get_given_time(history, batch) - batch.ack_time
                yield Finding(
                    "safety", "event-time", f"{batch.site}: wrong by {error:.1f} s {describe_time(history, batch.ack_time)}"
                )
    for read in {id(read.answer): read for read in history.ranking_reads}.values():
        for site in get_counted_sites(read.answer) if read.answer and read.resource not in ("count", "period") else []:
            start_time = parse_time_ms(site.get("window_start")) / 1000 - history.wall_clock_offset
            for batch in mistimed[site["id"]] if "window_start" in site and not site["stale"] else []:
                assert batch.reply is not None
                if site["first"] <= batch.reply["first"] <= site["watermark"] and is_on_wrong_side(history, batch, start_time):
                    evidence = f"{read.reader}: {site} covers {batch.reply} {describe_time(history, read.end_time)}"
                    yield Finding("safety", "window-time", evidence)
                    break
