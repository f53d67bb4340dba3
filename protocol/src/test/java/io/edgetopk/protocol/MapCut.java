package io.edgetopk.protocol;

import io.edgetopk.protocol.site.Cut;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A cut over a copy of a map of counts. */
public record MapCut(Map<Key, Long> counts) implements Cut {
    public MapCut {
        counts = new HashMap<>(counts);
    }

    /** Returns the top {@code k} of the summed counts, by brute force. */
    public static List<KeyCount> rankTotals(Collection<MapCut> cuts, int k) {
        Map<Key, Long> totals = new HashMap<>();
        cuts.forEach(cut -> cut.counts.forEach((key, count) -> totals.merge(key, count, Math::addExact)));
        return new MapCut(totals).findLargest(0, k);
    }

    @Override
    public long getWatermark() {
        return counts.values().stream().mapToLong(Long::longValue).sum();
    }

    @Override
    public long getCount(Key key) {
        return counts.getOrDefault(key, 0L);
    }

    @Override
    public List<KeyCount> findLargest(long threshold, int limit) {
        return counts.entrySet().stream()
                .filter(entry -> entry.getValue() > threshold)
                .map(entry -> new KeyCount(entry.getKey(), entry.getValue()))
                .sorted(KeyCount.RANKING_ORDER)
                .limit(limit)
                .toList();
    }
}
