"""Which sites a ranking over labelled sites must list, and which of their events it counts."""

from history import Batch, Finding, History, Interval, Json, LabelChange, RankingLifetime, Read
from rules import Findings

# Less than a process needs to start, and more than the error of a batch's time.
MIN_START_SECONDS = 0.1


def is_selected(lifetime: RankingLifetime, labels: dict[str, str]) -> bool:
    return bool(lifetime.definition.get("sites", {}).items() <= labels.items())


def is_batch_selected(history: History, lifetime: RankingLifetime, batch: Batch) -> bool:
    """Returns whether the process that saved `batch` had the ranking's labels. Every site starts without labels."""
    assert batch.reply is not None
    start_time = batch.reply["time_ms"] / 1000 - history.wall_clock_offset - MIN_START_SECONDS
    changes = [change for change in history.label_changes if change.site == batch.site and change.restart.start_time < start_time]
    return is_selected(lifetime, changes[-1].labels if changes else {})


def find_join(history: History, lifetime: RankingLifetime, site: str) -> Interval | None:
    """Returns the first start with the ranking's labels in its lifetime, or just before. The site then stays in the ranking."""
    initial = LabelChange(site, {}, Interval("start", 0.0, 0.0))
    changes = [initial, *(change for change in history.label_changes if change.site == site)]
    first_index = sum(change.restart.end_time <= lifetime.creation.start_time for change in changes) - 1
    return next((change.restart for change in changes[first_index:] if is_selected(lifetime, change.labels)), None)


def is_member_during(history: History, lifetime: RankingLifetime, site: str, read: Read) -> bool:
    join = find_join(history, lifetime, site)
    return join is not None and join.end_time <= read.start_time


def was_member(history: History, lifetime: RankingLifetime, site: str, read: Read) -> bool:
    join = find_join(history, lifetime, site)
    return join is not None and join.start_time <= read.end_time


def get_join_interval(history: History, lifetime: RankingLifetime, site: str) -> Interval:
    """Returns an interval that contains the start of the site's counting."""
    join = "sites" in lifetime.definition and find_join(history, lifetime, site) or lifetime.creation
    return Interval("join", max(lifetime.creation.start_time, join.start_time), max(lifetime.creation.end_time, join.end_time))


def check_site_list(history: History, lifetime: RankingLifetime, read: Read, answer: Json) -> Findings:
    """Every member is named, and no site that never had the labels. A loss of the labels retires no site."""
    named = {site["id"] for site in answer["sites"]} | set(answer.get("excluded_sites", []))
    required = {site for site in history.sites if is_member_during(history, lifetime, site, read)}
    allowed = {site for site in history.sites if was_member(history, lifetime, site, read)}
    if not required <= named <= allowed:
        yield Finding("safety", "site-list", f"names {sorted(named)}, expected {sorted(required)} to {sorted(allowed)}")
    for site in answer["sites"] if "sites" in lifetime.definition else []:
        if site["state"] == "retired":
            yield Finding("safety", "site-list", f"{site} was not retired by an operator")
