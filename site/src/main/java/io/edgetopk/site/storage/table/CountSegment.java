package io.edgetopk.site.storage.table;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.LongSupplier;

/**
 * The counts of {@link #SIZE} consecutive ids, in cells of 8, 16, 32 or 64 bits. A cell with all bits set stands for a
 * count in a map, so that a few large counts do not widen all cells.
 */
final class CountSegment {
    static final int SIZE = PageMemory.PAGE_BYTES;

    private static final int MAX_OVERFLOW_COUNT = 256;
    private static final int BLOCK_SHIFT = 9;

    /** Reading a page in order takes about as long as this many cache misses. */
    private static final int MIN_PREFETCH_ENTRIES_PER_PAGE = 200;

    private final PageMemory memory;
    private final int startId;

    /** A cell has {@code 1 << widthShift} bytes. */
    private final int widthShift;

    private final long cellMask;
    private final long[] pages;
    private final Int2LongOpenHashMap overflowCounts = new Int2LongOpenHashMap(0);

    /** An upper bound on the counts of each block of ids, so that a scan skips most blocks. */
    private final long[] blockBounds = new long[SIZE >> BLOCK_SHIFT];

    CountSegment(PageMemory memory, int startId, int widthShift) {
        this.memory = memory;
        this.startId = startId;
        this.widthShift = widthShift;
        cellMask = -1L >>> (Long.SIZE - (Byte.SIZE << widthShift)) & Long.MAX_VALUE;
        pages = new long[1 << widthShift];
        Arrays.setAll(pages, index -> memory.allocatePage());
    }

    long getCount(int id) {
        long cell = memory.getLong(getWordAddress(id)) >>> getBitOffset(id) & cellMask;
        return cell == cellMask ? overflowCounts.get(id) : cell;
    }

    /** Returns the segment that holds the counts afterwards: this one, or a wider copy that replaces it. */
    CountSegment setCount(int id, long count) {
        long word = memory.getLong(getWordAddress(id));
        long previousCell = word >>> getBitOffset(id) & cellMask;
        memory.putLong(getWordAddress(id), word + ((Math.min(count, cellMask) - previousCell) << getBitOffset(id)));
        blockBounds[(id - startId) >>> BLOCK_SHIFT] |= count;
        if (count >= cellMask) {
            overflowCounts.put(id, count);
        } else if (previousCell == cellMask) {
            overflowCounts.remove(id);
        }
        return overflowCounts.size() > MAX_OVERFLOW_COUNT ? widenCells() : this;
    }

    /** Brings all cells into the cache, if that is faster than the cache misses of {@code entryCount} entries. */
    void prefetchIfDense(long entryCount) {
        if (entryCount >= (long) MIN_PREFETCH_ENTRIES_PER_PAGE * pages.length) {
            Arrays.stream(pages).forEach(memory::prefetchPage);
        }
    }

    /**
     * Adds entries until one is in another page, or has or gets a count of {@code countLimit} or one that overflows its
     * cell.
     */
    void addSmallAmounts(Delta.Cursor cursor, int sign, long countLimit) {
        int pageIndex = (cursor.getId() - startId) << widthShift >>> PageMemory.PAGE_SHIFT;
        int endId = startId + (pageIndex + 1) * (SIZE >> widthShift);
        ByteBuffer slab = memory.getSlab(pages[pageIndex]);
        int pageOffset = PageMemory.getOffset(pages[pageIndex]);
        long limit = Math.min(countLimit, cellMask);
        for (int id; (id = cursor.getId()) < endId; cursor.advance()) {
            int offset = pageOffset + getWordOffset(id);
            long word = slab.getLong(offset);
            long amount = sign * cursor.getAmount();
            long previous = word >>> getBitOffset(id) & cellMask;
            if (previous >= limit || previous + amount >= limit) {
                return;
            }
            slab.putLong(offset, word + (amount << getBitOffset(id)));
            blockBounds[(id - startId) >>> BLOCK_SHIFT] |= previous + amount;
        }
    }

    /** Visits, in ascending order, the ids whose count is greater than {@code threshold}, which may rise meanwhile. */
    void scanCounts(LongSupplier threshold, DeltaMerger.EntryHandler handler) {
        for (int block = 0; block < blockBounds.length; block++) {
            long blockThreshold = threshold.getAsLong();
            if (blockBounds[block] > blockThreshold) {
                blockBounds[block] = scanBlock(startId + (block << BLOCK_SHIFT), blockThreshold, handler);
            }
        }
    }

    void freePages() {
        Arrays.stream(pages).forEach(memory::freePage);
    }

    /** Returns the block's largest count. */
    private long scanBlock(int firstId, long threshold, DeltaMerger.EntryHandler handler) {
        int idsPerWord = Long.BYTES >> widthShift;
        long maxCount = 0;
        for (int wordId = firstId; wordId < firstId + (1 << BLOCK_SHIFT); wordId += idsPerWord) {
            long word = memory.getLong(getWordAddress(wordId));
            for (int id = wordId; word != 0 && id < wordId + idsPerWord; id++) {
                long cell = word >>> getBitOffset(id) & cellMask;
                long count = cell == cellMask ? overflowCounts.get(id) : cell;
                maxCount = Math.max(maxCount, count);
                if (count > threshold) {
                    handler.handleEntry(id, count);
                }
            }
        }
        return maxCount;
    }

    private CountSegment widenCells() {
        CountSegment[] wider = {new CountSegment(memory, startId, widthShift + 1)};
        scanCounts(() -> 0, (id, count) -> wider[0] = wider[0].setCount(id, count));
        freePages();
        return wider[0];
    }

    /** Cells of every width are accessed as a part of an aligned word, so one loop serves them all. */
    private long getWordAddress(int id) {
        return pages[(id - startId) << widthShift >>> PageMemory.PAGE_SHIFT] + getWordOffset(id);
    }

    private int getWordOffset(int id) {
        return id << widthShift & (PageMemory.PAGE_BYTES - Long.BYTES);
    }

    private int getBitOffset(int id) {
        return (id << widthShift) * Byte.SIZE & (Long.SIZE - 1);
    }
}
