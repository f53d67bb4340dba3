"""Reads the delays from the history files of `feed` and `read`."""
import bisect
import collections
import dataclasses
import gzip
import json
import math
import pathlib
from collections.abc import Iterable, Iterator
from typing import Any

ACK_ROW_LENGTH = 5


@dataclasses.dataclass(frozen=True)
class Ack:
    time_ms: int
    watermark: int
    latency_ms: float


@dataclasses.dataclass(frozen=True)
class Phase:
    name: str
    start_ms: int
    end_ms: int


def read_lines(path: pathlib.Path) -> Iterator[Any]:
    with gzip.open(path, "rt") as file:
        yield from map(json.loads, file)


def read_acks(path: pathlib.Path, acks: dict[str, list[Ack]]) -> None:
    """Adds a feeder's acknowledgements by site id. RowCodec describes the rows."""
    lines = read_lines(path)
    site_ids = [log["site_id"] for log in next(lines)["run"]["logs"]]
    event_counts: dict[int, int] = {}
    time_ms = 0
    for line in lines:
        time_ms = time_ms + line[0] if isinstance(line, list) else line["time_ms"]
        if isinstance(line, list) and len(line) == ACK_ROW_LENGTH:
            event_counts[line[1]] += line[2]
            site_acks = acks[site_ids[line[1]]]
            site_acks.append(Ack(time_ms, site_acks[-1].watermark + event_counts[line[1]], line[3] / 10))
        elif isinstance(line, dict) and line["type"] == "ack":
            event_counts[line["site"]] = line["event_count"]
            acks[site_ids[line["site"]]].append(Ack(time_ms, line["watermark"], line["latency_us"] / 1000))


def read_arrivals(path: pathlib.Path) -> dict[str, dict[str, list[tuple[int, int]]]]:
    """Returns by ranking, or NAME/current, and site id each new watermark, with the time of its first read."""
    arrivals: dict[str, dict[str, list[tuple[int, int]]]] = collections.defaultdict(lambda: collections.defaultdict(list))
    for line in read_lines(path):
        answer = line.get("answer")
        if answer and answer["ranking"] and answer.get("scope") != "prefix":
            for site in answer["sites"]:
                series = arrivals[line["ranking"]][site["id"]]
                if site["id"] not in answer.get("excluded_sites", ()) and (not series or site["watermark"] > series[-1][0]):
                    series.append((site["watermark"], line["time_ms"]))
    return arrivals


def find_longest_delay(acks: list[Ack], series: list[tuple[int, int]], phase: Phase) -> tuple[float, int]:
    """Returns the longest delay of an event that was acknowledged in the phase, and the time of that acknowledgement."""

    def find_arrival_ms(ack: Ack) -> float:
        index = bisect.bisect_left(series, (ack.watermark, 0))
        return series[index][1] if index < len(series) else math.inf

    selected = (ack for ack in acks if phase.start_ms <= ack.time_ms < phase.end_ms)
    return max(((find_arrival_ms(ack) - ack.time_ms, ack.time_ms) for ack in selected), default=(math.inf, phase.start_ms))


def compute_quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[min(len(ordered) - 1, int(share * len(ordered)))]


def print_table(header: list[str], rows: list[list[str]]) -> None:
    for row in (header, ["---"] * len(header), *rows):
        print("| " + " | ".join(row) + " |")
    print()
