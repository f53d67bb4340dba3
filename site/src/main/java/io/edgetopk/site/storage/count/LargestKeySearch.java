package io.edgetopk.site.storage.count;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.site.Cut;
import io.edgetopk.site.storage.table.CountArray;
import io.edgetopk.site.storage.table.KeyArena;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/**
 * One call of {@link Cut#findLargest}, by the threshold algorithm (Fagin, Lotem and Naor, 2001): it takes the largest keys
 * of each table and of the runs, and the sum of the next counts bounds every other key. If that bound is too high, it
 * returns the keys above it.
 *
 * <p>It reads no run. A result is valid only if {@link #takeMissingKeys} is empty after it. Otherwise the caller looks
 * those keys up, and asks again.
 */
final class LargestKeySearch {
    /** A scan starts after its query and gets one step between two queries, so long ones would delay it. */
    private static final int MAX_BLOCK_READS_DURING_SCAN = 4096;

    /** Reading this many keys in order takes about as long as finding one by its id. */
    private static final int SEQUENTIAL_KEYS_PER_LOOKUP = 32;

    private final KeySelection.Query query;
    private final LargeColdKeys.Selection largeColdKeys;
    private final int extraKeyCount;
    private final long extraKeyBytes;
    private final boolean isScanRunning;
    private final Map<Key, Long> lookedUpCounts = new HashMap<>();
    private final Set<Key> missingKeys = new LinkedHashSet<>();
    private long readCount;
    private long readKeyBytes;

    /** What the keys that the latest pass has left to a later query would take in the cache. */
    private long deferredBytes;

    private boolean isBoundTooHigh;

    LargestKeySearch(
            KeySelection.Query query,
            LargeColdKeys.Selection largeColdKeys,
            KeyLimit maxKeptKeys,
            boolean isScanRunning) {
        extraKeyCount = Math.min(KeyScan.MAX_EXTRA_KEYS, maxKeptKeys.keyCount());
        extraKeyBytes = Math.min(ColdCountCache.SPARE_BYTES, maxKeptKeys.keyBytes());
        this.query = query;
        this.largeColdKeys = largeColdKeys;
        this.isScanRunning = isScanRunning;
    }

    Cut.LargestKeys findKeys(KnownCounts known) {
        Cut.LargestKeys result = findWithBounds(known);
        return query.isAnsweredBy(result) && result.tiesInKeyOrder() ? result : improveWithScan(known, result);
    }

    /** Returns the answer from the latest scan if it is at least as good as {@code bounded}. */
    Cut.LargestKeys improveWithScan(KnownCounts known, Cut.LargestKeys bounded) {
        KeyScan scan = known.scan();
        Set<Key> grownKeys = scan == null ? null : scan.getGrownKeys(known.view());
        if (scan == null || grownKeys == null) {
            return bounded;
        }
        var selection = new KeySelection(query);
        for (Key key : grownKeys) {
            offerKey(known, selection, key, known.getRange(key));
        }
        for (Map.Entry<Key, Long> entry : scan.getCounts().entrySet()) {
            if (!selection.acceptsCount(entry.getValue())) {
                break;
            }
            offerKey(known, selection, entry.getKey(), known.getRange(entry.getKey()));
        }
        Cut.LargestKeys scanned = scan.createResult(selection);
        boolean isBetter = query.isAnsweredBy(scanned)
                || (!query.isAnsweredBy(bounded) && scanned.maxOmittedCount() <= bounded.maxOmittedCount());
        return isBetter ? scanned : bounded;
    }

    List<Key> takeMissingKeys() {
        List<Key> keys = List.copyOf(missingKeys);
        missingKeys.clear();
        return keys;
    }

    void addCounts(List<Key> keys, long[] counts) {
        for (int index = 0; index < counts.length; index++) {
            lookedUpCounts.put(keys.get(index), counts[index]);
        }
    }

    /** Returns true if the query lacks only lookups that the cache can hold, so that repeating it completes its answer. */
    boolean isCompletedByRepetition(long spareCacheBytes) {
        return !isBoundTooHigh
                && deferredBytes > 0
                && deferredBytes + ColdCountCache.estimateBytes(lookedUpCounts.keySet()) <= spareCacheBytes / 2;
    }

    private Cut.LargestKeys findWithBounds(KnownCounts known) {
        CountView view = known.view();
        List<TableCounts> tables = view.getTables();
        if (tables.size() == 1 && view.runs().isEmpty()) {
            return findInTable(tables.get(0));
        }
        long coldBound = largeColdKeys.getBound(view);
        List<Key> coldKeys = largeColdKeys.keys();
        KeyScan scan = known.scan();
        if (scan != null && Math.max(query.threshold() / 2, scan.getColdBound(view)) < coldBound) {
            coldBound = Math.max(query.threshold() / 2, scan.getColdBound(view));
            coldKeys = scan.listColdKeys(view, coldBound);
        }
        long tableThreshold = Math.max(0, query.threshold() - coldBound) / tables.size();
        int depth = (int) Math.min(Integer.MAX_VALUE, (long) query.limit() + extraKeyCount);
        long unseenBound = coldBound;
        long candidateCount = coldKeys.size();
        List<Supplier<List<Key>>> candidates = new ArrayList<>(); // Lazy, because the keys can be long.
        for (TableCounts table : tables) {
            int[] ids = table.getSealedCounts().findLargest(tableThreshold, depth);
            long tableBound = ids.length < depth
                    ? tableThreshold
                    : table.getSealedCounts().getCount(ids[depth - 1]);
            unseenBound += tableBound;
            candidateCount += ids.length;
            // Beside cold counts, a tie at the table's bound is covered by unseenBound, and cannot be listed.
            long maxCoveredCount = coldBound > 0 ? tableBound : 0;
            int[] uncoveredIds = Arrays.stream(ids)
                    .takeWhile(id -> table.getSealedCounts().getCount(id) > maxCoveredCount)
                    .toArray();
            addGroups(
                    candidates,
                    uncoveredIds.length,
                    (start, end) -> table.getKeys(Arrays.copyOfRange(uncoveredIds, start, end)));
        }
        addGroups(candidates, coldKeys.size(), coldKeys::subList);
        isBoundTooHigh = unseenBound > query.threshold();
        boolean needsScan = isScanRunning || (isBoundTooHigh && candidateCount < query.limit());
        return selectKeys(
                known, candidates, unseenBound, needsScan ? MAX_BLOCK_READS_DURING_SCAN : CountReader.MAX_BLOCK_READS);
    }

