package io.edgetopk.site.storage.table;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayList;
import java.util.List;

/**
 * The count of each key id, as the sum of some deltas. Not thread-safe.
 *
 * <p>The ids whose count passes a floor are noted as they change, so that {@link #findLargest} rarely scans.
 */
public final class CountArray {
    /** The memory of an array with a single count. */
    public static final int MIN_BYTES = PageMemory.PAGE_BYTES;

    private static final int MIN_LARGE_ID_COUNT = 1024;

    /** A delta that enters the sum, or with a {@code sign} of -1 leaves it. */
    public record Change(Delta delta, int sign) {}

    private final PageMemory memory;
    private final List<CountSegment> segments = new ArrayList<>();

    /** Holds every id whose count is greater than {@link #floor}, and none whose count is less. */
    private IntOpenHashSet largeIds = new IntOpenHashSet();

    private long floor = Long.MAX_VALUE;
    private int maxLargeIdCount;

    public CountArray(PageMemory memory) {
        this.memory = memory;
    }

    /**
     * Applies {@code changes} in order, one segment at a time. A delta's ids are far apart, so each would otherwise be a
     * cache miss, and the segment stays in the cache for all deltas.
     */
    public void applyChanges(List<Change> changes) {
        List<Delta.Cursor> cursors =
                changes.stream().map(change -> change.delta().openCursor()).toList();
        long entryCount = changes.stream()
                .mapToLong(change -> change.delta().getEntryCount())
                .sum();
        for (int index = 0; cursors.stream().anyMatch(cursor -> cursor.getId() != Delta.Cursor.END); index++) {
            if (index == segments.size()) {
                segments.add(new CountSegment(memory, index * CountSegment.SIZE, 0));
            }
            segments.get(index).prefetchIfDense(entryCount / segments.size());
            for (int changeIndex = 0; changeIndex < changes.size(); changeIndex++) {
                addToSegment(
                        index,
                        cursors.get(changeIndex),
                        changes.get(changeIndex).sign());
            }
        }
    }

    /** Returns 0 for any id that has no count, and for {@link KeyDictionary#NO_ID}. */
    public long getCount(int id) {
        return id < 0 || id / CountSegment.SIZE >= segments.size()
                ? 0
                : segments.get(id / CountSegment.SIZE).getCount(id);
    }

    /** Returns at most {@code limit} ids whose count is greater than {@code threshold}, by descending count. */
    public int[] findLargest(long threshold, int limit) {
        if (threshold < floor && largeIds.size() < limit) {
            rebuildLargeIds(threshold, limit);
        }
        var largest = new LargestIds(limit, threshold);
        largeIds.forEach(id -> largest.offerId(id, getCount(id)));
        return largest.selectIds();
    }

    /** Returns, in ascending order, the ids whose count is greater than {@code threshold}. */
    public IntArrayList listIdsAbove(long threshold) {
        var ids = new IntArrayList();
        if (threshold >= floor) {
            largeIds.intStream().filter(id -> getCount(id) > threshold).sorted().forEach(ids::add);
        } else {
            segments.forEach(segment -> segment.scanCounts(() -> threshold, (id, count) -> ids.add(id)));
        }
        return ids;
    }

    /** Sets all counts to 0, and frees their memory. */
    public void clear() {
        segments.forEach(CountSegment::freePages);
        segments.clear();
        clearLargeIds();
    }

    private void addToSegment(int index, Delta.Cursor cursor, int sign) {
        for (int id; (id = cursor.getId()) / CountSegment.SIZE == index; ) {
            segments.get(index).addSmallAmounts(cursor, sign, floor);
            if (cursor.getId() == id) {
                addAmount(id, sign * cursor.getAmount());
                cursor.advance();
            }
        }
    }

    private void addAmount(int id, long amount) {
        CountSegment segment = segments.get(id / CountSegment.SIZE);
        long previous = segment.getCount(id);
        long sum = previous + amount;
        segments.set(id / CountSegment.SIZE, segment.setCount(id, sum));
        if (previous <= floor && sum > floor && largeIds.add(id) && largeIds.size() > maxLargeIdCount) {
            clearLargeIds(); // The next query scans, and chooses a higher floor.
        } else if (previous >= floor && sum < floor) {
            largeIds.remove(id);
        }
    }

    /** Chooses a floor with some margin below what this query needs, so that similar queries need no scan. */
    private void rebuildLargeIds(long threshold, int limit) {
        int capacity = (int) Math.min(Math.max(2L * limit, MIN_LARGE_ID_COUNT), Integer.MAX_VALUE);
        var largest = new LargestIds(capacity, threshold / 2);
        segments.forEach(segment -> segment.scanCounts(largest::getFloor, largest::offerId));
        largeIds = new IntOpenHashSet(largest.selectIds());
        floor = largest.getFloor();
        maxLargeIdCount = 4 * Math.max(largeIds.size(), MIN_LARGE_ID_COUNT);
    }

    private void clearLargeIds() {
        floor = Long.MAX_VALUE;
        largeIds.clear();
    }
}
