package io.edgetopk.site.storage;

import io.edgetopk.protocol.Key;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A full table that no longer changes, while it is written to a run. Any thread may read it. */
final class FrozenTable {
    /** An estimate of what a run's entry takes besides the key. */
    private static final int ENTRY_OVERHEAD_BYTES = 9;

    private static final int GROUP_SIZE = 256;

    private final CountTable table;
    private final long cutWatermark;
    /** The hot keys, which have moved to the next table with their counts. */
    private final BitSet retainedIds = new BitSet();

    private long maxTotal;
    private long maxSealed;

    FrozenTable(CountTable table, int[] retainedIds, long cutWatermark) {
        this.table = table;
        this.cutWatermark = cutWatermark;
        Arrays.stream(retainedIds).forEach(this.retainedIds::set);
        table.getCounts().scanGroups(this::raiseBounds);
    }

    /** Returns an upper bound on every count, at the cut and in total. */
    ColdCount getBound() {
        return new ColdCount(maxTotal, maxTotal - maxSealed, cutWatermark);
    }

    ColdCount getCount(Key key) {
        int id = table.findId(key);
        return id == KeyDictionary.NO_ID || retainedIds.get(id) ? ColdCount.ZERO : getCount(id);
    }

    int getKeyCount() {
        return table.getKeyCount();
    }

    long estimateRunBytes() {
        return table.getArena().getKeyBytes() + (long) ENTRY_OVERHEAD_BYTES * table.getKeyCount();
    }

    /** Index pages are in hash order, so sorting one page at a time sorts the table. */
    RunCursor openCursor() {
        return new Cursor();
    }

    void free() {
        table.free();
    }

    private ColdCount getCount(int id) {
        return new ColdCount(table.getCounts().getTotal(id), table.getCounts().getUnsealed(id), cutWatermark);
    }

    private void raiseBounds(int startId, int idCount, long[] sealedCounts, long[] totals) {
        for (int i = 0; i < idCount; i++) {
            if ((totals[i] > maxTotal || sealedCounts[i] > maxSealed) && !retainedIds.get(startId + i)) {
                maxTotal = Math.max(maxTotal, totals[i]);
                maxSealed = Math.max(maxSealed, sealedCounts[i]);
            }
        }
    }

    /** Reads a few slots at a time: enough to overlap cache misses, and few enough that the entries die young. */
    private final class Cursor implements RunCursor {
        private final Iterator<long[]> pages = table.getDictionary().iterateSlotsByPage();
        private Iterator<RunEntry> entries = Collections.emptyIterator();
        private long[] slots = new long[0];
        private int slotIndex;

        @Override
        public @Nullable RunEntry readNext() {
            while (!entries.hasNext() && (slotIndex < slots.length || pages.hasNext())) {
                if (slotIndex == slots.length) {
                    slots = pages.next();
                    slotIndex = 0;
                    Arrays.sort(slots);
                }
                int start = slotIndex;
                slotIndex = Math.min(slots.length, start + GROUP_SIZE);
                while (slotIndex < slots.length
                        && KeyDictionary.getHash(slots[slotIndex]) == KeyDictionary.getHash(slots[slotIndex - 1])) {
                    slotIndex++;
                }
                entries =
                        readEntries(Arrays.copyOfRange(slots, start, slotIndex)).iterator();
            }
            return entries.hasNext() ? entries.next() : null;
        }

        private List<RunEntry> readEntries(long[] groupSlots) {
            KeyArena arena = table.getArena();
            long[] addresses = new long[groupSlots.length];
            Arrays.setAll(addresses, i -> KeyDictionary.getRecordAddress(groupSlots[i]));
            arena.prefetchRecords(addresses);
            int[] ids = new int[addresses.length];
            Arrays.setAll(ids, i -> arena.getId(addresses[i]));
            table.getCounts().prefetchCounts(ids);
            List<RunEntry> group = new ArrayList<>(ids.length);
            for (int i = 0; i < ids.length; i++) {
                if (!retainedIds.get(ids[i])) {
                    group.add(new RunEntry(
                            KeyDictionary.getHash(groupSlots[i]),
                            arena.copyKey(addresses[i]),
                            getCount(ids[i]).toValues()));
                }
            }
            group.sort(RunEntry.ORDER); // Only keys with equal hashes are out of order.
            return group;
        }
    }
}
