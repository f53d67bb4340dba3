package io.edgetopk.site.storage.disk;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A growable, reusable output buffer. Fixed-width integers are little-endian, and varints are LEB128. */
public final class ByteWriter {
    public static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    public static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private static final int INITIAL_CAPACITY = 256;
    private static final int MAX_RETAINED_CAPACITY = 4 << 20;
    public static final int MAX_VARINT_BYTES = 10;

    private byte[] bytes = new byte[INITIAL_CAPACITY];
    private int size;

    public byte[] getBytes() {
        return bytes;
    }

    public int getSize() {
        return size;
    }

    /** Empties the buffer, and releases the array if one large use has grown it. */
    public void clear() {
        size = 0;
        if (bytes.length > MAX_RETAINED_CAPACITY) {
            bytes = new byte[INITIAL_CAPACITY];
        }
    }

    /** Adds {@code length} bytes for the caller to fill, and returns their offset. It can replace the array. */
    public int reserve(int length) {
        ensureCapacity(length);
        size += length;
        return size - length;
    }

    public void ensureCapacity(int additionalLength) {
        if (bytes.length - size < additionalLength) {
            bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(size, additionalLength), size + size / 2));
        }
    }

    public void writeLong(long value) {
        int offset = reserve(Long.BYTES);
        LONG.set(bytes, offset, value);
    }

    public void writeVarint(long value) {
        ensureCapacity(MAX_VARINT_BYTES);
        long rest = value;
        for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
            bytes[size++] = (byte) (rest | 0x80);
        }
        bytes[size++] = (byte) rest;
    }

    /** Like two calls of {@link #writeVarint}. Values below 2^28 take no branch on their length, which would be mispredicted. */
    public void writeVarintPair(long first, long second) {
        if ((first | second) >>> 28 == 0 && bytes.length - size >= 2 * Integer.BYTES) {
            size = putShortVarint(putShortVarint(size, (int) first), (int) second);
        } else {
            writeVarint(first);
            writeVarint(second);
        }
    }

    /** Writes a zigzag varint, which is short for small values of either sign. */
    public void writeSignedVarint(long value) {
        writeVarint(value << 1 ^ value >> (Long.SIZE - 1));
    }

    public void writeInt(int value) {
        int offset = reserve(Integer.BYTES);
        INT.set(bytes, offset, value);
    }

    public void writeBytes(byte[] source, int offset, int length) {
        int targetOffset = reserve(length);
        System.arraycopy(source, offset, bytes, targetOffset, length);
    }

    /** Writes the length as a varint, then the bytes. */
    public void writeByteArray(byte[] source) {
        writeVarint(source.length);
        writeBytes(source, 0, source.length);
    }

    /** Writes the length and each value as a varint. */
    public void writeVarintArray(long[] values) {
        writeVarint(values.length);
        for (long value : values) {
            writeVarint(value);
        }
    }

    /** Writes the low {@code width} bytes, 1 to 4, of each of the first {@code count} values. */
    public void writePackedInts(int[] values, int count, int width) {
        ensureCapacity(count * width + Integer.BYTES);
        int offset = reserve(count * width);
        for (int i = 0; i < count; i++) {
            INT.set(bytes, offset + i * width, values[i]);
        }
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(bytes, size);
    }

    public ByteReader toReader() {
        return new ByteReader(bytes, 0, size);
    }

    /** Overwrites 4 bytes at {@code offset}, and returns where the varint ends. */
    private int putShortVarint(int offset, int value) {
        int groups =
                (value & 0x7F) | ((value << 1) & 0x7F00) | ((value << 2) & 0x7F_0000) | ((value << 3) & 0x7F00_0000);
        int lastIndex = (Integer.SIZE - 1 - Integer.numberOfLeadingZeros(groups | 1)) >>> 3;
        INT.set(bytes, offset, groups | (0x80_8080 & ((1 << (Byte.SIZE * lastIndex)) - 1)));
        return offset + lastIndex + 1;
    }
}
