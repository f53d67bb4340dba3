package io.edgetopk.site.storage.count;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.site.Cut;
import io.edgetopk.site.storage.run.RunCursor;
import io.edgetopk.site.storage.run.RunEntry;
import io.edgetopk.site.storage.table.CountArray;
import io.edgetopk.site.storage.table.Delta;
import io.edgetopk.site.storage.table.LargestIds;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One pass over all keys of a ranking, for a query that the bound on the runs cannot answer. It has two results:
 *
 * <ul>
 *   <li>The largest counts in the runs, and a tight bound on the others. Skewed traffic then needs no second scan.
 *   <li>The largest keys of the cut. They also serve later cuts, for as long as few keys have grown.
 * </ul>
 *
 * <p>It reads one range of hashes in each step, so that queries, cuts and spills go on between the steps. The lock of
 * the {@link CountReader} guards it.
 */
final class KeyScan {
    /** A step takes about 20 ms. */
    private static final int ENTRIES_PER_STEP = 1 << 15;

    /** The most keys that a query examines besides those that it returns. */
    static final int MAX_EXTRA_KEYS = 8192;

    private static final long HASH_COUNT = 1L << Integer.SIZE;

    private final CutScope scope;
    private final KeyLimit maxKeptKeys;
    private final long growthEpoch;
    private final long spilledMaxSum;
    private final long runEntryCount;
    private final long hashesPerStep;
    private final CountBuckets largestCold;
    /** Finds the count that follows the query's last key. */
    private final LargestIds askedCounts;

    private final long recordedThreshold;
    /** Null once the scan is done, or its largest keys can serve no cut. */
    private @Nullable KeySelection largest;

    private boolean isObsolete;
    private long nextHash = Integer.MIN_VALUE;

    /** The keys that have grown since the scan began, or null if they are too many. */
    private @Nullable Set<Key> grownKeys = new LinkedHashSet<>();

    private long grownKeyBytes;

    // The results, by descending count.
    private Map<Key, Long> counts = Map.of();
    private Map<Key, Long> coldCounts = Map.of();
    private Optional<KeyCount> firstOmitted = Optional.empty();
    private long coldBound;
    private boolean hasUsefulColdBound;

    /** Records more than {@code query} needs, because its threshold may fall and its limit may rise, but at most {@code maxKeptKeys}. */
    KeyScan(CountView view, KeySelection.Query query, KeyLimit maxKeptKeys) {
        this.maxKeptKeys = maxKeptKeys;
        scope = view.scope();
        growthEpoch = view.growthEpoch();
        spilledMaxSum = view.spilledMaxSum();
        runEntryCount = view.getRunEntryCount();
        long entryCount = runEntryCount;
        for (TableCounts table : view.getTables()) {
            entryCount += table.getDictionary().openCursor(0).getRemainingCount();
        }
        hashesPerStep = Math.max(1, HASH_COUNT / (entryCount / ENTRIES_PER_STEP + 1));
        recordedThreshold = query.threshold() / 4;
        var recorded = new KeySelection.Query(
                recordedThreshold,
                (int) Math.min(maxKeptKeys.keyCount(), 2L * query.limit() + MAX_EXTRA_KEYS),
                Math.min(maxKeptKeys.keyBytes(), 2 * Math.min(query.maxKeyBytes(), Integer.MAX_VALUE) + (1 << 20)));
        largest = new KeySelection(recorded);
        largestCold = new CountBuckets(recorded);
        askedCounts = new LargestIds(query.limit(), query.threshold());
    }

    /** Returns true if the scan is short enough for a query to wait for it. */
    boolean isShort() {
        return hashesPerStep >= HASH_COUNT / 4;
    }

    boolean isDone() {
        return nextHash > Integer.MAX_VALUE;
    }

