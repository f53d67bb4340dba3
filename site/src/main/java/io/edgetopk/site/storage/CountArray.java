package io.edgetopk.site.storage;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Objects;

/**
 * The count of each key id, in two parts: the 64-bit sealed count at the latest cut, and the 32-bit unsealed count of
 * later events.
 *
 * <p>Ingest changes only unsealed counts, so a cut needs no copy however long it is held. {@link #seal()} adds them to
 * the sealed counts, and notes the ids that pass a floor, so that {@link #findLargest} rarely scans.
 */
final class CountArray {
    private static final int SEALED_SHIFT = PageMemory.PAGE_SHIFT - 3;
    private static final int UNSEALED_SHIFT = PageMemory.PAGE_SHIFT - 2;
    private static final int MIN_LARGE_ID_COUNT = 1024;

    private final PageMemory memory;
    private final LongArrayList sealedPages = new LongArrayList();
    private final LongArrayList unsealedPages = new LongArrayList();
    /** The part of an unsealed count that does not fit in an int. */
    private final Int2LongOpenHashMap unsealedOverflow = new Int2LongOpenHashMap();
    /** Holds every id whose sealed count is greater than {@link #floor}, and none whose count is less. */
    private final IntOpenHashSet largeIds = new IntOpenHashSet();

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
        for (int i = 0; i < count; i++) {
            addUnsealed(Objects.checkIndex(ids[i], size), 1);
        }
    }

    void addUnsealed(int id, long increment) {
        long address = getUnsealedAddress(id);
        long sum = memory.getInt(address) + increment;
        if (sum > Integer.MAX_VALUE) {
            unsealedOverflow.addTo(id, sum);
            sum = 0;
        }
        memory.putInt(address, (int) sum);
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
        return memory.getInt(getUnsealedAddress(id)) + (unsealedOverflow.isEmpty() ? 0 : unsealedOverflow.get(id));
    }

    long getTotal(int id) {
        return getSealed(id) + getUnsealed(id);
    }

    void seal() {
        if (!hasUnsealedCounts) {
            return;
        }
        for (int id = 0; id < size; id++) {
            long address = getUnsealedAddress(id);
            int increment = memory.getInt(address);
            if (increment != 0) {
                memory.putInt(address, 0);
                addSealed(id, increment);
            }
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
        return unsealedPages.getLong(id >>> UNSEALED_SHIFT) + (long) (id & ((1 << UNSEALED_SHIFT) - 1)) * Integer.BYTES;
    }
}
