package io.edgetopk.site.storage.table;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Direct memory, handed out in zeroed pages of one size and addressed by a {@code long}.
 *
 * <p>Keys, index and counts all grow by single pages, so growth never copies a table, the garbage collector never sees
 * them, and the page count is their exact size. Freed pages are reused, never returned to the system.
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
    private final LongArrayList freePages = new LongArrayList();
    private int slabCount;
    private volatile long usedBytes;
    /** Keeps the compiler from removing the loads of {@link #prefetch}. */
    @SuppressWarnings("unused")
    private int prefetchSum;

    synchronized long allocatePage() {
        if (freePages.isEmpty()) {
            addSlab();
        }
        long address = freePages.popLong();
        clearPage(address);
        usedBytes += PAGE_BYTES;
        return address;
    }

    void clearPage(long address) {
        getSlab(address).put(getOffset(address), ZERO_PAGE);
    }

    synchronized void freePage(long address) {
        freePages.push(address);
        usedBytes -= PAGE_BYTES;
    }

    public long getUsedBytes() {
        return usedBytes;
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

    /** Slabs double in size up to a limit, so that a site with few keys stays small. */
    private void addSlab() {
        int slabBytes = (1 << Math.min(FIRST_SLAB_SHIFT + slabCount, SLAB_SHIFT)) - MALLOC_HEADER_BYTES;
        slabs[slabCount] = ByteBuffer.allocateDirect(slabBytes).order(ByteOrder.LITTLE_ENDIAN);
        for (int page = slabBytes / PAGE_BYTES - 1; page >= 0; page--) {
            freePages.push(((long) slabCount << SLAB_SHIFT) + (long) page * PAGE_BYTES);
        }
        slabCount++;
    }
}