    /** Returns true if further steps remain. */
    boolean readStep(CountView view) throws IOException {
        int firstHash = (int) nextHash;
        int lastHash = (int) Math.min(Integer.MAX_VALUE, nextHash + hashesPerStep - 1);
        RunCursor merged = view.openCursor(firstHash, lastHash);
        for (RunEntry entry = merged.readNext(); entry != null; entry = merged.readNext()) {
            if (largest != null) {
                largest.offerKey(entry.key(), entry.values()[0]);
            }
            askedCounts.offerId(0, entry.values()[0]);
            largestCold.offerKey(entry.key(), entry.values()[1]);
        }
        nextHash = lastHash + 1L;
        if (isDone()) {
            collectResults();
        }
        return !isDone();
    }

    /** Notes the keys that {@code update} raises. */
    void recordGrowth(TableCounts.Update update) {
        for (CountArray.Change change : update.changes()) {
            if (grownKeys == null || change.sign() < 0) {
                continue;
            }
            if (grownKeys.size() + change.delta().getEntryCount() > Math.min(MAX_EXTRA_KEYS, maxKeptKeys.keyCount())) {
                grownKeys = null;
                return;
            }
            for (var cursor = change.delta().openCursor(); cursor.getId() != Delta.Cursor.END; cursor.advance()) {
                Key key = update.table().getKey(cursor.getId());
                grownKeyBytes += grownKeys.add(key) ? key.getLength() : 0;
                if (grownKeyBytes > maxKeptKeys.keyBytes()) {
                    grownKeys = null;
                    return;
                }
            }
        }
    }

    /** Frees the largest keys once they can serve neither the cut of {@code view} nor a later one. */
    void discardObsoleteKeys(CountView view) {
        if (getGrownKeys(view) == null) {
            isObsolete = true;
            largest = null;
            counts = Map.of();
        }
    }

    /** Returns the keys whose count may have grown since the scan, or null if they are unknown. */
    @Nullable
    Set<Key> getGrownKeys(CountView view) {
        if (isObsolete) {
            return null;
        } else if (view.scope().equals(scope)) {
            return Set.of();
        }
        return view.growthEpoch() == growthEpoch ? grownKeys : null;
    }

    /** Returns the largest keys with their counts. A key that has not grown has at most that count now. */
    Map<Key, Long> getCounts() {
        return counts;
    }

    /** Returns the count of {@code key} if the scan has it, and it has not changed since. */
    @Nullable
    Long findExactCount(CountView view, Key key) {
        Set<Key> grown = getGrownKeys(view);
        return grown == null || grown.contains(key) || view.scope().firstPane() != scope.firstPane()
                ? null
                : counts.get(key);
    }

    /** Returns the result of {@code selection}, to which the largest and the grown keys have been offered. */
    Cut.LargestKeys createResult(KeySelection selection) {
        firstOmitted.ifPresent(selection::omitFrom);
        return selection.createResult(recordedThreshold);
    }

    /** Returns the keys that can have more than {@code bound} in the runs. */
    List<Key> listColdKeys(CountView view, long bound) {
        return coldCounts.entrySet().stream()
                .takeWhile(entry -> entry.getValue() + getAddedBound(view) > bound)
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Returns an upper bound on what the runs have of any key that {@link #listColdKeys} cannot list. */
    long getColdBound(CountView view) {
        return coldBound + getAddedBound(view);
    }

    long getColdBound(CountView view, Key key) {
        return coldCounts.getOrDefault(key, coldBound) + getAddedBound(view);
    }

    /**
     * Returns false if the cold counts were as large as those that the query asked for, as in a flood of single-use
     * keys. Another scan would then find no better bound, until the runs have doubled.
     */
    boolean isWorthRepeating(CountView view) {
        return hasUsefulColdBound || view.getRunEntryCount() >= 2 * runEntryCount;
    }

    private long getAddedBound(CountView view) {
        return view.spilledMaxSum() - spilledMaxSum;
    }

    private void collectResults() {
        if (largest != null) {
            counts = new LinkedHashMap<>();
            largest.createResult(0).keys().forEach(entry -> counts.put(entry.key(), entry.count()));
            firstOmitted = largest.findFirstOmitted();
            largest = null;
        }
        coldCounts = largestCold.takeCounts();
        coldBound = largestCold.getMaxOmittedCount();
        askedCounts.selectIds();
        hasUsefulColdBound = coldBound < askedCounts.getFloor();
    }
}
