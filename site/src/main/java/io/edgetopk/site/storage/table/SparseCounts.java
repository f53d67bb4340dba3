package io.edgetopk.site.storage.table;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/**
 * The counts of ids that are too far apart for a {@link CountSegment}: a hash table with linear probing, in pages. A slot is
 * {@code id << COUNT_BITS | count}, or 0 if it is empty. It takes no memory without a count.
 */
final class SparseCounts {
    private static final int COUNT_BITS = 34;

    static final long MAX_COUNT = (1L << COUNT_BITS) - 1;

    private static final int SLOTS_PER_PAGE = PageMemory.PAGE_BYTES / Long.BYTES;

    private final PageMemory memory;

    /** Their number is 0 or a power of two. */
    private long[] pages = {};

    private int size;

    SparseCounts(PageMemory memory) {
        this.memory = memory;
    }

    long getCount(int id) {
        return size == 0 ? 0 : getSlot(findIndex(id)) & MAX_COUNT;
    }

    /** {@code count} is at most {@link #MAX_COUNT}. A count of 0 removes the id, which must be present. */
    void setCount(int id, long count) {
        if (count == 0) {
            removeSlot(findIndex(id));
            return;
        } else if (size >= getCapacity() / 4 * 3) {
            doubleCapacity();
        }
        int index = findIndex(id);
        size += getSlot(index) == 0 ? 1 : 0;
        setSlot(index, (long) id << COUNT_BITS | count);
    }

    /** Visits all counts, in no order. */
    void scanCounts(DeltaMerger.EntryHandler handler) {
        scanPages(pages, handler);
    }

    void clear() {
        Arrays.stream(pages).forEach(memory::freePage);
        pages = new long[0];
        size = 0;
    }

    private void scanPages(long[] scanned, DeltaMerger.EntryHandler handler) {
        for (long page : scanned) {
            for (long address = page; address < page + PageMemory.PAGE_BYTES; address += Long.BYTES) {
                long slot = memory.getLong(address);
                if (slot != 0) {
                    handler.handleEntry(getId(slot), slot & MAX_COUNT);
                }
            }
        }
    }

    private void doubleCapacity() {
        long[] previous = pages;
        pages = new long[Math.max(1, 2 * previous.length)];
        Arrays.setAll(pages, index -> memory.allocatePage());
        scanPages(previous, (id, count) -> setSlot(findIndex(id), (long) id << COUNT_BITS | count));
        Arrays.stream(previous).forEach(memory::freePage);
    }

    /** Moves each later slot back that a probe would otherwise miss (Knuth's algorithm 6.4R). */
    private void removeSlot(int index) {
        int mask = getCapacity() - 1;
        int gap = index;
        for (int next = (gap + 1) & mask; getSlot(next) != 0; next = (next + 1) & mask) {
            if (((next - getFirstIndex(getId(getSlot(next)))) & mask) >= ((next - gap) & mask)) {
                setSlot(gap, getSlot(next));
                gap = next;
            }
        }
        setSlot(gap, 0);
        if (--size == 0) {
            clear();
        }
    }

    /** Returns the slot that holds {@code id}, or the empty one that would. */
    private int findIndex(int id) {
        int index = getFirstIndex(id);
        for (long slot; (slot = getSlot(index)) != 0 && getId(slot) != id; ) {
            index = (index + 1) & (getCapacity() - 1);
        }
        return index;
    }

    private int getFirstIndex(int id) {
        return HashCommon.mix(id) & (getCapacity() - 1);
    }

    private int getCapacity() {
        return pages.length * SLOTS_PER_PAGE;
    }

    private long getSlot(int index) {
        return memory.getLong(getAddress(index));
    }

    private void setSlot(int index, long slot) {
        memory.putLong(getAddress(index), slot);
    }

    private long getAddress(int index) {
        return pages[index / SLOTS_PER_PAGE] + (long) (index % SLOTS_PER_PAGE) * Long.BYTES;
    }

    private static int getId(long slot) {
        return (int) (slot >>> COUNT_BITS);
    }
}
