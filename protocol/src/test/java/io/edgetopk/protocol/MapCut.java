package io.edgetopk.protocol;

import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.ranking.EventCounts;
import io.edgetopk.protocol.site.Cut;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A cut over a copy of a map of counts.
 *
 * @param previous the preceding cut, or null if {@link #findGrown} cannot tell
 * @param findsLocators false for a store that finds no key by locator
 */
public record MapCut(Map<Key, Long> counts, Coverage coverage, MapCut previous, boolean findsLocators) implements Cut {
    public MapCut {
        counts = new HashMap<>(counts);
    }

    public MapCut(Map<Key, Long> counts, Coverage coverage, MapCut previous) {
        this(counts, coverage, previous, true);
    }

    /** Creates a cut of unit weights over all time. */
    public MapCut(Map<Key, Long> counts) {
        this(counts, Coverage.createAllTime(sumCounts(counts)), null);
    }

    public static long sumCounts(Map<Key, Long> counts) {
        return counts.values().stream().mapToLong(Long::longValue).sum();
    }

    /** Returns the top {@code k} of the summed counts, by brute force. */
    public static List<KeyCount> rankTotals(Collection<MapCut> cuts, int k) {
        Map<Key, Long> totals = new HashMap<>();
        cuts.forEach(cut -> cut.counts.forEach((key, count) -> totals.merge(key, count, Math::addExact)));
        return new MapCut(totals).findLargest(0, k);
    }

    /** Returns this cut as the successor of {@code cut}. */
    public MapCut follow(MapCut cut) {
        return new MapCut(counts, coverage, new MapCut(cut.counts, cut.coverage, null), findsLocators);
    }

    @Override
    public long getWatermark() {
        return coverage.watermark();
    }

    @Override
    public EventCounts getEventCounts() {
        return new EventCounts(
                Math.min(coverage.progress(), Cut.super.getEventCounts().counted()), 0, 0);
    }

    @Override
    public Coverage getCoverage() {
        return coverage;
    }

    @Override
    public long getCount(Key key) {
        return counts.getOrDefault(key, 0L);
    }

    private List<KeyCount> findLargest(long threshold, int limit) {
        PriorityQueue<KeyCount> largest = new PriorityQueue<>(KeyCount.RANKING_ORDER.reversed());
        streamAbove(threshold).forEach(key -> {
            if (largest.size() < limit) {
                largest.add(key);
            } else if (limit > 0 && KeyCount.RANKING_ORDER.compare(key, largest.element()) < 0) {
                largest.remove();
                largest.add(key);
            }
        });
        return largest.stream().sorted(KeyCount.RANKING_ORDER).toList();
    }

    @Override
    public LargestKeys findLargest(long threshold, int limit, long maxKeyBytes) {
        List<KeyCount> keys = findLargest(threshold, limit + 1);
        int keyCount = 0;
        for (long byteCount = 0; keyCount < Math.min(limit, keys.size()) && byteCount < maxKeyBytes; keyCount++) {
            byteCount += keys.get(keyCount).key().getLength();
        }
        return new LargestKeys(
                keys.subList(0, keyCount),
                keyCount < keys.size() ? keys.get(keyCount).count() : threshold,
                true);
    }

    @Override
    public boolean findsLocators(Locators function) {
        return findsLocators;
    }

    @Override
    public LocatedKeys findByLocators(Locators function, List<Key> locators) {
        Set<Key> locatorSet = Set.copyOf(locators);
        return findsLocators
                ? new LocatedKeys(
                        streamAbove(0)
                                .filter(key -> locatorSet.contains(function.computeLocator(key.key())))
                                .toList(),
                        0)
                : Cut.super.findByLocators(function, locators);
    }

    @Override
    public Optional<GrownKeys> findGrown(long previousProgress, long threshold, Offsets offsets, int limit) {
        if (previous == null || previous.coverage.progress() != previousProgress) {
            return Optional.empty();
        }
        List<KeyCount> grown = streamAbove(Math.min(threshold, offsets.getFloor()))
                .filter(key -> key.count() > previous.getCount(key.key()))
                .toList();
        return Optional.of(GrownKeys.select(grown, threshold, offsets));
    }

    private Stream<KeyCount> streamAbove(long threshold) {
        return counts.entrySet().stream()
                .filter(entry -> entry.getValue() > threshold)
                .map(entry -> new KeyCount(entry.getKey(), entry.getValue()));
    }
}
