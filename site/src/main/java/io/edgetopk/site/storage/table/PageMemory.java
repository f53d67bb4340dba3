package io.edgetopk.site.storage.table;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.BitSet;

/**
 * Direct memory, handed out in zeroed pages of one size and addressed by a {@code long}.
 *
 * <p>Keys, index and counts all grow by single pages, so growth never copies a table, the garbage collector never sees
 * them, and the page count is their exact size. The lowest free page is reused first, so the last slabs empty when less is used.
 *
 * <p>Any thread may allocate and free pages. The owner of a page synchronizes access to its content.
 */
public final class PageMemory {
    static final int PAGE_SHIFT = 16;
    static final int PAGE_BYTES = 1 << PAGE_SHIFT;
    /** Every address is below 2^34. */
    private static final int ADDRESS_BITS = 34;

    private static final int CACHE_LINE_BYTES = 64;
    private static final int SLAB_SHIFT = 23;
    private static final int FIRST_SLAB_SHIFT = 18;

    /**
     * The size reserved for malloc's header. Without it a slab's mapping is no multiple of the huge page size, and Linux does not
     * align it.
     */
    private static final int MALLOC_HEADER_BYTES = 64;

    private static final byte[] ZERO_PAGE = new byte[PAGE_BYTES];

    private final ByteBuffer[] slabs = new ByteBuffer[1 << (ADDRESS_BITS - SLAB_SHIFT)];

    /** By address, in pages. */
    private final BitSet freePages = new BitSet();

    private long slabBytes;
    private int slabCount;
    private volatile long usedBytes;
    /** Keeps the compiler from removing the loads of {@link #prefetch}. */
    @SuppressWarnings("unused")
    private int prefetchSum;

    synchronized long allocatePage() {
        if (freePages.isEmpty()) {
            addSlab();
        }
        long address = (long) freePages.nextSetBit(0) << PAGE_SHIFT;
        freePages.clear(getPageIndex(address));
        clearPage(address);
        usedBytes += PAGE_BYTES;
        return address;
    }

    void clearPage(long address) {
        getSlab(address).put(getOffset(address), ZERO_PAGE);
    }

    synchronized void freePage(long address) {
        freePages.set(getPageIndex(address));
        usedBytes -= PAGE_BYTES;
    }

    public long getUsedBytes() {
        return usedBytes;
    }

    /** Returns the memory of all slabs, with their free pages. */
    public synchronized long getSlabBytes() {
        return slabBytes;
    }

    /** Drops the last slabs while they are unused and above {@code maxBytes}. The garbage collector then frees them. */
    public synchronized void releaseSlabsAbove(long maxBytes) {
        while (slabCount > 1 && slabBytes - slabs[slabCount - 1].capacity() >= maxBytes) {
            int firstPage = getPageIndex((slabCount - 1L) << SLAB_SHIFT);
            int endPage = firstPage + slabs[slabCount - 1].capacity() / PAGE_BYTES;
            if (freePages.nextClearBit(firstPage) < endPage) {
                return;
            }
            freePages.clear(firstPage, endPage);
            slabBytes -= slabs[--slabCount].capacity();
            slabs[slabCount] = null;
        }
    }

    /** Returns the buffer that holds {@code address} at {@link #getOffset}. */
    ByteBuffer getSlab(long address) {
        return slabs[(int) (address >>> SLAB_SHIFT)];
    }

    static int getOffset(long address) {
        return (int) address & ((1 << SLAB_SHIFT) - 1);
    }

    /**
     * Brings the first {@code count} addresses into the cache. Java has no prefetch instruction, so this loads them.
     * The loop does nothing else, because the fewer instructions lie between loads, the more misses overlap.
     */
    void prefetch(long[] addresses, int count) {
        int sum = 0;
        for (int i = 0; i < count; i++) {
            sum += getSlab(addresses[i]).get(getOffset(addresses[i]));
        }
        prefetchSum = sum;
    }

    /** Like {@link #prefetch}, for both ends of ranges that each lie within one page. */
    void prefetchRanges(long[] firstAddresses, long[] lastAddresses, int count) {
        int sum = 0;
        for (int i = 0; i < count; i++) {
            ByteBuffer slab = getSlab(firstAddresses[i]);
            sum += slab.get(getOffset(firstAddresses[i])) + slab.get(getOffset(lastAddresses[i]));
        }
        prefetchSum = sum;
    }

    void prefetchPage(long address) {
        ByteBuffer slab = getSlab(address);
        int sum = 0;
        for (int offset = getOffset(address), end = offset + PAGE_BYTES; offset < end; offset += CACHE_LINE_BYTES) {
            sum += slab.get(offset);
        }
        prefetchSum = sum;
    }

    int getInt(long address) {
        return getSlab(address).getInt(getOffset(address));
    }

    long getLong(long address) {
        return getSlab(address).getLong(getOffset(address));
    }

    void putLong(long address, long value) {
        getSlab(address).putLong(getOffset(address), value);
    }

    private static int getPageIndex(long address) {
        return (int) (address >>> PAGE_SHIFT);
    }

    /** Slabs double in size up to a limit, so that a site with few keys stays small. */
    private void addSlab() {
        int capacity = (1 << Math.min(FIRST_SLAB_SHIFT + slabCount, SLAB_SHIFT)) - MALLOC_HEADER_BYTES;
        slabs[slabCount] = ByteBuffer.allocateDirect(capacity).order(ByteOrder.LITTLE_ENDIAN);
        int firstPage = getPageIndex((long) slabCount << SLAB_SHIFT);
        freePages.set(firstPage, firstPage + capacity / PAGE_BYTES);
        slabBytes += capacity;
        slabCount++;
    }
}
