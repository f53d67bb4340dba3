"""The list of all rule sets."""

from collections.abc import Callable, Iterable

from clock_rules import check_event_times
from history import Finding, History
from period_rules import check_periods
from query_rules import check_queries, check_site_rankings
from ranking_rules import check_rankings
from rules import Logs, check_default_ranking
from site_logs import build_logs
from view_rules import check_views

RuleSet = Callable[[History, Logs], Iterable[Finding]]

RULE_SETS: list[RuleSet] = [
    check_default_ranking,
    check_rankings,
    check_views,
    check_event_times,
    check_periods,
    check_queries,
    check_site_rankings,
]


def check_history(history: History) -> list[Finding]:
    logs = build_logs(history)
    return [finding for check in RULE_SETS for finding in check(history, logs)]
