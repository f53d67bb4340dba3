"""Named rankings: their definitions, the records that they count, and a brute-force count of a window."""

import bisect
import functools
import ipaddress
import operator
import re
import time
from collections import Counter
from collections.abc import Callable
from datetime import datetime
from random import Random
from typing import Any

from history import Batch, Json
from site_logs import LogId, SiteLog, rank_counts

OPERATORS: dict[str, Callable[[Any, Any], bool]] = {
    "^=": str.startswith,
    "$=": str.endswith,
    "*=": operator.contains,
    "!^=": lambda text, part: not text.startswith(part),
    "!$=": lambda text, part: not text.endswith(part),
    "!*=": lambda text, part: part not in text,
    "!=": operator.ne,
    "<=": operator.le,
    ">=": operator.ge,
    "=": operator.eq,
    "<": operator.lt,
    ">": operator.gt,
}
UNIT_SECONDS = {"s": 1, "m": 60, "h": 3600, "d": 86400}
MAX_WEIGHT = 2**40

# Short windows, so that every fault meets an expiry. The totals of `bytes` pass 2^53.
DEFINITIONS: dict[str, Json] = {
    "recent": {"window": "10s", "step": "1s", "k": 30},
    "bytes": {"weight": "bytes", "k": 20},
    "traffic": {"key": ["origin.host", "key"], "separator": "|", "weight": "bytes", "window": "20s", "step": "5s", "k": 20},
    "errors": {"where": ["status>=500", "origin.host^=cdn"], "window": "15s", "step": "2s", "k": 10, "exact_counts": True},
    "clients": {"key": ["client"], "window": "hour", "time_zone": "Asia/Kathmandu", "k": 10},
}


def create_records(keys: list[bytes], random: Random) -> list[Json]:
    """Adds fields to `keys`. Some records have no time, a late or future one, no client, or a weight of 0 or above the limit."""
    now_ms = round(time.time() * 1000)
    records: list[Json] = []
    for key in keys:
        record: Json = {"key": key.decode(), "origin": {"host": random.choice(["cdn1", "cdn2", "www"])}}
        record["status"] = random.choice([200, 200, 200, 404, 500, 503])
        if (draw := random.random()) < 0.033:
            record["bytes"] = 2**45 if draw < 0.001 else MAX_WEIGHT
        else:
            record["bytes"] = random.choice([0, 1, random.randrange(10**6)])
        if random.random() < 0.9:
            record["client"] = f"10.0.0.{int(200 ** random.random())}"
        if random.random() < 0.8:
            record["time"] = now_ms - random.choice([0, 0, 0, random.randrange(30_000), -random.randrange(5_000)])
        records.append(record)
    return records


def get_field(record: Json, path: str) -> Any:
    value: Any = record
    for name in path.split("."):
        value = value.get(name) if isinstance(value, dict) else None
    return value


@functools.cache
def format_network(text: str | None, ipv4_length: int, ipv6_length: int) -> str | None:
    try:
        address = ipaddress.ip_address(text or "")
    except ValueError:
        return None
    return str(ipaddress.ip_network((address, ipv4_length if address.version == 4 else ipv6_length), strict=False))


def get_key_part(record: Json, text: str) -> Any:
    """`text` is a field, or its network: `client/24` or `client/24/56`."""
    path, *lengths = text.split("/")
    value = get_field(record, path)
    return format_network(value, *map(int, [*lengths, 64][:2])) if lengths else value


def project_record(definition: Json, record: Json) -> tuple[bytes, int] | None:
    """Returns the key and weight under which `definition` counts `record`, or None."""
    for condition in definition.get("where", []):
        path, symbol, operand = re.split(r"(!?[\^$*]=|!=|<=|>=|=|<|>)", condition, maxsplit=1)
        value = get_field(record, path)
        if value is None or not OPERATORS[symbol](value, type(value)(operand)):
            return None
    if any(get_field(record, match["key"][0]) != match["value"] for match in definition.get("match", [])):
        return None
    parts = [get_key_part(record, path) for path in definition.get("key", ["key"])]
    weight = get_field(record, definition["weight"]) if "weight" in definition else 1
    if None in parts or weight is None or weight > MAX_WEIGHT:
        return None
    return definition.get("separator", "").join(map(str, parts)).encode(), weight


def parse_seconds(duration: str) -> int | None:
    match = re.fullmatch(r"(\d+)([smhd])", duration)
    return int(match[1]) * UNIT_SECONDS[match[2]] if match else None


def parse_time_ms(text: str | None) -> int:
    """Returns 0 for an absent time, which is the start of a ranking over all time."""
    return round(datetime.fromisoformat(text.replace("Z", "+00:00")).timestamp() * 1000) if text else 0


Event = tuple[int, int, bytes, int]  # Position, time, key and weight.
Selection = tuple[int, int, int]  # First position, watermark and window start.


class WindowCounter:
    """Holds the totals of one definition over a selection of each log, and updates them by the difference."""

    def __init__(self, definition: Json, logs: dict[LogId, SiteLog], has_labels: Callable[[Batch], bool] = lambda _: True) -> None:
        self.definition = definition
        self.has_labels = has_labels
        self.logs = logs
        self.events: dict[LogId, tuple[list[Event], list[Event]]] = {}
        self.selections: dict[LogId, Selection] = {}
        self.counts: Counter[bytes] = Counter()

    def get_events(self, log_id: LogId) -> tuple[list[Event], list[Event]]:
        """Returns the counted events of a log by position, and by time."""
        if log_id not in self.events:
            events: list[Event] = []
            for batch in filter(self.has_labels, self.logs[log_id].batches):
                assert batch.reply is not None
                records = batch.records or [{"key": key.decode()} for key in batch.keys]
                for position, record in enumerate(records, batch.reply["first"]):
                    if projection := project_record(self.definition, record):
                        time_ms = min(record.get("time", batch.reply["time_ms"]), batch.reply["time_ms"])
                        events.append((position, time_ms, *projection))
            self.events[log_id] = events, sorted(events, key=operator.itemgetter(1))
        return self.events[log_id]

    def set_selections(self, selections: dict[LogId, Selection]) -> None:
        for log_id in self.selections.keys() | selections.keys():
            old, new = self.selections.get(log_id, (1, 0, 0)), selections.get(log_id, (1, 0, 0))
            by_position, by_time = self.get_events(log_id)
            changed = {
                *slice_between(by_position, 0, old[0], new[0]),
                *slice_between(by_position, 0, old[1] + 1, new[1] + 1),
                *slice_between(by_time, 1, old[2], new[2]),
            }
            for event in changed:
                self.counts[event[2]] += event[3] * (is_selected(event, new) - is_selected(event, old))
                if not self.counts[event[2]]:
                    del self.counts[event[2]]
        self.selections = selections

    def compute_ranking(self, k: int) -> list[bytes]:
        return rank_counts(self.counts, k)


def is_selected(event: Event, selection: Selection) -> bool:
    return selection[0] <= event[0] <= selection[1] and event[1] >= selection[2]


def slice_between(events: list[Event], field_index: int, first_bound: int, second_bound: int) -> list[Event]:
    start, end = (
        bisect.bisect_left(events, bound, key=operator.itemgetter(field_index)) for bound in sorted((first_bound, second_bound))
    )
    return events[start:end]
