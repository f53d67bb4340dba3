package io.edgetopk.site.storage.table;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;

/**
 * The count of each key id, as the sum of some deltas. Not thread-safe.
 *
 * <p>A segment of ids takes 16 bits a count until one of them needs 64. The ids whose count passes a floor are noted as
 * they change, so that {@link #findLargest} rarely scans.
 */
public final class CountArray {
    /** The memory of an array with a single, large count. */
    public static final int MIN_BYTES = 2 * PageMemory.PAGE_BYTES;

    private static final int SEGMENT_SIZE = PageMemory.PAGE_BYTES / Long.BYTES;
    private static final int NARROW_COUNTS_PER_PAGE = PageMemory.PAGE_BYTES / Character.BYTES;
    private static final long NO_PAGE = -1;

    private static final int MIN_LARGE_ID_COUNT = 1024;

    private final PageMemory memory;
    private final LongArrayList narrowPages = new LongArrayList();
    /** The page of each segment's 64-bit counts, or {@link #NO_PAGE}. */
    private final LongArrayList widePages = new LongArrayList();

    /** Holds every id whose count is greater than {@link #floor}, and none whose count is less. */
    private IntOpenHashSet largeIds = new IntOpenHashSet();

    private long floor = Long.MAX_VALUE;
    private int maxLargeIdCount;

    public CountArray(PageMemory memory) {
        this.memory = memory;
    }

    /** Adds the amounts of {@code delta}, multiplied by {@code sign}. */
    public void addDelta(Delta delta, int sign) {
        for (Delta.Cursor cursor = delta.openCursor(); cursor.getId() != Delta.Cursor.END; ) {
            int startId = cursor.getId() / SEGMENT_SIZE * SEGMENT_SIZE;
            growToInclude(startId);
            if (!isWide(startId)) {
                addSmallAmounts(cursor, startId, sign);
            }
            if (cursor.getId() - startId < SEGMENT_SIZE) {
                addAmount(cursor.getId(), sign * cursor.getAmount());
                cursor.advance();
            }
        }
    }

    /** Returns 0 for any id that has no count, and for {@link KeyDictionary#NO_ID}. */
    public long getCount(int id) {
        if (id < 0 || id / SEGMENT_SIZE >= widePages.size()) {
            return 0;
        }
        return isWide(id) ? memory.getLong(getWideAddress(id)) : memory.getChar(getNarrowAddress(id));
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

    /** Visits, in ascending order, the ids whose count is greater than {@code threshold}. */
    public void scanCounts(long threshold, DeltaMerger.EntryHandler handler) {
        // Loops over arrays compile to far fewer instructions than reads from a buffer do.
        char[] narrowCounts = new char[SEGMENT_SIZE];
        long[] counts = new long[SEGMENT_SIZE];
        for (int startId = 0; startId / SEGMENT_SIZE < widePages.size(); startId += SEGMENT_SIZE) {
            readSegment(startId, narrowCounts, counts);
            for (int i = 0; i < SEGMENT_SIZE; i++) {
                if (counts[i] > threshold) {
                    handler.handleEntry(startId + i, counts[i]);
                }
            }
        }
    }

    /** Sets all counts to 0, and frees their memory. */
    public void clear() {
        narrowPages.forEach(memory::freePage);
        widePages.longStream().filter(page -> page != NO_PAGE).forEach(memory::freePage);
        narrowPages.clear();
        widePages.clear();
        clearLargeIds();
    }

    /**
     * Adds entries to a narrow segment until one needs {@link #addAmount}. No load depends on another, and the loop is
     * short, so its cache misses overlap.
     */
    private void addSmallAmounts(Delta.Cursor cursor, int startId, int sign) {
        long address = getNarrowAddress(startId);
        ByteBuffer slab = memory.getSlab(address);
        int startOffset = PageMemory.getOffset(address);
        long limit = Math.min(floor, Character.MAX_VALUE);
        for (; cursor.getId() - startId < SEGMENT_SIZE; cursor.advance()) {
            int offset = startOffset + (cursor.getId() - startId) * Character.BYTES;
            long previous = slab.getChar(offset);
            long sum = previous + sign * cursor.getAmount();
            if (Math.max(previous, sum) >= limit) {
                return;
            }
            slab.putChar(offset, (char) sum);
        }
    }

    private void addAmount(int id, long amount) {
        long previous = getCount(id);
        long sum = previous + amount;
        if (sum > Character.MAX_VALUE && !isWide(id)) {
            widenSegment(id / SEGMENT_SIZE * SEGMENT_SIZE);
        }
        if (isWide(id)) {
            memory.putLong(getWideAddress(id), sum);
        } else {
            memory.putChar(getNarrowAddress(id), (char) sum);
        }
        if (previous <= floor && sum > floor && largeIds.add(id) && largeIds.size() > maxLargeIdCount) {
            clearLargeIds(); // The next query scans, and chooses a higher floor.
        } else if (previous >= floor && sum < floor) {
            largeIds.remove(id);
        }
    }

    private void growToInclude(int id) {
        while (narrowPages.size() <= id / NARROW_COUNTS_PER_PAGE) {
            narrowPages.add(memory.allocatePage());
        }
        while (widePages.size() <= id / SEGMENT_SIZE) {
            widePages.add(NO_PAGE);
        }
    }

    private void widenSegment(int startId) {
        long[] counts = new long[SEGMENT_SIZE];
        readSegment(startId, new char[SEGMENT_SIZE], counts);
        long page = memory.allocatePage();
        memory.slice(page, PageMemory.PAGE_BYTES).asLongBuffer().put(counts);
        widePages.set(startId / SEGMENT_SIZE, page);
    }

    private void readSegment(int startId, char[] narrowCounts, long[] counts) {
        if (isWide(startId)) {
            memory.slice(getWideAddress(startId), PageMemory.PAGE_BYTES)
                    .asLongBuffer()
                    .get(counts);
            return;
        }
        memory.slice(getNarrowAddress(startId), SEGMENT_SIZE * Character.BYTES)
                .asCharBuffer()
                .get(narrowCounts);
        for (int i = 0; i < SEGMENT_SIZE; i++) {
            counts[i] = narrowCounts[i];
        }
    }

    /** Chooses a floor with some margin below what this query needs, so that similar queries need no scan. */
    private void rebuildLargeIds(long threshold, int limit) {
        int capacity = (int) Math.min(Math.max(2L * limit, MIN_LARGE_ID_COUNT), Integer.MAX_VALUE);
        var largest = new LargestIds(capacity, threshold / 2);
        scanCounts(threshold / 2, largest::offerId);
        largeIds = new IntOpenHashSet(largest.selectIds());
        floor = largest.getFloor();
        maxLargeIdCount = 4 * Math.max(largeIds.size(), MIN_LARGE_ID_COUNT);
    }

    private void clearLargeIds() {
        floor = Long.MAX_VALUE;
        largeIds.clear();
    }

    private boolean isWide(int id) {
        return widePages.getLong(id / SEGMENT_SIZE) != NO_PAGE;
    }

    private long getWideAddress(int id) {
        return widePages.getLong(id / SEGMENT_SIZE) + (long) (id % SEGMENT_SIZE) * Long.BYTES;
    }

    private long getNarrowAddress(int id) {
        return narrowPages.getLong(id / NARROW_COUNTS_PER_PAGE)
                + (long) (id % NARROW_COUNTS_PER_PAGE) * Character.BYTES;
    }
}
