package io.edgetopk.site.storage;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteOrder;
import java.util.Objects;

/**
 * The count of each key id, in two parts: the 64-bit sealed count at the latest cut, and the 16-bit unsealed count of
 * later events.
 *
 * <p>Ingest changes only unsealed counts, so a cut needs no copy however long it is held. {@link #seal()} adds them to
 * the sealed counts, and notes the ids that pass a floor, so that {@link #findLargest} rarely scans.
 */
final class CountArray {
    private static final int SEALED_SHIFT = PageMemory.PAGE_SHIFT - 3;
    private static final int UNSEALED_SHIFT = PageMemory.PAGE_SHIFT - 1;
    private static final int GROUP_SIZE = 2048;
    private static final char[] ZERO_INCREMENTS = new char[GROUP_SIZE];
    private static final int MIN_LARGE_ID_COUNT = 1024;

    private final PageMemory memory;
    private final LongArrayList sealedPages = new LongArrayList();
    private final LongArrayList unsealedPages = new LongArrayList();
    /** The part of an unsealed count that does not fit in 16 bits. */
    private final Int2LongOpenHashMap unsealedOverflow = new Int2LongOpenHashMap();
    /** Holds every id whose sealed count is greater than {@link #floor}, and none whose count is less. */
    private final IntOpenHashSet largeIds = new IntOpenHashSet();

    private final long[] addresses = new long[GROUP_SIZE];
    private final char[] groupIncrements = new char[GROUP_SIZE];
    private final char[] changedIndexes = new char[GROUP_SIZE];

    private long floor = Long.MAX_VALUE;
    private int maxLargeIdCount;
    private int size;
    private boolean hasUnsealedCounts;

    CountArray(PageMemory memory) {
        this.memory = memory;
    }

    int getSize() {
        return size;
    }

    /** Adds zero counts until there are {@code newSize}. */
    void growTo(int newSize) {
        while ((long) sealedPages.size() << SEALED_SHIFT < newSize) {
            sealedPages.add(memory.allocatePage());
        }
        while ((long) unsealedPages.size() << UNSEALED_SHIFT < newSize) {
            unsealedPages.add(memory.allocatePage());
        }
        size = newSize;
    }

    void incrementUnsealed(int[] ids, int count) {
        for (int start = 0; start < count; start += addresses.length) {
            int groupSize = Math.min(addresses.length, count - start);
            for (int i = 0; i < groupSize; i++) {
                addresses[i] = getUnsealedAddress(Objects.checkIndex(ids[start + i], size));
            }
            memory.prefetch(addresses, groupSize);
            for (int i = 0; i < groupSize; i++) {
                addUnsealed(ids[start + i], 1);
            }
        }
    }

    void addUnsealed(int id, long increment) {
        long address = getUnsealedAddress(id);
        long sum = memory.getChar(address) + increment;
        if (sum > Character.MAX_VALUE) {
            unsealedOverflow.addTo(id, sum);
            sum = 0;
        }
        memory.putChar(address, (char) sum);
        hasUnsealedCounts = true;
    }

    void addSealed(int id, long increment) {
        long address = getSealedAddress(id);
        long sum = memory.getLong(address) + increment;
        memory.putLong(address, sum);
        if (sum > floor && largeIds.add(id) && largeIds.size() > maxLargeIdCount) {
            floor = Long.MAX_VALUE; // The next query scans, and chooses a higher floor.
            largeIds.clear();
        }
    }

    long getSealed(int id) {
        return memory.getLong(getSealedAddress(id));
    }

    long getUnsealed(int id) {
        return memory.getChar(getUnsealedAddress(id)) + (unsealedOverflow.isEmpty() ? 0 : unsealedOverflow.get(id));
    }

    long getTotal(int id) {
        return getSealed(id) + getUnsealed(id);
    }

    /** Uses no shared buffer, so any thread may call it on a frozen table. */
    void prefetchCounts(int[] ids) {
        long[] countAddresses = new long[2 * ids.length];
        for (int i = 0; i < ids.length; i++) {
            countAddresses[2 * i] = getSealedAddress(ids[i]);
            countAddresses[2 * i + 1] = getUnsealedAddress(ids[i]);
        }
        memory.prefetch(countAddresses, countAddresses.length);
    }

    void seal() {
        if (!hasUnsealedCounts) {
            return;
        }
        for (int startId = 0; startId < size; startId += GROUP_SIZE) {
            sealGroup(startId);
        }
        unsealedOverflow.int2LongEntrySet().forEach(entry -> addSealed(entry.getIntKey(), entry.getLongValue()));
        unsealedOverflow.clear();
        hasUnsealedCounts = false;
    }

    /** Returns at most {@code limit} ids whose sealed count is greater than {@code threshold}, by descending count. */
    IntList findLargest(long threshold, int limit) {
        if (threshold < floor && largeIds.size() < limit) {
            rebuildLargeIds(threshold, limit);
        }
        var ids = new IntArrayList();
        largeIds.forEach(id -> {
            if (getSealed(id) > threshold) {
                ids.add(id);
            }
        });
        ids.unstableSort((left, right) -> Long.compare(getSealed(right), getSealed(left)));
        return ids.subList(0, Math.min(limit, ids.size()));
    }

    void free() {
        sealedPages.forEach(memory::freePage);
        unsealedPages.forEach(memory::freePage);
    }

    /** Lists the changed ids without a branch, because which ones have changed is unpredictable. */
    private void sealGroup(int startId) {
        long address = getUnsealedAddress(startId);
        memory.getSlab(address)
                .slice(PageMemory.getOffset(address), GROUP_SIZE * Character.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .asCharBuffer()
                .get(0, groupIncrements)
                .put(0, ZERO_INCREMENTS);
        int changedCount = 0;
        for (int i = 0; i < GROUP_SIZE; i++) {
            changedIndexes[changedCount] = (char) i;
            changedCount += -groupIncrements[i] >>> (Integer.SIZE - 1);
        }
        for (int i = 0; i < changedCount; i++) {
            addresses[i] = getSealedAddress(startId + changedIndexes[i]);
        }
        memory.prefetch(addresses, changedCount);
        for (int i = 0; i < changedCount; i++) {
            addSealed(startId + changedIndexes[i], groupIncrements[changedIndexes[i]]);
        }
    }

    /** Chooses a floor with some margin below what this query needs, so that similar queries need no scan. */
    private void rebuildLargeIds(long threshold, int limit) {
        var largest = new Largest<Integer>(
                (int) Math.min(Math.max(2L * limit, MIN_LARGE_ID_COUNT), size + 1L), threshold / 2);
        for (int id = 0; id < size; id++) {
            long count = getSealed(id);
            if (count > largest.getFloor()) {
                largest.add(id, count);
            }
        }
        floor = largest.getFloor();
        largeIds.clear();
        largeIds.addAll(largest.getItems());
        largeIds.trim();
        maxLargeIdCount = 4 * Math.max(largeIds.size(), MIN_LARGE_ID_COUNT);
    }

    private long getSealedAddress(int id) {
        return sealedPages.getLong(id >>> SEALED_SHIFT) + (long) (id & ((1 << SEALED_SHIFT) - 1)) * Long.BYTES;
    }

    private long getUnsealedAddress(int id) {
        return unsealedPages.getLong(id >>> UNSEALED_SHIFT)
                + (long) (id & ((1 << UNSEALED_SHIFT) - 1)) * Character.BYTES;
    }
}
