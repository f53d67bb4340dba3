package io.edgetopk.site.storage;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import java.io.IOException;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Answers a query by joining all cold keys with the table.
 *
 * <p>The scan also records the largest cold counts and a tight bound on the others, so that later queries need no scan
 * unless the distribution is flat.
 */
final class ColdScanner {
    private static final int MIN_RECORDED_KEY_COUNT = 8192;

    /**
     * The largest keys of one cut.
     *
     * @param counts by descending count
     * @param floor an upper bound on the count of every other key
     */
    record Result(Map<Key, Long> counts, long floor) {
        /** Returns the answer to a query at the same cut, or nothing if it needs keys that are not here. */
        Optional<List<KeyCount>> findLargest(long threshold, int limit) {
            if (threshold < floor && limit > counts.size()) {
                return Optional.empty();
            }
            return Optional.of(counts.entrySet().stream()
                    .limit(limit)
                    .filter(entry -> entry.getValue() > threshold)
                    .map(entry -> new KeyCount(entry.getKey(), entry.getValue()))
                    .toList());
        }
    }

    private final Counts counts;
    private long scanCount;

    ColdScanner(Counts counts) {
        this.counts = counts;
    }

    long getScanCount() {
        return scanCount;
    }

    /** Returns more than the query needs, because a coordinator that holds the cut asks for ever more keys. */
    Result scanKeys(long cutWatermark, long threshold, int limit) throws IOException {
        scanCount++;
        CountTable table = counts.getTable();
        var largest = new Largest<KeyCount>(
                (int) Math.min(Integer.MAX_VALUE, 2L * limit + MIN_RECORDED_KEY_COUNT), threshold / 2);
        var largestCold = new Largest<RunEntry>(Math.max(MIN_RECORDED_KEY_COUNT, counts.getHotKeyCount()), 0);
        var joinedIds = new BitSet();
        long maxUnsealed = 0;
        RunCursor cursor = counts.getCold().openCursor();
        for (RunEntry entry = cursor.readNext(); entry != null; entry = cursor.readNext()) {
            ColdCount coldCount = ColdCount.fromValues(entry.values());
            long count = coldCount.getSealed(cutWatermark);
            maxUnsealed = Math.max(maxUnsealed, coldCount.total() - count);
            if (count > largestCold.getFloor()) {
                largestCold.add(entry, count);
            }
            int id = table.getDictionary().findId(entry.hash(), entry.key());
            if (id != KeyDictionary.NO_ID) {
                joinedIds.set(id);
                count += table.getCounts().getSealed(id);
            }
            if (count > largest.getFloor()) {
                largest.add(new KeyCount(Key.copyOf(entry.key(), 0, entry.key().length), count), count);
            }
        }
        for (int id = joinedIds.nextClearBit(0); id < table.getKeyCount(); id = joinedIds.nextClearBit(id + 1)) {
            long count = table.getCounts().getSealed(id);
            if (count > largest.getFloor()) {
                largest.add(new KeyCount(table.getKey(id), count), count);
            }
        }
        counts.getCold()
                .setScanResult(
                        largestCold.getItems(),
                        new ColdCount(largestCold.getFloor() + maxUnsealed, maxUnsealed, cutWatermark));
        Map<Key, Long> largestCounts = new LinkedHashMap<>();
        largest.getItems().forEach(entry -> largestCounts.put(entry.key(), entry.count()));
        return new Result(largestCounts, largest.getFloor());
    }
}
