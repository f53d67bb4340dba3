"""The record of one run. All times are seconds on the checker's monotonic clock."""

import gzip
import pickle
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal, get_args

Json = dict[str, Any]
Resource = Literal[
    "topk", "stream", "slow-stream", "reachable", "prefix", "current", "current-stream", "changes", "count", "history", "period"
]
Severity = Literal["safety", "liveness", "timing"]
Rule = Literal[
    "availability", "backfill-gap", "backfill-start", "batch-boundary", "changes", "client-error", "count-bounds", "created-at",
    "definition", "entry-limit",
    "event-time", "failover", "fencing", "final-answer", "final-watermark", "first", "fork", "freshness", "generation",
    "history", "idle-stale", "inexact-count", "input-limit", "isolated-read", "key-count", "lagging-senders", "leader-rate",
    "link-rate", "lost-log-ack", "membership", "message-rate", "message-share", "no-datagrams", "no-reads",
    "period-abandoned", "period-final", "period-grace", "period-ranking", "positions", "query-final", "query-ranking",
    "query-status", "query-timeout", "query-watermark", "ranking", "ranks", "read-status",
    "rebuild", "recovery", "refusal", "reply", "resend", "scope", "site-list", "slow-reader", "stale-flag",
    "state-limit", "status", "stream-delay", "stream-id", "stream-order", "total", "unacknowledged", "unverified",
    "version-content", "version-order", "view-freshness", "watermark-order", "window-length", "window-time",
]  # fmt: skip

STREAM_SOURCES: dict[Resource, Resource] = {"stream": "topk", "slow-stream": "topk", "current-stream": "current"}


@dataclass
class Batch:
    """One producer sequence. `reply` is the first 200 response, received at `ack_time`."""

    site: str
    generation: int
    producer: str
    sequence: int
    keys: list[bytes]
    send_time: float
    ack_time: float = 0.0
    attempt_count: int = 0
    reply: Json | None = None
    refusal: str | None = None
    resend_replies: list[Json] = field(default_factory=list)
    records: list[Json] = field(default_factory=list)  # If present, these are sent, and `keys` are their field `key`.


@dataclass
class Read:
    """One response or stream event. For an event, `start_time` is when its connection was opened."""

    reader: str
    resource: Resource
    start_time: float
    end_time: float
    status: int
    answer: Json | None
    ranking: str = "default"

    @property
    def series(self) -> Resource:
        """The resource whose sequence of versions this read belongs to."""
        return STREAM_SOURCES.get(self.resource, self.resource)


@dataclass
class Interval:
    """A fault, or a period without one that is named `healthy`."""

    name: str
    start_time: float
    end_time: float

    def contains_read(self, read: Read) -> bool:
        return self.start_time <= read.start_time and read.end_time <= self.end_time


@dataclass
class LabelChange:
    """A restart of a site with other labels, from the kill until the rankings show the change."""

    site: str
    labels: dict[str, str]
    restart: Interval


@dataclass
class RankingLifetime:
    """One definition of a name, and the intervals in which the commands that created and deleted it ran."""

    name: str
    definition: Json
    creation: Interval
    is_adoption_promised: bool  # Every site was reachable during the creation.
    deletion: Interval = field(default_factory=lambda: Interval("DELETE", float("inf"), float("inf")))
    is_freshness_promised: bool = True  # False for a flooded ranking, and for one that exists only for its first seconds.


@dataclass
class Query:
    """An accepted query. Each poll has the time of its request, its status, and the body of a 200."""

    spec: Json
    submission: Interval
    polls: list[tuple[float, int, Json]] = field(default_factory=list)

    def list_answers(self) -> list[Json]:
        return [body for _, _, body in self.polls if body.get("complete")]


@dataclass
class WanSample:
    """A site's byte counters, read between `start_time` and `end_time`."""

    start_time: float
    end_time: float
    bytes_sent: int
    bytes_received: int


@dataclass
class Finding:
    severity: Severity
    rule: Rule
    evidence: str

    def __post_init__(self) -> None:
        assert self.rule in get_args(Rule), f"rule={self.rule} is missing from Rule, so no planted error is required for it"


@dataclass
class History:
    k: int
    sites: list[str]
    exact_counts: bool
    link_kbit: int
    batches: list[Batch] = field(default_factory=list)
    reads: list[Read] = field(default_factory=list)
    intervals: list[Interval] = field(default_factory=list)
    leader_failure_times: list[float] = field(default_factory=list)
    reset_times: dict[tuple[str, int], float] = field(default_factory=dict)
    retained_watermarks: dict[tuple[str, int], int] = field(default_factory=dict)  # The prefix that a reset keeps.
    load_averages: list[tuple[float, float]] = field(default_factory=list)
    wan_samples: dict[str, list[WanSample]] = field(default_factory=dict)  # By site, during one burst without a fault.
    stable_message_count: int = 0
    stable_event_count: int = 0
    idle_message_rates: dict[str, float] = field(default_factory=dict)  # Per second, by site, after the last event.
    final_answer: Json | None = None
    fault_findings: list[Finding] = field(default_factory=list)
    rankings: list[RankingLifetime] = field(default_factory=list)
    ranking_reads: list[Read] = field(default_factory=list)
    site_reads: list[Read] = field(default_factory=list)  # Of a site's own rankings. The reader is the site's id.
    queries: list[Query] = field(default_factory=list)
    retention_time: float | None = None  # From then on the sites retain their records. It precedes every named ranking.
    merged_sites: set[str] = field(default_factory=set)  # Both ends of each merge.
    retired_sites: set[str] = field(default_factory=set)  # The source of each merge.
    unmerged_retirements: list[Interval] = field(default_factory=list)  # Named by a site that a period then need not await.
    site_outages: list[Interval] = field(default_factory=list)  # Named by the only node that is down.
    restarts: list[Interval] = field(default_factory=list)  # Named by the node, from its exit until its start.
    replica_isolations: list[Interval] = field(default_factory=list)  # Named by a node that reaches no other replica.
    unsynced_file_count: int = 0  # Files that lost writes in a power loss.
    label_changes: list[LabelChange] = field(default_factory=list)
    sender_states: list[tuple[Interval, set[int]]] = field(default_factory=list)  # A site's possible `lagging_senders`.
    has_wrong_clock_at_start: bool = False  # Only such a process may give events wrong times.
    wall_clock_offset: float = field(default_factory=lambda: time.time() - time.monotonic())


def save_history(history: History, path: Path) -> None:
    with gzip.open(path, "wb", compresslevel=1) as output:
        pickle.dump(history, output)


def load_history(path: Path) -> History:
    """Loads a file that `save_history` wrote. It is a pickle, so `path` must be trusted."""
    with gzip.open(path, "rb") as source:
        history: History = pickle.load(source)
    return history
