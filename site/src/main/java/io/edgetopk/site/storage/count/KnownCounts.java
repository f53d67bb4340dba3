package io.edgetopk.site.storage.count;

import io.edgetopk.protocol.Key;
import io.edgetopk.site.storage.run.LargeCounts;
import io.edgetopk.site.storage.table.KeyHasher;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What is known of the counts at a view's cut without reading a run.
 *
 * @param coldBounds the bounds on the sums over the view's runs
 * @param scan the latest finished scan
 */
record KnownCounts(
        CountView view,
        KeyHasher hasher,
        LargeCounts coldBounds,
        @Nullable KeyScan scan,
        ColdCountCache cache) {

    /** A key's count is at least {@code lower}, its count in the tables, and at most {@code upper}. */
    record Range(long lower, long upper) {}

    /** The keys that {@link #getRanges} should get at a time: enough to overlap cache misses, and few enough for the cache. */
    static final int GROUP_SIZE = 128;

    Range getRange(Key key) {
        byte[] bytes = key.toByteArray();
        return getRange(key, bytes, hasher.computeHash(bytes));
    }

    /** Like {@link #getRange} for each of {@code keys}, and faster. */
    Range[] getRanges(List<Key> keys) {
        byte[][] bytes = new byte[keys.size()][];
        Arrays.setAll(bytes, index -> keys.get(index).toByteArray());
        int[] hashes = new int[bytes.length];
        Arrays.setAll(hashes, index -> hasher.computeHash(bytes[index]));
        view.getTables().forEach(table -> table.getDictionary().prefetchKeys(hashes));
        var ranges = new Range[bytes.length];
        Arrays.setAll(ranges, index -> getRange(keys.get(index), bytes[index], hashes[index]));
        return ranges;
    }

    private Range getRange(Key key, byte[] bytes, int hash) {
        long tableCount = view.getTableCount(hash, bytes);
        return new Range(tableCount, tableCount + getColdBound(key, hash));
    }

    /** Returns an upper bound on what the runs have of {@code key}. */
    long getColdBound(Key key, int hash) {
        return Math.min(coldBounds.getBound(hash), scan == null ? Long.MAX_VALUE : scan.getColdBound(view, key));
    }

    /** Returns the exact count of {@code key}, which has {@code range}, or null if that takes a lookup. */
    @Nullable
    Long findCount(Key key, Range range) {
        if (range.lower() == range.upper()) {
            return range.lower();
        }
        Long scannedCount = scan == null ? null : scan.findExactCount(view, key);
        if (scannedCount != null) {
            return scannedCount;
        }
        Long coldCount = cache.findCount(view, key);
        return coldCount == null ? null : range.lower() + coldCount;
    }

    /** Returns how many blocks a lookup of {@code key} reads, without those of runs that are newer than its cached count. */
    int estimateReadCount(Key key) {
        return cache.containsKey(key) ? 0 : view.runs().size();
    }
}
