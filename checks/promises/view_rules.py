"""Checks the current view's delay and change stream, and `lagging_senders`. Its content is checked like any answer's."""

from history import Finding, History, Interval, Read
from label_rules import is_member_during
from ranking_rules import find_lifetimes
from rules import FRESHNESS_SECONDS, Findings, Logs, describe_time, get_answered_reads, get_counted_sites, is_in_healthy_interval


def list_expected_sites(history: History, read: Read) -> set[str]:
    """Returns the sites that the view must reflect within 2 s: all without a fault, and the others while one is down.

    A site that the run retires is expected as long as the view lists it as `active`.
    """
    lost_sites = {outage.name for outage in history.site_outages if outage.contains_read(read)}
    lifetimes = find_lifetimes(history, read)
    is_promised = read.ranking == "default" or len(lifetimes) == 1 and lifetimes[0].is_freshness_promised
    if not is_promised or not lost_sites and not is_in_healthy_interval(history, read):
        return set()
    sites = {site for site in history.sites if all(is_member_during(history, lifetime, site, read) for lifetime in lifetimes)}
    active_sites = {site["id"] for site in (read.answer or {"sites": []})["sites"] if site["state"] == "active"}
    return sites - lost_sites - (history.retired_sites - active_sites)


def list_reconnections(history: History, reads: list[Read]) -> list[Interval]:
    """Returns the time from the end of each outage until `reads` show that site's next report, or a healthy interval begins."""

    def has_report(read: Read, site_id: str) -> bool:
        return any(site["id"] == site_id and not site["stale"] for site in get_counted_sites(read.answer or {"sites": []}))

    def find_end_time(outage: Interval) -> float:
        report_times = (read.end_time for read in reads if read.start_time >= outage.end_time and has_report(read, outage.name))
        healthy_times = (i.start_time for i in history.intervals if i.name == "healthy" and i.end_time >= outage.end_time)
        return min([*report_times, *healthy_times], default=float("inf"))

    return [Interval(outage.name, outage.end_time, find_end_time(outage)) for outage in history.site_outages]


def check_view_delays(history: History, logs: Logs) -> Findings:
    """A site that has not reported since its own outage is not yet reachable, so it is exempt while another one is down."""
    reads = [read for read in [*history.reads, *history.ranking_reads] if read.resource == "current"]
    reconnections = {
        name: list_reconnections(history, [read for read in reads if read.ranking == name])
        for name in {read.ranking for read in reads}
    }
    for read in reads:
        if read.answer:
            reconnecting = {i.name for i in reconnections[read.ranking] if i.start_time <= read.start_time < i.end_time}
            sites = {site["id"]: site for site in read.answer["sites"] if site["id"] not in read.answer["excluded_sites"]}
            for site_id in list_expected_sites(history, read) - reconnecting:
                site = sites.get(site_id)
                age = (
                    logs[site_id, site["generation"]].get_omission_age(site["watermark"], read.start_time)
                    if site
                    else float("inf")
                )
                for lifetime in find_lifetimes(history, read) if site else []:  # It omits no event from before its creation.
                    age = min(age, read.start_time - lifetime.creation.start_time)
                if age > FRESHNESS_SECONDS:
                    evidence = f"{read.reader}: scope {read.answer['scope']}, {site_id} {age:.2f} s"
                    yield Finding("timing", "view-freshness", f"{evidence} {describe_time(history, read.start_time)}")


def check_changes(history: History) -> Findings:
    views = {answer["version"]: answer for _, answer in get_answered_reads(history, "current")}
    for read, event in get_answered_reads(history, "changes"):
        if view := views.get(event["version"]):
            expected = ({row["key"] for row in view["ranking"]}, view["status"], view["scope"])
            if (event["keys"], event.get("status"), event.get("scope")) != expected:
                yield Finding("safety", "changes", f"version {event['version']} {describe_time(history, read.end_time)}")


def check_lagging_senders(history: History) -> Findings:
    """A site that is not stale has the count that its shippers' states allow, which is 0 without a shipper."""
    for read in history.reads:
        for site in read.answer["sites"] if read.answer and read.resource in ("topk", "current") else []:
            states = (
                counts
                for interval, counts in history.sender_states
                if interval.name == site["id"] and interval.start_time <= read.end_time and read.start_time <= interval.end_time
            )
            expected = set().union(*states) or {0}
            if not site["stale"] and site.get("lagging_senders") not in expected:
                evidence = f"{read.reader}: {site}, expected {expected} {describe_time(history, read.start_time)}"
                yield Finding("safety", "lagging-senders", evidence)


def check_views(history: History, logs: Logs) -> Findings:
    yield from check_view_delays(history, logs)
    yield from check_changes(history)
    yield from check_lagging_senders(history)
