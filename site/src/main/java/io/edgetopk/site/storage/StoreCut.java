package io.edgetopk.site.storage;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.site.Cut;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Queries on the sealed counts.
 *
 * <p>{@link #findLargest} is the threshold algorithm (Fagin, Lotem and Naor, 2001): it reads the table by descending
 * count, and stops when the next count plus the bound on cold counts cannot enter the result. If that does not happen
 * soon, it scans the cold keys.
 */
final class StoreCut implements Cut {
    /** How many keys beyond its limit a query looks up on disk before it scans instead. */
    private static final int MAX_EXTRA_LOOKUPS = 8192;

    private final Counts counts;
    private final ColdScanner scanner;
    private final long watermark;
    private ColdScanner.Result scanResult = new ColdScanner.Result(Map.of(), Long.MAX_VALUE);
    private boolean replaced;

    StoreCut(Counts counts, ColdScanner scanner, long watermark) {
        this.counts = counts;
        this.scanner = scanner;
        this.watermark = watermark;
    }

    /** Makes later queries fail, because the sealed counts now belong to another watermark. */
    void markReplaced() {
        replaced = true;
    }

    @Override
    public long getWatermark() {
        return watermark;
    }

    @Override
    public long getCount(Key key) {
        checkLatest();
        Long scannedCount = scanResult.counts().get(key);
        return scannedCount == null ? getTableCount(key) + getColdCount(key) : scannedCount;
    }

    @Override
    public List<KeyCount> findLargest(long threshold, int limit) {
        checkLatest();
        if (threshold < 0 || limit < 0) {
            throw new IllegalArgumentException(
                    "threshold=" + threshold + " and limit=" + limit + " must not be negative");
        }
        List<KeyCount> largest = counts.getCold().isEmpty()
                ? findInTable(threshold, limit)
                : scanResult
                        .findLargest(threshold, limit)
                        .or(() -> findWithBound(threshold, limit))
                        .orElseGet(() -> findWithScan(threshold, limit));
        counts.recordResultSize(largest.size());
        return largest;
    }

    private List<KeyCount> findInTable(long threshold, int limit) {
        CountTable table = counts.getTable();
        List<KeyCount> largest = new ArrayList<>();
        for (int id : table.getCounts().findLargest(threshold, limit)) {
            largest.add(new KeyCount(table.getKey(id), table.getCounts().getSealed(id)));
        }
        return largest;
    }

    /** Returns nothing if the bound on cold counts is too high to exclude the other keys. */
    private Optional<List<KeyCount>> findWithBound(long threshold, int limit) {
        var largest = new Largest<KeyCount>(limit, threshold);
        Set<Key> offeredKeys = new HashSet<>();
        long bound = counts.getCold().getBound(watermark);
        counts.getCold().getKnownCounts().forEach((key, coldCount) -> {
            long count = coldCount.getSealed(watermark) + getTableCount(key);
            if (count > largest.getFloor() && offeredKeys.add(key)) {
                largest.add(new KeyCount(key, count), count);
            }
        });
        long tableThreshold = Math.max(0, threshold - bound);
        int maxIdCount = (int) Math.min(Integer.MAX_VALUE, limit + (bound == 0 ? 1L : MAX_EXTRA_LOOKUPS));
        CountTable table = counts.getTable();
        int[] ids = table.getCounts().findLargest(tableThreshold, maxIdCount);
        // An upper bound on the table count of every key that is not offered yet.
        long remainingCount = tableThreshold;
        for (int id : ids) {
            long tableCount = table.getCounts().getSealed(id);
            if (tableCount + bound <= largest.getFloor()) {
                return Optional.of(largest.getItems());
            }
            Key key = table.getKey(id);
            long count = tableCount + getColdCount(key);
            if (count > largest.getFloor() && offeredKeys.add(key)) {
                largest.add(new KeyCount(key, count), count);
            }
            remainingCount = ids.length == maxIdCount ? tableCount : tableThreshold;
        }
        return remainingCount + bound <= largest.getFloor() ? Optional.of(largest.getItems()) : Optional.empty();
    }

    private List<KeyCount> findWithScan(long threshold, int limit) {
        try {
            scanResult = scanner.scanKeys(watermark, threshold, limit);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read the cold counts", e);
        }
        return scanResult.findLargest(threshold, limit).orElseThrow();
    }

    private long getTableCount(Key key) {
        int id = counts.getTable().findId(key);
        return id == KeyDictionary.NO_ID ? 0 : counts.getTable().getCounts().getSealed(id);
    }

    private long getColdCount(Key key) {
        try {
            return counts.getCold().getCount(key).getSealed(watermark);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read a cold count", e);
        }
    }

    private void checkLatest() {
        if (replaced) {
            throw new IllegalStateException("the cut at watermark=" + watermark + " was replaced by a later one");
        }
    }
}
