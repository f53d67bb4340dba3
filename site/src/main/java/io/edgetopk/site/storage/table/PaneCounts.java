package io.edgetopk.site.storage.table;

import io.edgetopk.site.storage.disk.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/** A list of counts that are added to a ranking without new positions. Each has a key and a pane, which can repeat. Reusable. */
public final class PaneCounts {

    private final ByteWriter keyBytes = new ByteWriter();
    private final IntArrayList keyEnds = new IntArrayList();
    private final LongArrayList panes = new LongArrayList();
    private final LongArrayList counts = new LongArrayList();

    /** The ids of the first entries in {@link #idDictionary}, or {@link KeyDictionary#NO_ID}. */
    private final IntArrayList knownIds = new IntArrayList();

    private final KeyColumn keys = new KeyColumn();
    private @Nullable KeyDictionary idDictionary;

    public int getSize() {
        return counts.size();
    }

    public int getKeyBytes() {
        return keyBytes.getSize();
    }

    public long getPane(int index) {
        return panes.getLong(index);
    }

    public long getCount(int index) {
        return counts.getLong(index);
    }

    /** Returns the index of the new entry. */
    public int addEntry(byte[] key, int offset, int length, long pane, long count) {
        keyBytes.writeBytes(key, offset, length);
        keyEnds.add(keyBytes.getSize());
        panes.add(pane);
        counts.add(count);
        return counts.size() - 1;
    }

    public void increaseCount(int index, long weight) {
        counts.elements()[index] += weight;
    }

    /** Looks up up to {@code maxCount} more keys without changing {@code dictionary}, which shortens {@link #resolveIds}. Returns true if none remains. */
    public boolean lookUpNextKeys(KeyDictionary dictionary, int maxCount) {
        useDictionary(dictionary);
        int start = knownIds.size();
        keys.reset(keyBytes.getBytes());
        for (int index = start; index < Math.min(getSize(), start + maxCount); index++) {
            addKey(index);
        }
        var ids = new int[keys.getSize()];
        dictionary.findIds(keys, ids);
        knownIds.addElements(start, ids);
        return knownIds.size() == getSize();
    }

    /** Stores the ids of {@code count} entries from {@code start} on in {@code ids}. New keys get the next ids. */
    public void resolveIds(KeyDictionary dictionary, int start, int count, int[] ids) {
        useDictionary(dictionary);
        keys.reset(keyBytes.getBytes());
        for (int index = start; index < start + count; index++) {
            ids[index - start] = index < knownIds.size() ? knownIds.getInt(index) : KeyDictionary.NO_ID;
            if (ids[index - start] == KeyDictionary.NO_ID) {
                addKey(index);
            }
        }
        var newIds = new int[keys.getSize()];
        dictionary.resolveIds(keys, newIds);
        for (int index = 0, next = 0; next < newIds.length; index++) {
            if (ids[index] == KeyDictionary.NO_ID) {
                ids[index] = newIds[next++];
            }
        }
    }

    public void clear() {
        keyBytes.clear();
        keyEnds.clear();
        panes.clear();
        counts.clear();
        knownIds.clear();
        idDictionary = null;
    }

    /** A spill replaces the dictionary, and with it all ids. */
    private void useDictionary(KeyDictionary dictionary) {
        if (dictionary != idDictionary) {
            knownIds.clear();
            idDictionary = dictionary;
        }
    }

    private void addKey(int index) {
        int offset = index == 0 ? 0 : keyEnds.getInt(index - 1);
        keys.addKey(offset, keyEnds.getInt(index) - offset);
    }
}
