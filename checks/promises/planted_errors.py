"""Plants one error at a time in a recorded history, and requires the matching rule to report it."""

import copy
import dataclasses
from collections import Counter
from collections.abc import Callable, Iterable

from history import Finding, History, Json, Read, Resource, WanSample
from ranking_rules import check_rankings
from rules import Logs, check_default_ranking, get_answered_reads
from site_logs import build_logs

PREFIX_SECONDS = 6.0  # Of the second healthy interval, which is before the first fault.


def get_last_poll(history: History) -> Read:
    return [read for read in history.reads if read.resource == "topk" and read.answer][-1]


def edit_last_answer(history: History) -> Json:
    """Gives the last poll its own copy of its answer, as a new version, and returns that copy."""
    read = get_last_poll(history)
    assert read.answer is not None
    read.answer = copy.deepcopy(read.answer) | {"version": read.answer["version"] + 10**6}
    return read.answer


def get_first_answer(history: History) -> Json:
    return next(answer for _, answer in get_answered_reads(history, "topk") if answer["ranking"])


def swap_last_ranks(history: History) -> None:
    first, second = edit_last_answer(history)["ranking"][-2:]
    for name in ("key", "count_min", "count_max"):
        first[name], second[name] = second[name], first[name]


def raise_count_minimum(history: History) -> None:
    row = edit_last_answer(history)["ranking"][0]
    row["count_min"] = row["count_max"] = row["count_max"] + 1


def shift_watermark(history: History) -> None:
    site = edit_last_answer(history)["sites"][0]
    boundaries = build_logs(history)[site["id"], 1].batch_counts_by_watermark
    while site["watermark"] in boundaries:
        site["watermark"] += 1


def drop_site(history: History) -> None:
    edit_last_answer(history)["sites"].pop()


def raise_generation(history: History) -> None:
    edit_last_answer(history)["sites"][0]["generation"] += 1


def serve_old_version(history: History) -> None:
    get_last_poll(history).answer = get_first_answer(history)


def change_version_content(history: History) -> None:
    read = get_last_poll(history)
    history.reads.append(dataclasses.replace(read, answer=(read.answer or {}) | {"as_of": "1970-01-01T00:00:00Z"}))


def republish_old_content(history: History) -> None:
    answer = edit_last_answer(history)
    answer.update(get_first_answer(history), version=answer["version"])


def repeat_stream_event(history: History) -> None:
    history.reads.append([read for read in history.reads if read.resource == "stream"][-1])


def hide_stale_site(history: History) -> None:
    answer = edit_last_answer(history)
    answer["status"], answer["sites"][0]["stale"] = "live", True


def count_batch_twice(history: History) -> None:
    batch = history.batches[0]
    batch.reply = (batch.reply or {}) | {"watermark": (batch.reply or {})["watermark"] + len(batch.keys)}


def save_resent_batch(history: History) -> None:
    batch = history.batches[0]
    batch.resend_replies = [(batch.reply or {}) | {"duplicate": False}]


def lose_last_event(history: History) -> None:
    history.final_answer = get_first_answer(history)


def exceed_message_share(history: History) -> None:
    history.stable_message_count, history.stable_event_count = 101, 10_000


def return_server_error(history: History) -> None:
    read = get_last_poll(history)
    read.status, read.answer = 500, None


def delay_streams(history: History) -> None:
    for read in history.reads:
        if read.resource == "stream":
            read.answer = get_first_answer(history)


def exceed_link_rate(history: History) -> None:
    history.wan_samples = {"s1": [WanSample(0.0, 0.0, 0, 0), WanSample(4.0, 4.0, 0, 5 * 125 * history.link_kbit)]}


def exceed_leader_rate(history: History) -> None:
    history.wan_samples = {site: [WanSample(0.0, 0.0, 0, 0), WanSample(4.0, 4.0, 25 * 10**6, 0)] for site in history.sites}


