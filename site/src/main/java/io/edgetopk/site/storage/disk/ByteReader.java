package io.edgetopk.site.storage.disk;

import java.util.Arrays;
import java.util.Objects;

/** Reads what {@link ByteWriter} wrote. The input has passed its checksum, so a read past its end is a bug. */
public final class ByteReader {
    private final byte[] bytes;
    private final int end;
    private int offset;

    public ByteReader(byte[] bytes, int offset, int length) {
        this.bytes = bytes;
        this.offset = offset;
        this.end = offset + length;
    }

    public byte[] getBytes() {
        return bytes;
    }

    public boolean hasRemaining() {
        return offset < end;
    }

    public int getRemainingBytes() {
        return end - offset;
    }

    /** Consumes {@code length} bytes and returns their offset in {@link #getBytes()}. */
    public int skip(int length) {
        Objects.checkFromIndexSize(offset, length, end);
        offset += length;
        return offset - length;
    }

    public int readInt() {
        return (int) ByteWriter.INT.get(bytes, skip(Integer.BYTES));
    }

    public long readLong() {
        return (long) ByteWriter.LONG.get(bytes, skip(Long.BYTES));
    }

    public long readVarint() {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = bytes[Objects.checkIndex(offset++, end)];
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return value;
            }
        }
    }

    /** Reads {@code count} varints into {@code target}. Those of up to 4 bytes take no branch on their length. */
    public void readVarints(long[] target, int count) {
        for (int index = 0; index < count; index++) {
            int word = end - offset < Integer.BYTES ? -1 : (int) ByteWriter.INT.get(bytes, offset);
            int lastBits = ~word & 0x8080_8080;
            if (lastBits == 0) {
                target[index] = readVarint();
            } else {
                word &= lastBits ^ (lastBits - 1);
                target[index] = (word & 0x7F)
                        | ((word & 0x7F00) >>> 1)
                        | ((word & 0x7F_0000) >>> 2)
                        | ((word & 0x7F00_0000) >>> 3);
                offset += (Integer.numberOfTrailingZeros(lastBits) >>> 3) + 1;
            }
        }
    }

    public long readSignedVarint() {
        long value = readVarint();
        return value >>> 1 ^ -(value & 1);
    }

    public int readVarintAsInt() {
        return Math.toIntExact(readVarint());
    }

    public byte[] readByteArray() {
        int length = readVarintAsInt();
        int start = skip(length);
        return Arrays.copyOfRange(bytes, start, start + length);
    }

    public long[] readVarintArray() {
        long[] values = new long[readVarintAsInt()];
        for (int i = 0; i < values.length; i++) {
            values[i] = readVarint();
        }
        return values;
    }

    /** Reads {@code count} values of {@code width} bytes each into {@code target}. */
    public void readPackedInts(int[] target, int count, int width) {
        int start = skip(count * width);
        int mask = -1 >>> (Integer.SIZE - Byte.SIZE * width);
        int wideLoadCount = Math.min(count, (bytes.length - start - Integer.BYTES + width) / width);
        int index = 0;
        for (; index < wideLoadCount; index++) {
            target[index] = (int) ByteWriter.INT.get(bytes, start + index * width) & mask;
        }
        for (; index < count; index++) {
            target[index] = 0;
            for (int i = 0; i < width; i++) {
                target[index] |= (bytes[start + index * width + i] & 0xFF) << (Byte.SIZE * i);
            }
        }
    }
}
