package io.edgetopk.protocol.site;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.Locators;
import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.site.Cut.GrownKeys;
import io.edgetopk.protocol.site.Cut.LargestKeys;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds the keys that a certificate must account for: those above its border, and the dormant ones above their offsets.
 *
 * <p>A query for the largest keys would return every dormant key in every tick. So once there are any, this class keeps
 * the result of one query without them, and updates it with the keys that have grown.
 */
final class LargeKeyFinder {
    /** With more grown keys than this, a new query is no slower than an update. */
    private static final int MAX_GROWN_KEYS = 1_000_000;

    /**
     * The border grows with the total, and the planner takes it back by up to a fifth. The keys within this fraction of it are
     * kept, because a new query reads every dormant key.
     */
    private static final int BORDER_MARGIN_DIVISOR = 4;

    /**
     * What a report must deal with.
     *
     * @param largest has no dormant key, and its bound does not cover them
     * @param exceedingKeys the dormant keys whose counts exceed their offsets
     * @param grownDormantCount the number of dormant keys that are known to have grown since the previous cut
     */
    record Result(LargestKeys largest, List<KeyCount> exceedingKeys, int grownDormantCount) {}

    /** Invariant: at {@link #coverage}, these have every key above {@link #bound} that is not dormant. */
    private final Map<Key, KeyCount> largeKeys = new HashMap<>();

    private final NavigableSet<KeyCount> sortedKeys = new TreeSet<>(KeyCount.RANKING_ORDER);
    private final Map<Key, KeyCount> exceedingKeys = new LinkedHashMap<>();
    private @Nullable Coverage coverage;
    private long bound;

    /** True if the bound is where the latest query had to stop. Its keys are then sent before the next query. */
    private boolean isTruncated;

    private int grownDormantCount;

    /**
     * Returns the keys of {@code cut} above the planned border of {@code draft}.
     *
     * @param entryCounts the count of each of the draft's entries that has a name
     * @param maxNewKeys with {@code maxNewBytes}, how many keys without an entry are of use
     */
    Result find(
            Certificate draft, DormantOffsets offsets, Cut cut, long[] entryCounts, int maxNewKeys, long maxNewBytes) {
        long border = draft.getPlannedBorder();
        List<Key> entryKeys = draft.getKeys();
        int limit = entryKeys.size() + maxNewKeys;
        long maxBytes = entryKeys.stream()
                        .mapToLong(key -> key.isLocator() ? Locators.MAX_NAME_LENGTH : key.getLength())
                        .sum()
                + maxNewBytes
                + (draft.limits().allowsLocators() ? (long) maxNewKeys * Locators.MAX_NAME_LENGTH : 0);
        if (offsets.getKeyCount() == 0) {
            clear();
            return new Result(cut.findLargest(border, limit, maxBytes), List.of(), 0);
        }
        grownDormantCount = 0;
        boolean needsMoreKeys = bound > border && (!isTruncated || largeKeys.size() <= entryKeys.size());
        long threshold = border - border / BORDER_MARGIN_DIVISOR;
        if (needsMoreKeys || !update(cut, threshold, offsets)) {
            reload(cut, threshold, offsets, limit, maxBytes);
        }
        coverage = cut.getCoverage();
        // A key that was reactivated since the query may not have grown.
        Set<Key> entryKeySet = new HashSet<>(entryKeys);
        for (int index = 0; index < entryCounts.length; index++) {
            if (!entryKeys.get(index).isLocator()) {
                exceedingKeys.remove(entryKeys.get(index));
                putLargeKey(new KeyCount(entryKeys.get(index), entryCounts[index]));
            }
        }
        return new Result(
                takeLargest(border, offsets, entryKeySet, limit, maxBytes),
                List.copyOf(exceedingKeys.values()),
                grownDormantCount);
    }

    /** Returns false if the counts cannot be updated from the previous cut. */
    private boolean update(Cut cut, long threshold, DormantOffsets offsets) {
        Coverage next = cut.getCoverage();
        if (coverage == null || !next.isGrowthOf(coverage)) {
            return false;
        }
        isTruncated &= bound > threshold;
        bound = Math.max(bound, threshold);
        Optional<GrownKeys> grown = next.progress() == coverage.progress()
                ? Optional.of(GrownKeys.NONE)
                : cut.findGrown(coverage.progress(), bound, offsets, MAX_GROWN_KEYS);
        grown.ifPresent(found -> {
            found.keys().forEach(key -> putKey(key, offsets));
            grownDormantCount = found.dormantCount();
        });
        return grown.isPresent();
    }

    /**
     * Reads the dormant keys first, because the store limits the lookups of a query for the largest keys, and would raise
     * its bound over them. Asks for as many new keys as are dormant, so that a long backlog takes a logarithmic number of queries.
     */
    private void reload(Cut cut, long threshold, DormantOffsets offsets, int limit, long maxBytes) {
        clear();
        List<Key> dormantKeys = offsets.toList().stream().map(KeyCount::key).toList();
        long[] counts = cut.getCounts(dormantKeys);
        long dormantBytes = dormantKeys.stream().mapToLong(Key::getLength).sum();
        LargestKeys largest = cut.findLargest(threshold, limit + 2 * counts.length, maxBytes + 2 * dormantBytes);
        bound = largest.maxOmittedCount();
        isTruncated = bound > threshold;
        largest.keys().forEach(key -> putKey(key, offsets));
        for (int index = 0; index < counts.length; index++) {
            putKey(new KeyCount(dormantKeys.get(index), counts[index]), offsets);
        }
    }

    /** Also drops the keys that have become dormant, and those that the bound has passed. */
    private LargestKeys takeLargest(long border, DormantOffsets offsets, Set<Key> entryKeys, int limit, long maxBytes) {
        while (!sortedKeys.isEmpty() && sortedKeys.last().count() < bound) {
            removeLargeKey(sortedKeys.last().key());
        }
        List<KeyCount> keys = new ArrayList<>();
        long byteCount = 0;
        for (Iterator<KeyCount> iterator = sortedKeys.iterator(); iterator.hasNext(); ) {
            KeyCount next = iterator.next();
            if (!entryKeys.contains(next.key()) && offsets.find(next.key()) != DormantOffsets.NONE) {
                iterator.remove();
                largeKeys.remove(next.key());
            } else if (next.count() < border) {
                break;
            } else if (keys.size() == limit || byteCount >= maxBytes) {
                return new LargestKeys(keys, next.count(), false);
            } else {
                keys.add(next);
                byteCount += next.key().getLength();
            }
        }
        return new LargestKeys(keys, Math.max(bound, border), false);
    }

    private void putKey(KeyCount key, DormantOffsets offsets) {
        long offset = offsets.find(key.key());
        if (offset == DormantOffsets.NONE) {
            putLargeKey(key);
        } else if (key.count() > offset) {
            exceedingKeys.put(key.key(), key);
        }
    }

    private void putLargeKey(KeyCount key) {
        if (key.count() >= Math.max(1, bound) && !key.equals(largeKeys.get(key.key()))) {
            removeLargeKey(key.key());
            largeKeys.put(key.key(), key);
            sortedKeys.add(key);
        }
    }

    private void removeLargeKey(Key key) {
        KeyCount removed = largeKeys.remove(key);
        if (removed != null) {
            sortedKeys.remove(removed);
        }
    }

    private void clear() {
        coverage = null;
        largeKeys.clear();
        sortedKeys.clear();
        exceedingKeys.clear();
    }
}
