package io.edgetopk.site.storage.retained;

import io.edgetopk.site.storage.table.KeyHasher;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/** Gives byte strings dense ids in the order of their first addition, and keeps them back to back. Not thread-safe. */
final class ValueDictionary {
    static final int NO_ID = -1;

    /** What an entry takes beside its bytes, at most: its end, and its share of the slots. */
    private static final int ENTRY_BYTES = 40;

    private static final int INITIAL_CAPACITY = 64;

    /** A smaller dictionary stays in the cache. */
    private static final int MIN_PREFETCHED_SIZE = 512;

    private final KeyHasher hasher;
    private byte[] bytes = new byte[INITIAL_CAPACITY];
    /** The value of {@code id} is at {@code [offsets[id], offsets[id + 1])}. */
    private int[] offsets = new int[INITIAL_CAPACITY];
    /** Open addressing. A slot is 0, or a hash in the upper half and an id plus 1 in the lower. */
    private long[] slots = new long[INITIAL_CAPACITY];

    private int size;

    ValueDictionary(KeyHasher hasher) {
        this.hasher = hasher;
    }

    int getSize() {
        return size;
    }

    long estimateMemoryBytes() {
        return offsets[size] + (long) ENTRY_BYTES * size;
    }

    byte[] getBytes() {
        return bytes;
    }

    /** {@code id} may be {@link #getSize}, whose offset is the end of the last value. */
    int getOffset(int id) {
        return offsets[id];
    }

    int getLength(int id) {
        return offsets[id + 1] - offsets[id];
    }

    int computeHash(byte[] value, int offset, int length) {
        return hasher.computeHash(value, offset, length);
    }

    /** Returns the id of the value, or {@link #NO_ID}. */
    int findId(int hash, byte[] value, int offset, int length) {
        return (int) slots[findSlot(hash, value, offset, length)] - 1;
    }

    /** Returns the id of the value, which is {@link #getSize} before the call if the value is new. */
    int addValue(int hash, byte[] value, int offset, int length) {
        int slot = findSlot(hash, value, offset, length);
        if (slots[slot] != 0) {
            return (int) slots[slot] - 1;
        }
        int start = offsets[size];
        bytes = ByteArrays.grow(bytes, start + length);
        offsets = IntArrays.grow(offsets, size + 2);
        System.arraycopy(value, offset, bytes, start, length);
        offsets[++size] = start + length;
        slots[slot] = (long) hash << Integer.SIZE | size;
        if (2 * size > slots.length) {
            doubleSlots();
        }
        return size - 1;
    }

    /** Loads the slots, offsets and bytes that the first {@code count} hashes lead to. Java has no prefetch, so the loads are stored in {@code buffer}. */
    void prefetchValues(int[] hashes, int count, int[] buffer) {
        if (size < MIN_PREFETCHED_SIZE) {
            return;
        }
        for (int index = 0; index < count; index++) {
            buffer[index] = (int) slots[hashes[index] & (slots.length - 1)];
        }
        for (int index = 0; index < count; index++) {
            buffer[index] = offsets[Math.max(0, buffer[index] - 1)];
        }
        for (int index = 0; index < count; index++) {
            buffer[index] = bytes[Math.min(buffer[index], bytes.length - 1)];
        }
    }

    /** Compares two values in unsigned byte order. */
    int compareValues(int firstId, int secondId) {
        return Arrays.compareUnsigned(
                bytes, offsets[firstId], offsets[firstId + 1], bytes, offsets[secondId], offsets[secondId + 1]);
    }

    /** Keeps the arrays. */
    void clear() {
        Arrays.fill(slots, 0);
        size = 0;
    }

    private int findSlot(int hash, byte[] value, int offset, int length) {
        int mask = slots.length - 1;
        for (int slot = hash & mask; ; slot = (slot + 1) & mask) {
            long entry = slots[slot];
            if (entry == 0) {
                return slot;
            }
            int id = (int) entry - 1;
            if ((int) (entry >>> Integer.SIZE) == hash
                    && Arrays.equals(bytes, offsets[id], offsets[id + 1], value, offset, offset + length)) {
                return slot;
            }
        }
    }

    private void doubleSlots() {
        long[] previous = slots;
        slots = new long[2 * previous.length];
        int mask = slots.length - 1;
        for (long entry : previous) {
            if (entry != 0) {
                int slot = (int) (entry >>> Integer.SIZE) & mask;
                while (slots[slot] != 0) {
                    slot = (slot + 1) & mask;
                }
                slots[slot] = entry;
            }
        }
    }
}
