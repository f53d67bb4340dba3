package io.edgetopk.site.storage.table;

import io.edgetopk.site.storage.run.RunCursor;
import io.edgetopk.site.storage.run.RunEntry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the keys of a dictionary as the entries of a run. Keys may be added meanwhile.
 *
 * <p>Index pages are in hash order, so sorting one page at a time sorts the dictionary.
 */
public final class HashOrderCursor implements RunCursor {
    /** Finding and hashing the key of an id takes about as long as passing this many keys of the index. */
    public static final int KEYS_PER_SELECTED_ID = 4;

    /** Enough to overlap cache misses, and few enough that the entries are short-lived. */
    private static final int GROUP_SIZE = 256;

    /** Supplies the values of the entries. */
    public interface ValueSource {
        /** Returns null for a key that gets no entry. */
        long @Nullable [] getValues(int id);

        /** Announces the next calls of {@link #getValues}. */
        default void prefetchValues(int[] ids) {}
    }

    private final KeyDictionary dictionary;
    private final ValueSource source;
    private final int lastHash;
    private long nextPageHash;
    private Iterator<RunEntry> entries = Collections.emptyIterator();
    private long[] slots = new long[0];
    private int slotIndex;

    /** Reads the keys with a hash from {@code firstHash} to {@code lastHash}. */
    public HashOrderCursor(KeyDictionary dictionary, int firstHash, int lastHash, ValueSource source) {
        this.dictionary = dictionary;
        this.source = source;
        this.lastHash = lastHash;
        nextPageHash = firstHash;
    }

    /** Reads only the keys of {@code ids}. */
    public HashOrderCursor(KeyDictionary dictionary, int[] ids, ValueSource source) {
        this(dictionary, 0, -1, source);
        slots = dictionary.computeSlots(ids);
        Arrays.sort(slots);
    }

    @Override
    public @Nullable RunEntry readNext() {
        while (!entries.hasNext() && (slotIndex < slots.length || nextPageHash <= lastHash)) {
            if (slotIndex == slots.length) {
                readPage();
            }
            int start = slotIndex;
            slotIndex = Math.min(slots.length, start + GROUP_SIZE);
            while (slotIndex < slots.length
                    && KeyDictionary.getHash(slots[slotIndex]) == KeyDictionary.getHash(slots[slotIndex - 1])) {
                slotIndex++;
            }
            entries = readEntries(start, slotIndex - start).iterator();
        }
        return entries.hasNext() ? entries.next() : null;
    }

    private void readPage() {
        KeyDictionary.PageSlots page = dictionary.copyPage((int) nextPageHash);
        int slotCount = 0;
        for (long slot : page.slots()) {
            if (KeyDictionary.getHash(slot) >= nextPageHash && KeyDictionary.getHash(slot) <= lastHash) {
                page.slots()[slotCount++] = slot;
            }
        }
        slots = Arrays.copyOf(page.slots(), slotCount);
        Arrays.sort(slots);
        slotIndex = 0;
        nextPageHash = page.lastHash() + 1L;
    }

    private List<RunEntry> readEntries(int start, int count) {
        KeyArena arena = dictionary.getArena();
        long[] addresses = new long[count];
        Arrays.setAll(addresses, i -> KeyDictionary.getRecordAddress(slots[start + i]));
        arena.prefetchRecords(addresses);
        int[] ids = new int[count];
        Arrays.setAll(ids, i -> arena.getId(addresses[i]));
        source.prefetchValues(ids);
        List<RunEntry> group = new ArrayList<>(count);
        for (int i = 0; i < count; i++) {
            long[] values = source.getValues(ids[i]);
            if (values != null) {
                group.add(new RunEntry(KeyDictionary.getHash(slots[start + i]), arena.copyKey(addresses[i]), values));
            }
        }
        group.sort(RunEntry.ORDER); // Only keys with equal hashes are out of order.
        return group;
    }
}
