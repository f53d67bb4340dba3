"""Reconstructs each site's log from the acknowledgements, and counts prefixes of the logs by brute force."""

import bisect
import heapq
import itertools
from collections import Counter, defaultdict

from history import Batch, History

LogId = tuple[str, int]  # Site id and generation.


class SiteLog:
    def __init__(self, batches: list[Batch]) -> None:
        self.batches = sorted(batches, key=get_watermark)
        self.batch_counts_by_watermark = {0: 0} | {get_watermark(b): index + 1 for index, b in enumerate(self.batches)}
        by_time = sorted(batches, key=lambda batch: batch.ack_time)
        self.ack_times = [batch.ack_time for batch in by_time]
        self.acknowledged_watermarks = [0, *itertools.accumulate(map(get_watermark, by_time), max)]

    def get_acknowledged_watermark(self, time: float) -> int:
        return self.acknowledged_watermarks[bisect.bisect_left(self.ack_times, time)]

    def get_omission_age(self, watermark: int, time: float) -> float:
        """Returns the age at `time` of the oldest acknowledgement above `watermark`, or 0 if there is none."""
        index = bisect.bisect_right(self.acknowledged_watermarks, watermark) - 1
        return max(0.0, time - self.ack_times[index]) if index < len(self.ack_times) else 0.0


def get_watermark(batch: Batch) -> int:
    assert batch.reply is not None
    return int(batch.reply["watermark"])


def build_logs(history: History) -> dict[LogId, SiteLog]:
    batches: dict[LogId, list[Batch]] = defaultdict(list)
    for batch in history.batches:
        if batch.reply:
            batches[batch.site, batch.generation].append(batch)
    for (site, generation), watermark in sorted(history.retained_watermarks.items()):
        batches[site, generation] += [batch for batch in batches[site, generation - 1] if get_watermark(batch) <= watermark]
    return defaultdict(lambda: SiteLog([]), {log_id: SiteLog(members) for log_id, members in batches.items()})


class PrefixCounter:
    """Holds the total count of every key over a prefix of each log."""

    def __init__(self, logs: dict[LogId, SiteLog]) -> None:
        self.logs = logs
        self.batch_counts: dict[LogId, int] = {}
        self.counts: Counter[bytes] = Counter()

    def set_prefixes(self, batch_counts: dict[LogId, int]) -> None:
        for log_id in self.batch_counts.keys() | batch_counts.keys():
            old_count, new_count = self.batch_counts.get(log_id, 0), batch_counts.get(log_id, 0)
            for batch in self.logs[log_id].batches[old_count:new_count]:
                self.counts.update(batch.keys)
            for batch in self.logs[log_id].batches[new_count:old_count]:
                self.counts.subtract(batch.keys)
        self.batch_counts = batch_counts

    def compute_ranking(self, k: int) -> list[bytes]:
        return rank_counts(self.counts, k)


def rank_counts(counts: Counter[bytes], k: int) -> list[bytes]:
    threshold = max(1, min(heapq.nlargest(k, counts.values()), default=1))
    candidates = sorted((-count, key) for key, count in counts.items() if count >= threshold)
    return [key for _, key in candidates[:k]]
