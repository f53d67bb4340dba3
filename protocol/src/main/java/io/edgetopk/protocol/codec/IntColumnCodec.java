package io.edgetopk.protocol.codec;

import static io.edgetopk.protocol.codec.MalformedDataException.checkRange;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Encodes a column of ints as their minimum, and each value's distance from it in as few whole bytes as the largest needs.
 * That is nearly as fast as a copy, and a quarter longer than a code for each value (journal/columns.md).
 */
public final class IntColumnCodec {
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    private IntColumnCodec() {}

    /** The reader must know the length of {@code values}. */
    public static void writeColumn(BitWriter writer, int[] values) {
        if (values.length == 0) {
            return;
        }
        int min = values[0];
        int max = min;
        for (int value : values) {
            min = Math.min(min, value);
            max = Math.max(max, value);
        }
        int width = Integer.BYTES - Integer.numberOfLeadingZeros(max - min) / Byte.SIZE;
        writer.writeSigned(min, 0);
        writer.writeUnsigned(width);
        if (width > 0) {
            ByteBuffer target = writer.appendBytes(width * values.length);
            byte[] bytes = target.array();
            for (int index = 0, offset = target.arrayOffset() + target.position();
                    index < values.length;
                    index++, offset += width) {
                INTS.set(bytes, offset, values[index] - min);
            }
        }
    }

    /** Fills {@code values}. */
    public static void readColumn(BitReader reader, int[] values) {
        if (values.length == 0) {
            return;
        }
        int min = (int) checkRange("column minimum", reader.readSigned(0), Integer.MIN_VALUE, Integer.MAX_VALUE);
        int width = reader.readInt("column width", 0, Integer.BYTES);
        if (width == 0) {
            Arrays.fill(values, min);
            return;
        }
        byte[] packed = reader.readBytes();
        long byteCount = (long) width * values.length;
        checkRange("column byte count", packed.length, byteCount, byteCount);
        byte[] bytes = Arrays.copyOf(packed, packed.length + Integer.BYTES);
        int mask = -1 >>> (Integer.SIZE - Byte.SIZE * width);
        for (int index = 0; index < values.length; index++) {
            values[index] = min + ((int) INTS.get(bytes, width * index) & mask);
        }
    }
}
