package io.edgetopk.workload.check;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * Computes the true top-k at given watermarks by counting every event. Not thread-safe.
 *
 * <p>Counts are kept between calls, so a call costs time in proportion to the events between the previous watermarks
 * and the new ones. Each of several threads counts whole ranges into its own shard. To avoid a scan of all keys for
 * each call, a shard lists the keys that reach a threshold in it. A key that no shard lists has a total of at most
 * {@code shardCount * (threshold - 1)}, and a ranking is returned only if its last count is above that.
 */
public final class Oracle {
    /** A key and its exact count. */
    public record KeyCount(String key, long count) {}

    private static final Comparator<KeyCount> RANKING_ORDER = Comparator.comparingLong(KeyCount::count)
            .reversed()
            .thenComparing(entry -> entry.key().getBytes(StandardCharsets.UTF_8), Arrays::compareUnsigned);

    /** Events to add, or to remove if {@code to < from}. */
    private record Change(LogId log, long from, long to) {}

    private final EventSource events;
    private final List<CountShard> shards;
    private Map<LogId, EventRange> ranges = Map.of();
    private long threshold = 1;

    /** @param threadCount the parallelism of counting; each thread takes 8 bytes for each key */
    public Oracle(EventSource events, int threadCount) {
        this.events = events;
        this.shards = Stream.generate(CountShard::new).limit(threadCount).toList();
    }

    /** Returns the first {@code k} keys by descending count and then by ascending unsigned UTF-8 bytes. */
    public List<KeyCount> computeRanking(Map<LogId, Long> watermarks, int k) {
        Map<LogId, EventRange> prefixes = new HashMap<>();
        watermarks.forEach((log, watermark) -> prefixes.put(log, new EventRange(0, watermark)));
        return rankRanges(prefixes, k);
    }

    /** As {@link #computeRanking}, over one range of each log. */
    public List<KeyCount> rankRanges(Map<LogId, EventRange> newRanges, int k) {
        moveRanges(newRanges);
        List<KeyCount> ranking = rankCandidates(k);
        if (threshold > 1 && getKthCount(ranking, k) <= shards.size() * (threshold - 1)) {
            setThreshold(1); // Counts fell, because a window moved or a log was reset.
            ranking = rankCandidates(k);
        }
        // Half of the largest valid threshold, so that slightly older watermarks need no scan.
        long newThreshold = getKthCount(ranking, k) / (2L * shards.size());
        if (newThreshold > threshold) {
            setThreshold(newThreshold);
        }
        long minCount = Math.max(1, getKthCount(ranking, k));
        List<KeyCount> candidates = new ArrayList<>(ranking);
        ranges.forEach((log, range) -> candidates.addAll(events.findSingleUseKeys(log, range, minCount)));
        return candidates.stream().sorted(RANKING_ORDER).limit(k).toList();
    }

    /** Returns the sum of all counts in the ranges of the last ranking. */
    public long getTotal() {
        return shards.stream().mapToLong(CountShard::getTotal).sum();
    }

    private static long getKthCount(List<KeyCount> ranking, int k) {
        return ranking.size() < k ? 0 : ranking.get(k - 1).count();
    }

    private void setThreshold(long newThreshold) {
        threshold = newThreshold;
        shards.parallelStream().forEach(shard -> shard.setThreshold(newThreshold));
    }

    private void moveRanges(Map<LogId, EventRange> newRanges) {
        Map<LogId, EventRange> targets = new HashMap<>(newRanges);
        ranges.forEach((log, range) -> targets.putIfAbsent(log, new EventRange(range.end(), range.end())));
        // One thread reads a log. The longest go first, so that the threads finish together.
        List<List<Change>> tasks = targets.entrySet().stream()
                .map(target -> listChanges(target.getKey(), target.getValue()))
                .sorted(Comparator.comparingLong(changes -> -changes.stream()
                        .mapToLong(change -> Math.abs(change.to() - change.from()))
                        .sum()))
                .toList();
        int keyIdLimit = events.getKeyIdLimit();
        AtomicInteger nextTaskIndex = new AtomicInteger();
        shards.parallelStream().forEach(shard -> {
            shard.ensureCapacity(keyIdLimit);
            int index;
            while ((index = nextTaskIndex.getAndIncrement()) < tasks.size()) {
                tasks.get(index).forEach(change -> shard.applyEvents(events, change.log(), change.from(), change.to()));
            }
        });
        ranges = new HashMap<>(newRanges);
    }

    private List<Change> listChanges(LogId log, EventRange target) {
        EventRange current = ranges.get(log);
        if (current == null || current.start() == current.end()) {
            return List.of(new Change(log, target.start(), target.end()));
        }
        return List.of(new Change(log, current.end(), target.end()), new Change(log, target.start(), current.start()));
    }

    private List<KeyCount> rankCandidates(int k) {
        IntSet candidates = new IntOpenHashSet(
                shards.stream().mapToInt(shard -> shard.getCandidates().size()).sum());
        shards.forEach(shard -> candidates.addAll(shard.getCandidates()));
        int[] keyIds = candidates.toIntArray();
        long[] counts = new long[keyIds.length];
        for (CountShard shard : shards) {
            for (int index = 0; index < keyIds.length; index++) {
                counts[index] += shard.getCount(keyIds[index]);
            }
        }
        return selectLargest(counts, index -> events.getKey(keyIds[index]), k);
    }

    /** Returns the first {@code k} keys with a positive count, in ranking order. {@code keys} names each index. */
    public static List<KeyCount> selectLargest(long[] counts, IntFunction<String> keys, int k) {
        long minCount = Math.max(1, findKthLargest(counts, k));
        List<KeyCount> entries = new ArrayList<>();
        for (int index = 0; index < counts.length; index++) {
            if (counts[index] >= minCount) {
                entries.add(new KeyCount(keys.apply(index), counts[index]));
            }
        }
        return entries.stream().sorted(RANKING_ORDER).limit(k).toList();
    }

    /** Returns 0 if there are fewer than {@code k} values. */
    private static long findKthLargest(long[] values, int k) {
        if (values.length < k) {
            return 0;
        }
        LongHeapPriorityQueue largest = new LongHeapPriorityQueue(Arrays.copyOf(values, k));
        for (int index = k; index < values.length; index++) {
            if (values[index] > largest.firstLong()) {
                largest.dequeueLong();
                largest.enqueue(values[index]);
            }
        }
        return largest.firstLong();
    }
}
