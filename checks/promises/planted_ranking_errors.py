"""Errors to plant in the recorded answers of named rankings."""

import copy
import dataclasses

from history import History, Json, Resource
from planted_errors import PlantedError


def edit_ranking_answer(history: History, name: str, resource: Resource, min_row_count: int = 0) -> Json:
    """Like `edit_last_answer`, for the last answer of a named ranking's `resource` with at least `min_row_count` rows."""
    reads = [read for read in history.ranking_reads if (read.ranking, read.resource) == (name, resource)]
    read = [read for read in reads if read.answer and len(read.answer.get("ranking", [])) >= min_row_count][-1]
    read.answer = copy.deepcopy(read.answer or {})
    read.answer["version"] = read.answer.get("version", 0) + 10**6
    return read.answer


def shift_window_start(history: History) -> None:
    """A stale site's window can have any length, and a site can be stale on a busy machine."""
    edit_ranking_answer(history, "recent", "topk")["sites"][0].update(window_start="2020-01-01T00:00:00Z", stale=False)


def delay_adoption(history: History) -> None:
    edit_ranking_answer(history, "bytes", "topk")["sites"][0]["first"] += 10**6


def drop_first_of_prefix(history: History) -> None:
    """A prefix of one key would become the empty prefix, which is correct."""
    answer = edit_ranking_answer(history, "bytes", "prefix", min_row_count=2)
    answer["ranking"] = [row | {"rank": row["rank"] - 1} for row in answer["ranking"][1:]]
    answer["k"] -= 1


def raise_key_count(history: History) -> None:
    answer = edit_ranking_answer(history, "default", "count")
    answer["count_min"] = answer["count_max"] = answer["count_max"] + 1


def lose_definition(history: History) -> None:
    read = [read for read in history.ranking_reads if (read.ranking, read.resource) == ("recent", "topk")][-1]
    read.status, read.answer = 404, None


def backdate_creation(history: History) -> None:
    edit_ranking_answer(history, "recent", "topk")["created_at"] = "2020-01-01T00:00:00Z"


def raise_window_total(history: History) -> None:
    edit_ranking_answer(history, "recent", "topk")["total"] += 1


def keep_expired_events(history: History) -> None:
    """The events are an hour older than the times that their site gave them."""
    history.batches = [dataclasses.replace(b, send_time=b.send_time - 3600, ack_time=b.ack_time - 3600) for b in history.batches]
    for site in edit_ranking_answer(history, "recent", "topk")["sites"]:
        site["stale"] = False


def widen_key_counts(history: History) -> None:
    history.merged_sites = set()
    edit_ranking_answer(history, "default", "count")["sites"][0]["count_max"] += 1
    history.ranking_reads += [read for read in history.ranking_reads if read.resource == "count"]


PLANTED_RANKING_ERRORS: list[PlantedError] = [
    (shift_window_start, "window-length"),
    (shift_window_start, "watermark-order"),
    (shift_window_start, "count-bounds"),
    (delay_adoption, "first"),
    (drop_first_of_prefix, "ranking"),
    (raise_key_count, "key-count"),
    (lose_definition, "definition"),
    (backdate_creation, "created-at"),
    (raise_window_total, "total"),
    (keep_expired_events, "window-time"),
    (widen_key_counts, "inexact-count"),
]


def list_unlabelled_site(history: History) -> None:
    edit_ranking_answer(history, "asia", "reachable")["excluded_sites"] = history.sites[-1:]


def retire_labelled_site(history: History) -> None:
    edit_ranking_answer(history, "asia", "topk")["sites"][0]["state"] = "retired"


PLANTED_LABEL_ERRORS: list[PlantedError] = [(list_unlabelled_site, "site-list"), (retire_labelled_site, "site-list")]


def edit_final_answer(history: History) -> Json:
    """Keeps only the first final answer of a period, and returns it."""
    read = next(read for read in history.ranking_reads if read.answer and read.answer.get("final"))
    history.ranking_reads, read.answer = [read], copy.deepcopy(read.answer or {})
    return read.answer


def lower_final_count(history: History) -> None:
    edit_final_answer(history)["ranking"][0]["count_min"] -= 1


def omit_events_of_period(history: History) -> None:
    for site in edit_final_answer(history)["sites"]:
        site["watermark"] = site["first"]


def change_final_answer(history: History) -> None:
    answer = edit_final_answer(history)
    history.ranking_reads.append(dataclasses.replace(history.ranking_reads[0], answer=answer | {"total": 0}))


def abandon_period(history: History) -> None:
    edit_final_answer(history)["final"] = False


PLANTED_PERIOD_ERRORS: list[PlantedError] = [
    (lower_final_count, "period-ranking"),
    (omit_events_of_period, "period-grace"),
    (change_final_answer, "period-final"),
    (abandon_period, "period-abandoned"),
]
