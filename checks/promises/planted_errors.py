"""Errors to plant in the recorded acknowledgements and answers of the default ranking, with the rule that must report each."""

import copy
import dataclasses
from collections.abc import Callable

from history import History, Interval, Json, Read, Rule, WanSample
from rules import get_answered_reads
from site_logs import build_logs

PlantedError = tuple[Callable[[History], None], Rule]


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
    answer["sites"] = [site | {"stale": False} for site in answer["sites"]]  # After a slow start, all were stale.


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


def exceed_message_rate(history: History) -> None:
    history.idle_message_rates = {"s1": 2.0}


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


def refuse_batch(history: History) -> None:
    history.batches[0].refusal = "409"


def add_unacknowledged_batch(history: History) -> None:
    history.batches.append(dataclasses.replace(history.batches[0], reply=None))


def reject_valid_record(history: History) -> None:
    history.batches[0].reply = (history.batches[0].reply or {}) | {"rejected": 1}


def skip_rank(history: History) -> None:
    edit_last_answer(history)["ranking"][-1]["rank"] += 1


def raise_total(history: History) -> None:
    edit_last_answer(history)["total"] += 1


def exclude_site(history: History) -> None:
    edit_last_answer(history)["excluded_sites"] = history.sites[:1]


def answer_while_isolated(history: History) -> None:
    history.replica_isolations = [Interval(get_last_poll(history).reader.split("/")[0], 0.0, float("inf"))]


def elect_no_leader(history: History) -> None:
    history.leader_failure_times = [history.intervals[-1].end_time]


def drop_streams(history: History) -> None:
    history.reads = [read for read in history.reads if read.resource != "stream"]


def drop_final_answer(history: History) -> None:
    history.final_answer = None


def flag_idle_site(history: History) -> None:
    hide_stale_site(history)
    history.reads.append(get_last_poll(history))


PLANTED_ERRORS: list[PlantedError] = [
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
    (exceed_message_rate, "message-rate"),
    (exceed_link_rate, "link-rate"),
    (exceed_leader_rate, "leader-rate"),
    (refuse_batch, "refusal"),
    (add_unacknowledged_batch, "unacknowledged"),
    (reject_valid_record, "reply"),
    (skip_rank, "ranks"),
    (raise_total, "total"),
    (exclude_site, "scope"),
    (answer_while_isolated, "isolated-read"),
    (return_server_error, "availability"),
    (elect_no_leader, "failover"),
    (drop_streams, "no-reads"),
    (drop_final_answer, "final-answer"),
    (flag_idle_site, "idle-stale"),
]


def exclude_healthy_sites(history: History) -> None:
    view = edit_last_answer(history) | {"scope": "reachable", "excluded_sites": history.sites}
    history.reads.append(dataclasses.replace(get_last_poll(history), resource="current", answer=view))


def exclude_returned_site_during_outage(history: History) -> None:
    """The first site has reported since its outage, so the view must have it while the second one is down."""
    exclude_healthy_sites(history)
    read = history.reads[-1]
    read.answer = (read.answer or {}) | {"excluded_sites": history.sites[:1]}
    history.intervals = [Interval("kill site", 0.0, read.end_time)]
    history.site_outages = [Interval(history.sites[0], 0.0, 0.0), Interval(history.sites[1], read.start_time, read.end_time)]


def omit_exited_key(history: History) -> None:
    read, view = get_answered_reads(history, "current")[-1]
    keys = {row["key"] for row in view["ranking"]} | {"/exited"}
    history.reads.append(dataclasses.replace(read, resource="changes", answer=view | {"keys": keys}))


def add_lagging_sender(history: History) -> None:
    edit_last_answer(history)["sites"][0].update(stale=False, lagging_senders=1)


PLANTED_VIEW_ERRORS: list[PlantedError] = [
    (exclude_healthy_sites, "view-freshness"),
    (exclude_returned_site_during_outage, "view-freshness"),
    (omit_exited_key, "changes"),
    (add_lagging_sender, "lagging-senders"),
]


def use_stepped_clock(history: History) -> None:
    history.has_wrong_clock_at_start = False
    history.batches[0].reply = (history.batches[0].reply or {}) | {"time_ms": 0}


PLANTED_CLOCK_ERRORS: list[PlantedError] = [(use_stepped_clock, "event-time")]
