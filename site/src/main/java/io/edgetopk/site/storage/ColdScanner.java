package io.edgetopk.site.storage;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Answers a query by joining all cold keys with the table.
 *
 * <p>The scan also records the largest cold counts and a tight bound on the others, so that later queries need no scan
 * unless the distribution is flat.
 */
final class ColdScanner {
    private static final int RECORDED_KEY_COUNT = 8192;

    private record Query(long cutWatermark, long threshold, int limit) {}

    private final Counts counts;
    private @Nullable Query lastQuery;
    private List<KeyCount> lastResult = List.of();
    private long scanCount;

    ColdScanner(Counts counts) {
        this.counts = counts;
    }

    long getScanCount() {
        return scanCount;
    }

    List<KeyCount> findLargest(long cutWatermark, long threshold, int limit) {
        var query = new Query(cutWatermark, threshold, limit);
        if (!query.equals(lastQuery)) {
            try {
                lastResult = scan(query);
            } catch (IOException e) {
                throw new UncheckedIOException("cannot read the cold counts", e);
            }
            lastQuery = query;
            scanCount++;
        }
        return lastResult;
    }

    private List<KeyCount> scan(Query query) throws IOException {
        CountTable table = counts.getTable();
        var largest = new Largest<KeyCount>(query.limit(), query.threshold());
        var largestCold = new Largest<RunEntry>(RECORDED_KEY_COUNT, 0);
        var joinedIds = new BitSet();
        long maxUnsealed = 0;
        RunCursor cursor = counts.getCold().openCursor();
        for (RunEntry entry = cursor.readNext(); entry != null; entry = cursor.readNext()) {
            ColdCount coldCount = ColdCount.fromValues(entry.values());
            long count = coldCount.getSealed(query.cutWatermark());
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
                        new ColdCount(largestCold.getFloor() + maxUnsealed, maxUnsealed, query.cutWatermark()));
        return largest.getItems();
    }
}
