package io.edgetopk.site.storage.table;

import io.edgetopk.site.storage.disk.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** A list of counts that are added to a ranking without new positions. Each has a key and a pane, which can repeat. Reusable. */
public final class PaneCounts {
    private final ByteWriter keyBytes = new ByteWriter();
    private final IntArrayList keyEnds = new IntArrayList();
    private final LongArrayList panes = new LongArrayList();
    private final LongArrayList counts = new LongArrayList();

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

    /** Makes {@code column} the keys of the entries from {@code start} to before {@code end}. */
    public void sliceKeys(int start, int end, KeyColumn column) {
        column.reset(keyBytes.getBytes());
        for (int index = start; index < end; index++) {
            int offset = index == 0 ? 0 : keyEnds.getInt(index - 1);
            column.addKey(offset, keyEnds.getInt(index) - offset);
        }
    }

    public void clear() {
        keyBytes.clear();
        keyEnds.clear();
        panes.clear();
        counts.clear();
    }
}
