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

    private final CountTable table;
    private final long cutWatermark;
    /** The hot keys, which have moved to the next table with their counts. */
    private final BitSet retainedIds = new BitSet();

    private final ColdCount bound;

    FrozenTable(CountTable table, int[] retainedIds, long cutWatermark) {
        this.table = table;
        this.cutWatermark = cutWatermark;
        Arrays.stream(retainedIds).forEach(this.retainedIds::set);
        long maxTotal = 0;
        long maxSealed = 0;
        for (int id = 0; id < table.getKeyCount(); id++) {
            if (!this.retainedIds.get(id)) {
                long sealed = table.getCounts().getSealed(id);
                maxSealed = Math.max(maxSealed, sealed);
                maxTotal = Math.max(maxTotal, sealed + table.getCounts().getUnsealed(id));
            }
        }
        bound = new ColdCount(maxTotal, maxTotal - maxSealed, cutWatermark);
    }

    /** Returns an upper bound on every count, at the cut and in total. */
    ColdCount getBound() {
        return bound;
    }

    ColdCount getCount(Key key) {
        int id = table.findId(key);
        return id == KeyDictionary.NO_ID || retainedIds.get(id) ? ColdCount.ZERO : getCount(id);
    }

    long estimateRunBytes() {
        return table.getArena().getKeyBytes() + (long) ENTRY_OVERHEAD_BYTES * table.getKeyCount();
    }

    /** Index pages are in hash order, so sorting one page at a time sorts the table. */
    RunCursor openCursor() {
        Iterator<long[]> pages = table.getDictionary().iterateSlotsByPage();
        return new RunCursor() {
            private Iterator<RunEntry> entries = Collections.emptyIterator();

            @Override
            public @Nullable RunEntry readNext() {
                while (!entries.hasNext() && pages.hasNext()) {
                    entries = readSortedEntries(pages.next()).iterator();
                }
                return entries.hasNext() ? entries.next() : null;
            }
        };
    }

    void free() {
        table.free();
    }

    private List<RunEntry> readSortedEntries(long[] slots) {
        Arrays.sort(slots);
        KeyArena arena = table.getArena();
        List<RunEntry> entries = new ArrayList<>(slots.length);
        for (long slot : slots) {
            long address = KeyDictionary.getRecordAddress(slot);
            int id = arena.getId(address);
            if (!retainedIds.get(id)) {
                entries.add(new RunEntry(
                        KeyDictionary.getHash(slot),
                        arena.copyKey(address),
                        getCount(id).toValues()));
            }
        }
        entries.sort(RunEntry.ORDER); // Only keys with equal hashes are out of order.
        return entries;
    }

    private ColdCount getCount(int id) {
        return new ColdCount(table.getCounts().getTotal(id), table.getCounts().getUnsealed(id), cutWatermark);
    }
}
