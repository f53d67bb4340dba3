package io.edgetopk.site.storage.table;

import io.edgetopk.protocol.Key;
import java.util.Arrays;
import java.util.Objects;

/** The keys of a batch's records, as slices of one byte array. Reusable, and not thread-safe. */
public final class KeyColumn {
    private static final int INITIAL_CAPACITY = 16;

    private byte[] bytes = new byte[0];
    /** The offset and the length of each key, interleaved. */
    private int[] slices = new int[2 * INITIAL_CAPACITY];

    private int size;
    private long keyBytes;
    private boolean hasAbsentKey;

    /** Removes all keys, and sets the array that later slices refer to. */
    public void reset(byte[] newBytes) {
        bytes = newBytes;
        size = 0;
        keyBytes = 0;
        hasAbsentKey = false;
    }

    /** Replaces the array with one that has the same keys at the same offsets. */
    public void setBytes(byte[] newBytes) {
        bytes = newBytes;
    }

    /** Adds the key of the next record. Storage does not check that it is UTF-8. */
    public void addKey(int offset, int length) {
        if (length < 1 || length > Key.MAX_LENGTH) {
            throw new IllegalArgumentException("key length=" + length + " must be in 1.." + Key.MAX_LENGTH);
        }
        addSlice(Objects.checkFromIndexSize(offset, length, bytes.length), length);
    }

    /** Adds a record that has no key. */
    public void addAbsent() {
        addSlice(0, 0);
        hasAbsentKey = true;
    }

    public boolean hasAbsentKey() {
        return hasAbsentKey;
    }

    public int getSize() {
        return size;
    }

    /** Returns the sum of the key lengths. */
    public long getKeyBytes() {
        return keyBytes;
    }

    public byte[] getBytes() {
        return bytes;
    }

    public int getOffset(int index) {
        return slices[2 * index];
    }

    /** Returns 0 if the key is absent. */
    public int getLength(int index) {
        return slices[2 * index + 1];
    }

    private void addSlice(int offset, int length) {
        if (2 * size == slices.length) {
            slices = Arrays.copyOf(slices, 2 * slices.length);
        }
        slices[2 * size] = offset;
        slices[2 * size + 1] = length;
        size++;
        keyBytes += length;
    }
}
