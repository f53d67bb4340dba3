package io.edgetopk.site.storage;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.CharBuffer;
import java.util.Objects;

/**
 * The count of each key id, in two parts: the 64-bit sealed count at the latest cut, and the 16-bit unsealed count of
 * later events.
 *
 * <p>Ingest changes only unsealed counts, so a cut needs no copy however long it is held. {@link #seal()} adds them to
 * the sealed counts, and notes the ids that pass a floor, so that {@link #findLargest} rarely scans.
 */
final class CountArray {
    /** Scans copy this many counts at a time into arrays, whose loops compile to far fewer instructions. */
    private static final int GROUP_SIZE = 2048;

    private static final int SEALED_SHIFT = PageMemory.PAGE_SHIFT - 3;
    private static final int UNSEALED_SHIFT = PageMemory.PAGE_SHIFT - 1;
    /** Set in an unsealed count that has another part in {@link #unsealedOverflow}. */
    private static final int OVERFLOW_FLAG = 0x8000;

    private static final int MAX_INLINE_COUNT = OVERFLOW_FLAG - 1;
    private static final char[] ZERO_GROUP = new char[GROUP_SIZE];
    private static final int MIN_LARGE_ID_COUNT = 1024;

    interface GroupVisitor {
        /** Receives the counts of the ids from {@code startId} on. The arrays are reused for the next group. */
        void visitGroup(int startId, int idCount, long[] sealedCounts, long[] totals);
    }

    private final PageMemory memory;
    private final LongArrayList sealedPages = new LongArrayList();
    private final LongArrayList unsealedPages = new LongArrayList();
    private final Int2LongOpenHashMap unsealedOverflow = new Int2LongOpenHashMap();
    /** Holds every id whose sealed count is greater than {@link #floor}, and none whose count is less. */
    private IntOpenHashSet largeIds = new IntOpenHashSet();

    private final long[] addresses = new long[GROUP_SIZE];
    private final char[] groupUnsealed = new char[GROUP_SIZE];
    private final int[] changedIndexes = new int[GROUP_SIZE];
    private long floor = Long.MAX_VALUE;
    private int maxLargeIdCount;
    private int size;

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
        for (int start = 0; start < count; start += GROUP_SIZE) {
            int groupSize = Math.min(GROUP_SIZE, count - start);
            for (int i = 0; i < groupSize; i++) {
                addresses[i] = getUnsealedAddress(Objects.checkIndex(ids[start + i], size));
            }
            memory.prefetch(addresses, groupSize);
            for (int i = 0; i < groupSize; i++) {
                addUnsealed(ids[start + i], addresses[i], 1);
            }
        }
    }

    void addUnsealed(int id, long increment) {
        addUnsealed(id, getUnsealedAddress(id), increment);
    }

    private void addUnsealed(int id, long address, long increment) {
        char stored = memory.getChar(address);
        long sum = (stored & MAX_INLINE_COUNT) + increment;
        if (sum <= MAX_INLINE_COUNT) {
            memory.putChar(address, (char) (stored + increment));
        } else {
            unsealedOverflow.addTo(id, sum);
            memory.putChar(address, (char) OVERFLOW_FLAG);
        }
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
        return decodeUnsealed(id, memory.getChar(getUnsealedAddress(id)));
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

    /** Visits all counts in the order of their ids. */
    void scanGroups(GroupVisitor visitor) {
        long[] sealedCounts = new long[GROUP_SIZE];
        long[] totals = new long[GROUP_SIZE];
        for (int startId = 0; startId < size; startId += GROUP_SIZE) {
            readGroup(startId, sealedCounts, totals);
            visitor.visitGroup(startId, Math.min(GROUP_SIZE, size - startId), sealedCounts, totals);
        }
    }

    void seal() {
        for (int startId = 0; startId < size; startId += GROUP_SIZE) {
            sealGroup(startId);
        }
        unsealedOverflow.clear();
    }

    /** Returns at most {@code limit} ids whose sealed count is greater than {@code threshold}, by descending count. */
    int[] findLargest(long threshold, int limit) {
        if (threshold < floor && largeIds.size() < limit) {
            rebuildLargeIds(threshold, limit);
        }
        var largest = new LargestIds(limit, threshold);
        largeIds.forEach(id -> largest.offerId(id, getSealed(id)));
        return largest.selectIds();
    }

    void free() {
        sealedPages.forEach(memory::freePage);
        unsealedPages.forEach(memory::freePage);
    }

    private void readGroup(int startId, long[] sealedCounts, long[] totals) {
        memory.slice(getSealedAddress(startId), GROUP_SIZE * Long.BYTES)
                .asLongBuffer()
                .get(sealedCounts);
        sliceUnsealedGroup(startId).get(groupUnsealed);
        for (int i = 0; i < GROUP_SIZE; i++) {
            totals[i] = sealedCounts[i] + decodeUnsealed(startId + i, groupUnsealed[i]);
        }
    }

    /** Lists the changed ids without a branch, because which ones have changed is unpredictable. */
    private void sealGroup(int startId) {
        sliceUnsealedGroup(startId).get(0, groupUnsealed).put(0, ZERO_GROUP);
        int changedCount = 0;
        for (int i = 0; i < GROUP_SIZE; i++) {
            changedIndexes[changedCount] = i;
            changedCount += -groupUnsealed[i] >>> (Integer.SIZE - 1);
        }
        for (int i = 0; i < changedCount; i++) {
            addresses[i] = getSealedAddress(startId + changedIndexes[i]);
        }
        memory.prefetch(addresses, changedCount);
        for (int i = 0; i < changedCount; i++) {
            int id = startId + changedIndexes[i];
            addSealed(id, decodeUnsealed(id, groupUnsealed[changedIndexes[i]]));
        }
    }

    /** Chooses a floor with some margin below what this query needs, so that similar queries need no scan. */
    private void rebuildLargeIds(long threshold, int limit) {
        int capacity = (int) Math.min(Math.max(2L * limit, MIN_LARGE_ID_COUNT), size + 1L);
        var largest = new LargestIds(capacity, threshold / 2);
        scanGroups((startId, idCount, sealedCounts, totals) -> largest.offerGroup(startId, idCount, sealedCounts));
        largeIds = new IntOpenHashSet(largest.selectIds());
        floor = largest.getFloor();
        maxLargeIdCount = 4 * Math.max(largeIds.size(), MIN_LARGE_ID_COUNT);
    }

    private long decodeUnsealed(int id, char stored) {
        return stored < OVERFLOW_FLAG ? stored : stored - OVERFLOW_FLAG + unsealedOverflow.get(id);
    }

    private CharBuffer sliceUnsealedGroup(int startId) {
        return memory.slice(getUnsealedAddress(startId), GROUP_SIZE * Character.BYTES)
                .asCharBuffer();
    }

    private long getSealedAddress(int id) {
        return sealedPages.getLong(id >>> SEALED_SHIFT) + (long) (id & ((1 << SEALED_SHIFT) - 1)) * Long.BYTES;
    }

    private long getUnsealedAddress(int id) {
        return unsealedPages.getLong(id >>> UNSEALED_SHIFT)
                + (long) (id & ((1 << UNSEALED_SHIFT) - 1)) * Character.BYTES;
    }
}
