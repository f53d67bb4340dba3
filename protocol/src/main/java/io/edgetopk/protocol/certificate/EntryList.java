package io.edgetopk.protocol.certificate;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.codec.IntColumnCodec;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * A certificate's entries in ascending order of handle: a column of keys, which never changes and is shared between
 * lists, and a buffer of primitive rows. Only the {@link CertificateEditor} that has created a list changes its rows.
 *
 * <p>A buffer from a {@link RowPool} is counted: its list starts with one reference, and the last {@link #release}
 * recycles it. A missing release only leaves the buffer to the garbage collector.
 */
final class EntryList extends AbstractList<Entry> implements RandomAccess {
    private static final EntryList EMPTY = create(new Key[0], RowPool.NONE);

    private final Key[] keys;
    private final int capacityUnits;
    private final RowPool pool;
    private int referenceCount = 1;

    /** Null once it is recycled, or has passed to the result of {@link #splice}. */
    private long @Nullable [] words;

    private EntryList(Key[] keys, int capacityUnits, RowPool pool, long[] words) {
        this.keys = keys;
        this.capacityUnits = capacityUnits;
        this.pool = pool;
        this.words = words;
    }

    /** Returns a list of {@code keys}, whose rows the caller must overwrite. */
    static EntryList create(Key[] keys, RowPool pool) {
        int capacityUnits = 0;
        for (Key key : keys) {
            capacityUnits += Limits.getCapacityUnits(key);
        }
        return new EntryList(keys, capacityUnits, pool, pool.takeBuffer(keys.length));
    }

    static EntryList copyOf(List<Entry> entries) {
        if (entries instanceof EntryList list) {
            return list;
        } else if (entries.isEmpty()) {
            return EMPTY;
        }
        EntryList list = create(entries.stream().map(Entry::key).toArray(Key[]::new), RowPool.NONE);
        for (int index = 0; index < entries.size(); index++) {
            list.get(index).copyFrom(entries.get(index));
        }
        return list;
    }

    /** Reads what {@link #writeRows} has written for a list of {@code keys}. The file's checksum vouches for the values. */
    static EntryList readRows(BitReader reader, Key[] keys, RowPool pool) {
        EntryList list = create(keys, pool);
        long[] buffer = list.getWords();
        int[] lowHalves = new int[keys.length];
        int[] highHalves = new int[keys.length];
        for (int offset = 0; offset < Entry.WORD_COUNT; offset++) {
            IntColumnCodec.readColumn(reader, lowHalves);
            IntColumnCodec.readColumn(reader, highHalves);
            for (int index = 0; index < keys.length; index++) {
                buffer[Entry.WORD_COUNT * index + offset] =
                        (long) highHalves[index] << Integer.SIZE | Integer.toUnsignedLong(lowHalves[index]);
            }
        }
        return list;
    }

    /** Writes each half of each word of a row as a column, so the layout of {@link Entry} is part of the stored formats. */
    void writeRows(BitWriter writer) {
        long[] buffer = getWords();
        int[] lowHalves = new int[keys.length];
        int[] highHalves = new int[keys.length];
        for (int offset = 0; offset < Entry.WORD_COUNT; offset++) {
            for (int index = 0; index < keys.length; index++) {
                long word = buffer[Entry.WORD_COUNT * index + offset];
                lowHalves[index] = (int) word;
                highHalves[index] = (int) (word >> Integer.SIZE);
            }
            IntColumnCodec.writeColumn(writer, lowHalves);
            IntColumnCodec.writeColumn(writer, highHalves);
        }
    }

    @Override
    public int size() {
        return keys.length;
    }

    @Override
    public Entry get(int index) {
        return createView().moveTo(Objects.checkIndex(index, keys.length));
    }

    /** Unlike the inherited iterator, this one can be inlined, so that its results need not be allocated. */
    @Override
    public Iterator<Entry> iterator() {
        long[] buffer = getWords();
        return new Iterator<>() {
            private int index;

            @Override
            public boolean hasNext() {
                return index < keys.length;
            }

            @Override
            public Entry next() {
                return new Entry(keys, buffer, Objects.checkIndex(index++, keys.length));
            }
        };
    }

    /** Returns a view to {@link Entry#moveTo move} over the entries. The list may be empty. */
    Entry createView() {
        return new Entry(keys, getWords(), 0);
    }

    List<Key> getKeys() {
        return Collections.unmodifiableList(Arrays.asList(keys));
    }

    Key getKey(int index) {
        return keys[index];
    }

    /** Replaces the key at {@code index} by {@code equalKey}, so that the certificates of all sites share one instance. */
    void shareKey(int index, Key equalKey) {
        keys[index] = equalKey;
    }

    /** Returns true if both lists derive from one without a change of keys. */
    boolean sharesKeysWith(EntryList other) {
        return keys == other.keys;
    }

    int getCapacityUnits() {
        return capacityUnits;
    }

    /** Returns the index of the entry with {@code handle}, or -1. */
    int findIndex(int handle) {
        if (handle == Rule.NO_PREDECESSOR || keys.length == 0) {
            return -1;
        }
        // The search has no branch that depends on the handles, because that would be mispredicted half of the time.
        Entry entry = createView();
        int index = 0;
        for (int length = keys.length; length > 1; length -= length / 2) {
            int excess = entry.moveTo(index + length / 2).handle() - handle;
            index += ((excess - 1) >> (Integer.SIZE - 1)) & (length / 2);
        }
        return entry.moveTo(index).handle() == handle ? index : -1;
    }

    /** Returns an equal list with a buffer from {@code targetPool}. */
    EntryList copy(RowPool targetPool) {
        EntryList copy = new EntryList(keys, capacityUnits, targetPool, targetPool.takeBuffer(keys.length));
        System.arraycopy(getWords(), 0, copy.getWords(), 0, Entry.WORD_COUNT * keys.length);
        return copy;
    }

    /**
     * Returns a list without the entries at {@code removedIndexes}, and with {@code appendedKeys} at its end, whose rows
     * the caller must overwrite. The result takes this list's buffer, so the caller must hold the only reference.
     */
    EntryList splice(BitSet removedIndexes, List<Key> appendedKeys) {
        Key[] newKeys = new Key[size() - removedIndexes.cardinality() + appendedKeys.size()];
        long[] source = getWords();
        long[] target = Entry.WORD_COUNT * newKeys.length <= source.length ? source : pool.takeBuffer(newKeys.length);
        int newUnits = capacityUnits;
        int newSize = 0;
        for (int start = 0; start < size(); ) {
            int nextRemoved = removedIndexes.nextSetBit(start);
            int length = (nextRemoved < 0 ? size() : nextRemoved) - start;
            System.arraycopy(keys, start, newKeys, newSize, length);
            System.arraycopy(
                    source, Entry.WORD_COUNT * start, target, Entry.WORD_COUNT * newSize, Entry.WORD_COUNT * length);
            newUnits -= nextRemoved < 0 ? 0 : Limits.getCapacityUnits(keys[nextRemoved]);
            newSize += length;
            start += length + 1;
        }
        for (Key key : appendedKeys) {
            newKeys[newSize++] = key;
            newUnits += Limits.getCapacityUnits(key);
        }
        words = null;
        if (target != source) {
            pool.recycleBuffer(source);
        }
        return new EntryList(newKeys, newUnits, pool, target);
    }

    synchronized void retain() {
        if (pool.isRecycling() && referenceCount++ <= 0) {
            throw createRecycledException();
        }
    }

    synchronized void release() {
        if (pool.isRecycling() && --referenceCount <= 0) {
            long[] buffer = getWords();
            words = null;
            pool.recycleBuffer(buffer);
        }
    }

    private long[] getWords() {
        long[] buffer = words;
        if (buffer == null) {
            throw createRecycledException();
        }
        return buffer;
    }

    private static IllegalStateException createRecycledException() {
        return new IllegalStateException("the entries of a replaced certificate have been recycled");
    }
}
