"""Checks the sites' byte counters against --link-kbit and against the leader's limit."""

import itertools
from collections.abc import Iterator

from history import Finding, History, WanSample

LEADER_BYTES_PER_SECOND = 8_000_000
TICK_SECONDS = 1.5  # A site may spend the budget of a whole tick at once.
LINK_BURST_BYTES = 3 * 1500  # One packet on the link to each replica.
MIN_WINDOW_SECONDS = 2.0


def compute_leader_budget(seconds: float) -> float:
    return LEADER_BYTES_PER_SECOND * (seconds + TICK_SECONDS)


def list_windows(series: list[list[WanSample]]) -> Iterator[tuple[float, int, int]]:
    """Yields the seconds, bytes sent and bytes received between each two rounds of samples, summed over `series`."""
    for first, last in itertools.combinations(zip(*series), 2):
        seconds = max(sample.end_time for sample in last) - min(sample.start_time for sample in first)
        if seconds >= MIN_WINDOW_SECONDS:
            sent = sum(new.bytes_sent - old.bytes_sent for old, new in zip(first, last))
            yield seconds, sent, sum(new.bytes_received - old.bytes_received for old, new in zip(first, last))


def measure_peak_rates(history: History) -> dict[str, int]:
    link_windows = [window for samples in history.wan_samples.values() for window in list_windows([samples])]
    return {
        "site sent": round(max(sent / seconds for seconds, sent, _ in link_windows)),
        "site received": round(max(received / seconds for seconds, _, received in link_windows)),
        "all sites sent": round(max(sent / seconds for seconds, sent, _ in list_windows(list(history.wan_samples.values())))),
    }


def check_rates(history: History) -> Iterator[Finding]:
    for site, samples in history.wan_samples.items():
        for seconds, sent, received in list_windows([samples]):
            if max(sent, received) > 125 * history.link_kbit * seconds + LINK_BURST_BYTES:
                yield Finding("safety", "link-rate", f"{site} sent {sent} and received {received} bytes in {seconds:.2f} s")
    for seconds, sent, _ in list_windows(list(history.wan_samples.values())):
        if sent > compute_leader_budget(seconds):
            yield Finding("safety", "leader-rate", f"the sites sent {sent} bytes in {seconds:.2f} s")
