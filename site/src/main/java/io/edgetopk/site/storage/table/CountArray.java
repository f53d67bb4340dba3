package io.edgetopk.site.storage.table;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The count of each key id, as the sum of some deltas. Not thread-safe.
 *
 * <p>A ranking can have few of the ids of the dictionary that all share. So a range of ids gets a {@link CountSegment} only
 * when that is smaller than its part of the {@link SparseCounts}.
 *
 * <p>The ids whose count passes a floor are noted as they change, so that {@link #findLargest} rarely scans.
 */
public final class CountArray {
    /** The memory of an array with a single count. */
    public static final int MIN_BYTES = PageMemory.PAGE_BYTES;

    private static final int MIN_LARGE_ID_COUNT = 1024;

    /** A sparse count takes about 16 bytes, and a segment 1 for each id. */
    private static final int MAX_SPARSE_IDS_PER_SEGMENT = CountSegment.SIZE / 16;

    /** A delta that enters the sum, or with a {@code sign} of -1 leaves it. */
    public record Change(Delta delta, int sign) {}

    private final PageMemory memory;
    private final SparseCounts sparse;

    /** Null where the counts are in {@link #sparse}. */
    private final List<@Nullable CountSegment> segments = new ArrayList<>();

    /** For each of those, the number of its counts. */
    private final IntArrayList sparseIdCounts = new IntArrayList();

    /** Holds every id whose count is greater than {@link #floor}, and none whose count is less. */
    private IntOpenHashSet largeIds = new IntOpenHashSet();

    private long floor = Long.MAX_VALUE;
    private int maxLargeIdCount;

    public CountArray(PageMemory memory) {
        this.memory = memory;
        sparse = new SparseCounts(memory);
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
                segments.add(null);
                sparseIdCounts.add(0);
            }
            CountSegment segment = segments.get(index);
            if (segment != null) {
                segment.prefetchIfDense(entryCount / segments.size());
            }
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
        if (id < 0 || id / CountSegment.SIZE >= segments.size()) {
            return 0;
        }
        CountSegment segment = segments.get(id / CountSegment.SIZE);
        return segment == null ? sparse.getCount(id) : segment.getCount(id);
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
            scanCounts(() -> threshold, (id, count) -> ids.add(id));
            ids.unstableSort(null);
        }
        return ids;
    }

    /** Sets all counts to 0, and frees their memory. */
    public void clear() {
        segments.stream().filter(Objects::nonNull).forEach(CountSegment::freePages);
        segments.clear();
        sparseIdCounts.clear();
        sparse.clear();
        clearLargeIds();
    }

    private void addToSegment(int index, Delta.Cursor cursor, int sign) {
        for (int id; (id = cursor.getId()) / CountSegment.SIZE == index; ) {
            CountSegment segment = segments.get(index);
            if (segment != null) {
                segment.addSmallAmounts(cursor, sign, floor);
            }
            if (cursor.getId() == id) {
                addAmount(id, sign * cursor.getAmount());
                cursor.advance();
            }
        }
    }

    private void addAmount(int id, long amount) {
        long previous = getCount(id);
        long sum = previous + amount;
        int index = id / CountSegment.SIZE;
        CountSegment segment = segments.get(index);
        int sparseIdCount = sparseIdCounts.getInt(index) + Long.signum(sum) - Long.signum(previous);
        if (segment == null && sparseIdCount <= MAX_SPARSE_IDS_PER_SEGMENT && sum <= SparseCounts.MAX_COUNT) {
            sparse.setCount(id, sum);
            sparseIdCounts.set(index, sparseIdCount);
        } else {
            segments.set(index, (segment == null ? extractSegment(index) : segment).setCount(id, sum));
        }
        if (previous <= floor && sum > floor && largeIds.add(id) && largeIds.size() > maxLargeIdCount) {
            clearLargeIds(); // The next query scans, and chooses a higher floor.
        } else if (previous >= floor && sum < floor) {
            largeIds.remove(id);
        }
    }

    /** Moves the counts of the segment at {@code index} out of {@link #sparse}. */
    private CountSegment extractSegment(int index) {
        var ids = new IntArrayList(sparseIdCounts.getInt(index));
        sparse.scanCounts((id, count) -> {
            if (id / CountSegment.SIZE == index) {
                ids.add(id);
            }
        });
        var segment = new CountSegment(memory, index * CountSegment.SIZE, 0);
        for (int id : ids.toIntArray()) {
            segment = segment.setCount(id, sparse.getCount(id));
            sparse.setCount(id, 0);
        }
        return segment;
    }

    /** Visits the ids whose count is greater than {@code threshold}, which may rise meanwhile. */
    private void scanCounts(LongSupplier threshold, DeltaMerger.EntryHandler handler) {
        segments.stream().filter(Objects::nonNull).forEach(segment -> segment.scanCounts(threshold, handler));
        sparse.scanCounts((id, count) -> {
            if (count > threshold.getAsLong()) {
                handler.handleEntry(id, count);
            }
        });
    }

    /** Chooses a floor with some margin below what this query needs, so that similar queries need no scan. */
    private void rebuildLargeIds(long threshold, int limit) {
        int capacity = (int) Math.min(Math.max(2L * limit, MIN_LARGE_ID_COUNT), Integer.MAX_VALUE);
        var largest = new LargestIds(capacity, threshold / 2);
        scanCounts(largest::getFloor, largest::offerId);
        largeIds = new IntOpenHashSet(largest.selectIds());
        floor = largest.getFloor();
        maxLargeIdCount = 4 * Math.max(largeIds.size(), MIN_LARGE_ID_COUNT);
    }

    private void clearLargeIds() {
        floor = Long.MAX_VALUE;
        largeIds.clear();
    }
}