    private static void addGroups(
            List<Supplier<List<Key>>> groups, int keyCount, BiFunction<Integer, Integer, List<Key>> keyReader) {
        for (int index = 0; index < keyCount; index += KnownCounts.GROUP_SIZE) {
            int start = index;
            groups.add(() -> keyReader.apply(start, Math.min(keyCount, start + KnownCounts.GROUP_SIZE)));
        }
    }

    /** Needs no lookup for a key that the bound covers. Beyond a number of lookups it raises the bound instead. */
    private Cut.LargestKeys selectKeys(
            KnownCounts known, List<Supplier<List<Key>>> candidates, long unseenBound, int maxReadCount) {
        var selection = new KeySelection(query);
        long bound = unseenBound;
        deferredBytes = 0;
        for (Supplier<List<Key>> group : candidates) {
            List<Key> keys = group.get();
            KnownCounts.Range[] ranges = known.getRanges(keys);
            for (int index = 0; index < ranges.length; index++) {
                Key key = keys.get(index);
                KnownCounts.Range range = ranges[index];
                if (range.lower() == range.upper()) {
                    selection.offerKey(key.toByteArray(), range.lower());
                } else if (range.upper() > unseenBound && selection.acceptsCount(range.upper())) {
                    boolean isKnown = lookedUpCounts.containsKey(key)
                            || missingKeys.contains(key)
                            || known.findCount(key, range) != null;
                    if (isKnown || (range.upper() > bound && reserveLookup(known, key, maxReadCount))) {
                        offerKey(known, selection, key, range);
                    } else {
                        bound = Math.max(bound, range.upper());
                        deferredBytes += ColdCountCache.estimateBytes(List.of(key));
                    }
                }
            }
        }
        return selection.createResult(bound);
    }

    /** Returns false if the query has used up its reads, or the memory for their keys. */
    private boolean reserveLookup(KnownCounts known, Key key, int maxReadCount) {
        int keyReadCount = known.estimateReadCount(key);
        if (keyReadCount == 0) {
            return true;
        } else if (readCount + keyReadCount > maxReadCount || readKeyBytes - extraKeyBytes > query.maxKeyBytes()) {
            return false;
        }
        readCount += keyReadCount;
        readKeyBytes += key.getLength();
        return true;
    }

    /** Offers a missing key with its lower bound, so that the pass asks for no key which that already excludes. */
    private void offerKey(KnownCounts known, KeySelection selection, Key key, KnownCounts.Range range) {
        Long count = lookedUpCounts.get(key);
        count = count == null ? known.findCount(key, range) : count;
        if (count == null) {
            missingKeys.add(key);
        }
        selection.offerKey(key.toByteArray(), count == null ? range.lower() : count);
    }

    private Cut.LargestKeys findInTable(TableCounts table) {
        CountArray counts = table.getSealedCounts();
        var selection = new KeySelection(query);
        int[] ids = counts.findLargest(query.threshold(), (int) Math.min(Integer.MAX_VALUE, query.limit() + 1L));
        for (int index = 0; index < ids.length && selection.acceptsCount(counts.getCount(ids[index])); ) {
            int end = Math.min(ids.length, index + KnownCounts.GROUP_SIZE);
            for (byte[] key : table.getDictionary().getKeys(Arrays.copyOfRange(ids, index, end))) {
                selection.offerKey(key, counts.getCount(ids[index++]));
            }
        }
        long unseenBound = ids.length > query.limit() ? counts.getCount(ids[query.limit()]) : 0;
        Cut.LargestKeys result = selection.createResult(unseenBound);
        if (result.tiesInKeyOrder()) {
            return result;
        }
        // The limit ends within a tie, so every key of the tie is a candidate.
        IntArrayList tiedIds = counts.listIdsAbove(unseenBound - 1);
        KeyArena.Cursor keys = table.getDictionary().openCursor(0);
        int lastId = keys.getRemainingCount() - 1;
        boolean isDense = tiedIds.size() > lastId / SEQUENTIAL_KEYS_PER_LOOKUP;
        tiedIds.forEach(id -> selection.offerKey(
                isDense
                        ? keys.readKeyBefore(lastId - id)
                        : table.getDictionary().getKey(id),
                counts.getCount(id)));
        return selection.createResult(0);
    }
}
