"""Tests the checker: every rule must report a planted error."""

import copy
import dataclasses
from collections import Counter
from typing import get_args

from all_rules import RuleSet
from clock_rules import check_event_times
from history import History, Interval, Rule
from period_rules import check_periods
from planted_behaviors import PLANTED_BEHAVIORS, find_missed_behaviors
from planted_errors import PLANTED_CLOCK_ERRORS, PLANTED_ERRORS, PLANTED_VIEW_ERRORS, PlantedError, get_last_poll
from planted_query_errors import PLANTED_BACKFILL_ERRORS, PLANTED_QUERY_ERRORS, PLANTED_SITE_ERRORS
from planted_ranking_errors import PLANTED_LABEL_ERRORS, PLANTED_PERIOD_ERRORS, PLANTED_RANKING_ERRORS
from query_rules import check_queries, check_site_rankings
from ranking_rules import check_rankings
from rules import check_default_ranking
from site_logs import build_logs
from view_rules import check_views

# The errors, the rule set that must report them, and the ranking or resource that a history needs for them.
ERROR_GROUPS: list[tuple[list[PlantedError], RuleSet, str]] = [
    (PLANTED_ERRORS, check_default_ranking, "default"),
    (PLANTED_VIEW_ERRORS, check_views, "default"),
    (PLANTED_CLOCK_ERRORS, check_event_times, "default"),
    (PLANTED_RANKING_ERRORS, lambda h, logs: [*check_rankings(h, logs), *check_event_times(h, logs)], "bytes"),
    (PLANTED_LABEL_ERRORS, check_rankings, "asia"),
    (PLANTED_PERIOD_ERRORS, check_periods, "period"),
    (PLANTED_BACKFILL_ERRORS, check_rankings, "filled"),
    (PLANTED_QUERY_ERRORS, check_queries, "filled"),
    (PLANTED_SITE_ERRORS, check_site_rankings, "filled"),
]


def find_untested_rules() -> set[Rule]:
    planted = {rule for errors, _, _ in ERROR_GROUPS for _, rule in errors} | {rule for _, _, rule in PLANTED_BEHAVIORS}
    return set(get_args(Rule)) - planted | set(find_missed_behaviors())


def copy_prefix(history: History, end_time: float) -> History:
    """Keeps the run until `end_time`, as one healthy interval. Answers and replies are shared, so a planter must replace them."""
    prefix = dataclasses.replace(
        history,
        reads=[copy.copy(read) for read in history.reads if read.end_time < end_time],
        ranking_reads=[copy.copy(read) for read in history.ranking_reads if read.end_time < end_time],
        site_reads=[copy.copy(read) for read in history.site_reads if read.end_time < end_time],
        queries=[query for query in history.queries if query.polls and query.polls[-1][0] < end_time],
        batches=[copy.copy(history.batches[0]), *(batch for batch in history.batches[1:] if batch.send_time < end_time)],
        intervals=[Interval("healthy", 0.0, end_time)],
        leader_failure_times=[],
        wan_samples={},
    )
    prefix.final_answer = get_last_poll(prefix).answer
    return prefix


def count_findings(history: History, check: RuleSet) -> Counter[tuple[Rule, str]]:
    return Counter((finding.rule, finding.evidence) for finding in check(history, build_logs(history)))


def find_missed_errors(history: History) -> list[str]:
    """Returns the planted errors that add no finding of their rule. Most are planted before the first fault."""
    subjects = {"default"} | {name for read in history.ranking_reads for name in (read.ranking, read.resource)}
    missed: list[str] = []
    for errors, check, subject in ERROR_GROUPS:
        if subject in subjects:
            # On a busy machine, the first final answer or result of a query can follow the first fault.
            end_time = float("inf") if check in (check_periods, check_queries) else history.intervals[1].end_time
            baseline = count_findings(copy_prefix(history, end_time), check)
            for plant_error, rule in errors:
                plant_error(altered := copy_prefix(history, end_time))
                if not any(added_rule == rule for added_rule, _ in count_findings(altered, check) - baseline):
                    missed.append(f"{plant_error.__name__} ({rule})")
    return missed
