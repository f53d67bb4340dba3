"""The routine events of one run, in seconds from its start, and the report of their delays."""
import collections
import math
import pathlib

from histories import Ack, Phase, compute_quantile, find_longest_delay, print_table, read_acks, read_arrivals

RANKINGS = {
    "hot": {"window": "5m"},
    "hour": {"window": "1h"},
    "heavy": {"weight": "bytes", "window": "1h"},
    "clients": {"key": ["client"], "window": "5m"},
    "errors": {"key": ["path"], "where": ["status>=500"], "window": "5m"},
}
NEW_HOUR_S = 35
CREATION_S = 55
CLOSING_S = NEW_HOUR_S + 60
CUT_OFF_S, RETURN_S = 115, 135
LOSS_START_S, LOSS_END_S = 155, 180
PAUSE_DURATION_S = 5
RESTART_DELAY_S = 6
# The fractions spread the faults over the tick. Every second killed replica returns with an empty disk.
KILLS_S = [185 + 28.2 * index for index in range(5)]
PAUSES_S = [kill_s + 18.1 for kill_s in KILLS_S]
FLASH_CROWD_S = 330
END_S = 370
# A fault delays the events that were acknowledged up to this long before it.
LEAD_S = 1.5


def list_phases() -> list[tuple[str, float, float]]:
    phases: list[tuple[str, float, float]] = [
        ("The first events", 0, 15),
        ("Steady", 15, NEW_HOUR_S - LEAD_S),
        ("A new hour", NEW_HOUR_S - LEAD_S, CREATION_S - LEAD_S),
        ("Five rankings are created: the others", CREATION_S - LEAD_S, 75),
        ("Steady", 75, CLOSING_S - LEAD_S),
        ("A period is closed", CLOSING_S - LEAD_S, CUT_OFF_S - LEAD_S),
        ("Steady", RETURN_S + 10, LOSS_START_S - LEAD_S),
        ("More loss", LOSS_START_S - LEAD_S, LOSS_END_S),
    ]
    for index, (kill_s, pause_s) in enumerate(zip(KILLS_S, PAUSES_S)):
        phases += [
            ("The leader is killed", kill_s - LEAD_S, kill_s + RESTART_DELAY_S),
            ("It returns with an empty disk" if index % 2 else "It returns", kill_s + RESTART_DELAY_S, pause_s - LEAD_S),
            ("The leader is paused", pause_s - LEAD_S, pause_s + PAUSE_DURATION_S + 3),
        ]
    return [*phases, ("A flash crowd", FLASH_CROWD_S - LEAD_S, END_S - 3)]


def count_connected_sites(site_count: int) -> int:
    """The sites with higher numbers are cut off from CUT_OFF_S to RETURN_S."""
    return site_count - math.ceil(site_count / 10)


def print_report(answer_file: pathlib.Path, feed_files: list[pathlib.Path], start_s: int) -> None:
    acks: dict[str, list[Ack]] = collections.defaultdict(list)
    for path in feed_files:
        read_acks(path, acks)
    arrivals = read_arrivals(answer_file)
    first_names = [name for name in arrivals if "/" not in name and name not in RANKINGS]
    all_names = [*first_names, *RANKINGS]
    rows: list[tuple[float, list[str]]] = []

    def add_row(label: str, from_s: float, to_s: float, names: list[str], site_ids: list[str], from_ms: float = 0) -> None:
        """Delays count from `from_ms` for events that are older."""
        phase = Phase(label, round(1000 * (start_s + from_s)), round(1000 * (start_s + to_s)))
        delays = []
        for site_id in site_ids:
            longest = ((find_longest_delay(acks[site_id], arrivals[name][site_id], phase), name) for name in names)
            delays.append(max((delay_ms - max(0, from_ms - time_ms), site_id, name) for (delay_ms, time_ms), name in longest))
        latencies_ms = [ack.latency_ms for site_id in site_ids for ack in acks[site_id] if phase.start_ms <= ack.time_ms < phase.end_ms]
        rows.append((from_s, [
            f"{from_s:.0f}",
            label,
            *(f"{compute_quantile((delay[0] for delay in delays), share) / 1000:.2f}" for share in (0.5, 1)),
            str(sum(delay[0] > 2000 for delay in delays)),
            ", ".join(max(delays)[1:]),
            f"{compute_quantile(latencies_ms or [math.inf], 0.99):.0f}",
        ]))

    site_ids = sorted(acks, key=lambda site_id: int(site_id[1:]))
    for label, from_s, to_s in list_phases():
        add_row(label, from_s, to_s, first_names if from_s < CREATION_S else all_names, site_ids)
    add_row("Five rankings are created: their own", CREATION_S, 75, list(RANKINGS), site_ids)
    connected_ids = site_ids[: count_connected_sites(len(site_ids))]
    current_names = [f"{name}/current" for name in all_names]
    add_row("A tenth of the sites is lost: the others' current view", CUT_OFF_S - LEAD_S, RETURN_S, current_names, connected_ids)
    add_row("They return: the others' current view", RETURN_S, RETURN_S + 10, current_names, connected_ids)
    add_row("They return: the complete answer", RETURN_S - 1, RETURN_S + 10, all_names, site_ids, 1000 * (start_s + RETURN_S))
    print_table(
        ["Second", "Event", "Median site, s", "Last site, s", "Sites over 2 s", "The last", "Ack p99, ms"],
        [row for _, row in sorted(rows, key=lambda row: row[0])],
    )
