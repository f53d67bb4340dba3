"""Which sites a ranking over labelled sites must list, and from which position it counts them."""

from history import Finding, History, Interval, Json, LabelChange, RankingLifetime, Read
from rules import Findings


def is_selected(lifetime: RankingLifetime, labels: dict[str, str]) -> bool:
    return bool(lifetime.definition.get("sites", {}).items() <= labels.items())


def list_changes(history: History, site: str, read: Read) -> list[LabelChange]:
    """Returns the changes that began before the end of `read`. Every site starts without labels."""
    initial = LabelChange(site, {}, Interval("start", 0.0, 0.0))
    return [initial, *(c for c in history.label_changes if c.site == site and c.restart.start_time <= read.end_time)]


def list_possible_changes(history: History, site: str, read: Read) -> list[LabelChange]:
    """Returns the last change that ended before `read`, and all later ones."""
    changes = list_changes(history, site, read)
    return changes[sum(change.restart.end_time <= read.start_time for change in changes) - 1 :]


def is_member_during(history: History, lifetime: RankingLifetime, site: str, read: Read) -> bool:
    return all(is_selected(lifetime, change.labels) for change in list_possible_changes(history, site, read))


def was_member(history: History, lifetime: RankingLifetime, site: str, read: Read) -> bool:
    return any(is_selected(lifetime, change.labels) for change in list_changes(history, site, read))


def has_former_member(history: History, lifetime: RankingLifetime, read: Read) -> bool:
    """The last certificate of a site that has lost the labels may block the main answer for good."""
    return any(
        was_member(history, lifetime, site, read) and not is_member_during(history, lifetime, site, read)
        for site in history.sites
    )


def get_join_interval(history: History, lifetime: RankingLifetime, site: str, read: Read) -> Interval:
    """Returns an interval that contains the start of the site's counting, for an answer that `read` may return."""
    joins = [
        c.restart for c in list_changes(history, site, read) if "sites" in lifetime.definition and is_selected(lifetime, c.labels)
    ]
    completed = [join for join in joins if join.end_time <= read.start_time]
    start_time = max([lifetime.creation.start_time, *(join.start_time for join in completed[-1:] or joins[:1])])
    return Interval("join", start_time, max([lifetime.creation.end_time, *(join.end_time for join in joins)]))


def check_site_list(history: History, lifetime: RankingLifetime, read: Read, answer: Json) -> Findings:
    """Every member is named, and no site that never had the labels. Outside a change, only former members are retired."""
    named = {site["id"] for site in answer["sites"]} | set(answer.get("excluded_sites", []))
    required = {site for site in history.sites if is_member_during(history, lifetime, site, read)}
    allowed = {site for site in history.sites if was_member(history, lifetime, site, read)}
    if not required <= named <= allowed:
        yield Finding("safety", "site-list", f"names {sorted(named)}, expected {sorted(required)} to {sorted(allowed)}")
    for site in answer["sites"] if "sites" in lifetime.definition else []:
        memberships = {is_selected(lifetime, change.labels) for change in list_possible_changes(history, site["id"], read)}
        if (site["state"] != "retired") not in memberships:
            yield Finding("safety", "site-list", f"{site} has the wrong state for its labels")
