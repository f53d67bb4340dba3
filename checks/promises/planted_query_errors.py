"""Errors to plant in the recorded answers of backfilled rankings, of queries, and of a site's own rankings."""

import copy
import dataclasses

from history import History, Json
from planted_errors import PlantedError
from planted_ranking_errors import edit_ranking_answer


def hide_backfill_gap(history: History) -> None:
    site = edit_ranking_answer(history, "filled", "topk")["sites"][0]
    site.pop("gap_first", None)
    site["first"] = site["watermark"]


def hide_retired_site(history: History) -> None:
    site = edit_ranking_answer(history, "filled", "topk")["sites"][0]
    site.pop("gap_first", None)
    site.update(state="retired", first=1, watermark=0)


def shorten_backfill(history: History) -> None:
    edit_ranking_answer(history, "filled", "topk")["counted_from"] = "2100-01-01T00:00:00Z"


def count_events_before_backfill(history: History) -> None:
    edit_ranking_answer(history, "filled", "topk").update(counted_from="2100-01-01T00:00:00Z", created_at="2100-01-02T00:00:00Z")


PLANTED_BACKFILL_ERRORS: list[PlantedError] = [
    (hide_backfill_gap, "backfill-gap"),
    (hide_backfill_gap, "watermark-order"),
    (hide_retired_site, "backfill-gap"),
    (shorten_backfill, "backfill-start"),
    (count_events_before_backfill, "backfill-start"),
]


def edit_query_answer(history: History) -> Json:
    """Keeps only the first query with a ranked key, and one poll of its answer, which it returns."""
    query = next(query for query in history.queries if any(answer["ranking"] for answer in query.list_answers()))
    answer = copy.deepcopy(query.list_answers()[0])
    history.queries = [dataclasses.replace(query, polls=[(query.submission.end_time, 200, answer)])]
    return answer


def widen_query_count(history: History) -> None:
    edit_query_answer(history)["ranking"][0]["count_max"] += 1


def lower_query_watermark(history: History) -> None:
    edit_query_answer(history)["sites"][0]["watermark"] = 0


def hide_query_site(history: History) -> None:
    edit_query_answer(history)["sites"].pop()


def call_incomplete_query_live(history: History) -> None:
    edit_query_answer(history).update(status="live", excluded_sites=history.sites[:1])


def change_query_answer(history: History) -> None:
    answer = edit_query_answer(history)
    history.queries[0].polls.append((0.0, 200, answer | {"total": -1}))


def lose_query(history: History) -> None:
    edit_query_answer(history)
    history.queries[0].polls.append((0.0, 404, {}))


def keep_query_running(history: History) -> None:
    answer = edit_query_answer(history)
    history.queries[0].polls.append((float("inf"), 200, answer | {"complete": False}))


PLANTED_QUERY_ERRORS: list[PlantedError] = [
    (widen_query_count, "query-ranking"),
    (lower_query_watermark, "query-watermark"),
    (hide_query_site, "query-status"),
    (call_incomplete_query_live, "query-status"),
    (change_query_answer, "query-final"),
    (lose_query, "query-final"),
    (keep_query_running, "query-timeout"),
]


def widen_site_count(history: History) -> None:
    read = next(read for read in history.site_reads if read.answer and read.answer["ranking"])
    read.answer = copy.deepcopy(read.answer or {})
    read.answer["ranking"][0]["count_max"] += 1


def attribute_answer_to_other_site(history: History) -> None:
    next(read for read in history.site_reads if read.answer).reader = "other"


PLANTED_SITE_ERRORS: list[PlantedError] = [(widen_site_count, "count-bounds"), (attribute_answer_to_other_site, "site-list")]
