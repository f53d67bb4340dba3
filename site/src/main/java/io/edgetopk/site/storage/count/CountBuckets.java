package io.edgetopk.site.storage.count;

import io.edgetopk.protocol.Key;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Selects the largest of distinct keys, and omits the keys of one count together. Unlike {@link KeySelection} it compares
 * no keys, so a tie of millions of them costs one comparison each and is not kept.
 */
final class CountBuckets {
    private final KeySelection.Query query;
    private final NavigableMap<Long, List<byte[]>> keysByCount = new TreeMap<>();
    private long maxOmittedCount;
    private int keyCount;
    private long keyBytes;

    CountBuckets(KeySelection.Query query) {
        this.query = query;
        maxOmittedCount = query.threshold();
    }

    /** Keeps a reference to {@code key}. */
    void offerKey(byte[] key, long count) {
        if (count <= maxOmittedCount) {
            return;
        }
        keysByCount.computeIfAbsent(count, unused -> new ArrayList<>()).add(key);
        keyCount++;
        keyBytes += key.length;
        while (keyCount > query.limit() || keyBytes > query.maxKeyBytes()) {
            Map.Entry<Long, List<byte[]>> smallest = keysByCount.pollFirstEntry();
            maxOmittedCount = smallest.getKey();
            keyCount -= smallest.getValue().size();
            smallest.getValue().forEach(omitted -> keyBytes -= omitted.length);
        }
    }

    long getMaxOmittedCount() {
        return maxOmittedCount;
    }

    /** Removes and returns every key above {@link #getMaxOmittedCount}, by descending count. */
    Map<Key, Long> takeCounts() {
        Map<Key, Long> counts = new LinkedHashMap<>();
        keysByCount
                .descendingMap()
                .forEach((count, keys) -> keys.forEach(key -> counts.put(Key.copyOf(key, 0, key.length), count)));
        keysByCount.clear();
        return counts;
    }
}