PLANTED_ERRORS: list[tuple[Callable[[History], None], str]] = [
    (swap_last_ranks, "ranking"),
    (raise_count_minimum, "count-bounds"),
    (shift_watermark, "batch-boundary"),
    (drop_site, "site-list"),
    (raise_generation, "generation"),
    (serve_old_version, "version-order"),
    (change_version_content, "version-content"),
    (republish_old_content, "watermark-order"),
    (republish_old_content, "stale-flag"),
    (republish_old_content, "freshness"),
    (repeat_stream_event, "stream-order"),
    (hide_stale_site, "status"),
    (count_batch_twice, "positions"),
    (save_resent_batch, "resend"),
    (lose_last_event, "final-watermark"),
    (exceed_message_share, "message-share"),
    (return_server_error, "read-status"),
    (delay_streams, "stream-delay"),
    (exceed_link_rate, "link-rate"),
    (exceed_leader_rate, "leader-rate"),
]


def edit_ranking_answer(history: History, name: str, resource: Resource) -> Json:
    """Like `edit_last_answer`, for a resource of a named ranking."""
    read = [r for r in history.ranking_reads if r.answer and (r.ranking, r.resource) == (name, resource)][-1]
    read.answer = copy.deepcopy(read.answer or {})
    read.answer["version"] = read.answer.get("version", 0) + 10**6
    return read.answer


def shift_window_start(history: History) -> None:
    edit_ranking_answer(history, "recent", "topk")["sites"][0]["window_start"] = "2020-01-01T00:00:00Z"


def delay_adoption(history: History) -> None:
    edit_ranking_answer(history, "bytes", "topk")["sites"][0]["first"] += 10**6


def drop_first_of_prefix(history: History) -> None:
    answer = edit_ranking_answer(history, "bytes", "prefix")
    answer["ranking"] = [row | {"rank": row["rank"] - 1} for row in answer["ranking"][1:]]
    answer["k"] -= 1


def raise_key_count(history: History) -> None:
    answer = edit_ranking_answer(history, "default", "count")
    answer["count_min"] = answer["count_max"] = answer["count_max"] + 1


def lose_definition(history: History) -> None:
    read = [read for read in history.ranking_reads if (read.ranking, read.resource) == ("recent", "topk")][-1]
    read.status, read.answer = 404, None


PLANTED_RANKING_ERRORS: list[tuple[Callable[[History], None], str]] = [
    (shift_window_start, "window-length"),
    (shift_window_start, "watermark-order"),
    (shift_window_start, "count-bounds"),
    (delay_adoption, "first"),
    (drop_first_of_prefix, "ranking"),
    (raise_key_count, "key-count"),
    (lose_definition, "definition"),
]


def copy_prefix(history: History) -> History:
    """Keeps the reads of the start of the run. Answers and replies are shared, so a planter must replace them."""
    end_time = history.intervals[1].start_time + PREFIX_SECONDS
    reads = [copy.copy(read) for read in history.reads if read.end_time < end_time]
    ranking_reads = [copy.copy(read) for read in history.ranking_reads if read.end_time < end_time]
    batches = [copy.copy(history.batches[0]), *(batch for batch in history.batches[1:] if batch.send_time < end_time)]
    intervals = history.intervals[:1]
    intervals += [dataclasses.replace(history.intervals[1], end_time=end_time)]
    return dataclasses.replace(
        history,
        reads=reads,
        ranking_reads=ranking_reads,
        batches=batches,
        intervals=intervals,
        leader_failure_times=[],
        wan_samples={},
        final_answer=None,
    )


def find_missed_errors(history: History) -> list[str]:
    """Returns the planted errors that add no finding of their rule."""
    missed = find_missed(history, PLANTED_ERRORS, check_default_ranking)
    return missed + find_missed(history, PLANTED_RANKING_ERRORS, check_rankings) if history.rankings else missed


def find_missed(
    history: History,
    errors: list[tuple[Callable[[History], None], str]],
    check: Callable[[History, Logs], Iterable[Finding]],
) -> list[str]:
    def count_findings(checked: History) -> Counter[str]:
        return Counter(finding.rule for finding in check(checked, build_logs(checked)))

    baseline = count_findings(copy_prefix(history))
    missed: list[str] = []
    for plant_error, rule in errors:
        altered = copy_prefix(history)
        plant_error(altered)
        if count_findings(altered)[rule] <= baseline[rule]:
            missed.append(f"{plant_error.__name__} ({rule})")
    return missed
