package io.edgetopk.site.storage;

import io.edgetopk.protocol.ranking.RankingCatalog;
import java.util.function.LongSupplier;

/**
 * The limits of a {@link SiteStore}. They can change between starts.
 *
 * @param tableBytes the direct memory for keys and counts
 * @param maxKeysInMemory the key count at which cold keys move to disk even if {@code tableBytes} is not reached
 * @param minSnapshotLogBytes the least log growth between two snapshots
 * @param senderBytes the heap for producer sequences and source offsets
 * @param processHeapBytes the current size of the JVM's heap, or 0 if the store does not have the process to itself
 */
public record StoreSettings(
        long tableBytes,
        int maxKeysInMemory,
        long minSnapshotLogBytes,
        long senderBytes,
        LongSupplier processHeapBytes) {
    public static final long DEFAULT_MEMORY_LIMIT_BYTES = 1L << 30;
    public static final long MIN_MEMORY_LIMIT_BYTES = 16L << 20;
    public static final long MAX_MEMORY_LIMIT_BYTES = 8L << 30;

    private static final long MIN_TABLE_BYTES = 4L << 20;
    private static final int MAX_KEYS_IN_MEMORY = 1 << 28;
    /** The part of the memory limit that is left for the JVM, its heap and the network buffers. */
    private static final long PROCESS_RESERVE_BYTES = 224L << 20;

    /** The heap's part of that reserve. */
    private static final long HEAP_RESERVE_BYTES = 64L << 20;

    private static final long MIN_CACHE_HEAP_BYTES = 512L << 20;

    public StoreSettings {
        checkRange("tableBytes", tableBytes, MIN_TABLE_BYTES, MAX_MEMORY_LIMIT_BYTES);
        checkRange("maxKeysInMemory", maxKeysInMemory, 1, MAX_KEYS_IN_MEMORY);
        checkRange("minSnapshotLogBytes", minSnapshotLogBytes, 1, Long.MAX_VALUE);
        checkRange("senderBytes", senderBytes, 1, Integer.MAX_VALUE);
    }

    public StoreSettings(long tableBytes, int maxKeysInMemory, long minSnapshotLogBytes, long senderBytes) {
        this(tableBytes, maxKeysInMemory, minSnapshotLogBytes, senderBytes, () -> 0);
    }

    /** Returns the production settings for a process that may hold {@code memoryLimitBytes} resident. */
    public static StoreSettings forMemoryLimit(long memoryLimitBytes) {
        checkRange("memoryLimitBytes", memoryLimitBytes, MIN_MEMORY_LIMIT_BYTES, MAX_MEMORY_LIMIT_BYTES);
        long tableBytes = Math.max(memoryLimitBytes - PROCESS_RESERVE_BYTES, memoryLimitBytes / 4);
        return new StoreSettings(tableBytes, MAX_KEYS_IN_MEMORY, 16L << 20, 8L << 20);
    }

    public StoreSettings withProcessHeap(LongSupplier heapBytes) {
        return new StoreSettings(tableBytes, maxKeysInMemory, minSnapshotLogBytes, senderBytes, heapBytes);
    }

    /** Returns the direct memory that the heap leaves for the tables now: at least a quarter of the memory limit. */
    long getAvailablePageBytes() {
        long availableBytes = tableBytes + HEAP_RESERVE_BYTES - processHeapBytes.getAsLong();
        return Math.min(tableBytes, Math.max(availableBytes, (tableBytes + PROCESS_RESERVE_BYTES) / 4));
    }

    /** Returns the heap of which the caches may have their shares. On a large machine {@code -Xmx} is far above the memory limit. */
    long getCacheHeapBytes() {
        long heapBytes = Math.min(
                Runtime.getRuntime().maxMemory(), Math.max(MIN_CACHE_HEAP_BYTES, tableBytes + PROCESS_RESERVE_BYTES));
        return isHeapNearlyFull() ? heapBytes / 4 : heapBytes;
    }

    /** The heap's shares sum to more than all of it, so those that can give way do so from here on. */
    boolean isHeapNearlyFull() {
        return processHeapBytes.getAsLong() > Runtime.getRuntime().maxMemory() / 8 * 7;
    }

    /** Returns the size of the {@link DiskReserve}: 1 MiB in production, and less beside smaller log segments. */
    int getReserveBytes() {
        return (int) Math.min(1 << 20, minSnapshotLogBytes / 16);
    }

    /**
     * Returns the heap for the exact counts of one query. In production, 16 MiB hold 300,000 client addresses or 150,000 paths. A query can
     * take three times that, and all of them at most half of a small heap.
     */
    public long getQueryTableBytes() {
        long heapShareBytes = Runtime.getRuntime().maxMemory() / (6 * RankingCatalog.MAX_QUERIES);
        return Math.min(Math.min(16 << 20, heapShareBytes), 64 * Math.min(1 << 20, minSnapshotLogBytes));
    }

    /** Returns the size from which a step of a backfill takes no further block. Saving a step holds up the writer for a few milliseconds. */
    int getBackfillStepBytes() {
        return (int) Math.min(512 << 10, minSnapshotLogBytes);
    }

    /** Returns the free space that retained records leave for the log: 256 MiB in production. */
    long getLogHeadroomBytes() {
        return 256L * getReserveBytes();
    }

    private static void checkRange(String name, long value, long min, long max) {
        if (value < min || value > max) {
            throw new IllegalArgumentException(name + "=" + value + " must be in " + min + ".." + max);
        }
    }
}
