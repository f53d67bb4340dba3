package io.edgetopk.protocol.codec;

import io.edgetopk.protocol.Key;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes a bit stream, most significant bit first, for {@link BitReader}. Integers use exponential Golomb codes. */
public final class BitWriter {
    /**
     * The JVM reaches no safepoint while it copies or hashes one array. With hundreds of megabytes of keys in one, all
     * threads would stop for longer than the election timeout (journal/late-reports.md).
     */
    private static final int CHUNK_BYTES = 500_000;

    static final int MAX_UNARY_QUOTIENT = 6;

    static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    /** This many bits fit in one word from any position in its first byte. */
    static final int MAX_WORD_WIDTH = Long.SIZE - Byte.SIZE + 1;

    private byte[] buffer = new byte[32];
    private long bitCount;
    private @Nullable Consumer<byte[]> chunkSink;
    private long accountedBitCount;

    /** Writes the low {@code width} bits of {@code value}. */
    public void writeBits(long value, int width) {
        if (width > MAX_WORD_WIDTH) {
            writeBits(value >>> Integer.SIZE, width - Integer.SIZE);
            writeBits(value, Integer.SIZE);
        } else if (width > 0) {
            reserve(Long.BYTES);
            int offset = (int) (bitCount >>> 3);
            long bits = value << (Long.SIZE - width) >>> (bitCount & 7);
            WORDS.set(buffer, offset, (long) buffer[offset] << (Long.SIZE - Byte.SIZE) | bits);
            bitCount += width;
        }
    }

    public void writeBoolean(boolean value) {
        writeBits(value ? 1 : 0, 1);
    }

    public void writeLong(long value) {
        writeBits(value, Long.SIZE);
    }

    public void writeUnsigned(long value) {
        writeUnsigned(value, 0);
    }

    /** Writes a value in {@code 0..2^62}. Values below {@code 2^order} take {@code order + 1} bits. */
    public void writeUnsigned(long value, int order) {
        if (value < 0 || value > 1L << 62) {
            throw new IllegalArgumentException("value=" + value + " must be in 0..2^62");
        }
        long shifted = value + (1L << order);
        int width = Long.SIZE - Long.numberOfLeadingZeros(shifted);
        bitCount += width - order - 1; // The unwritten part of the buffer is zero.
        writeBits(shifted, width);
    }

    public void writeSigned(long value, int order) {
        writeUnsigned(toZigzag(value), order);
    }

    /**
     * Writes a signed value in a Golomb code, which fits normal noise better than an exponential one. {@code divisor}
     * should be a little more than the standard deviation. Outliers continue in the exponential code.
     */
    public void writeResidual(long value, long divisor) {
        long zigzag = toZigzag(value);
        long quotient = zigzag / divisor;
        writeBits(0, (int) Math.min(quotient, MAX_UNARY_QUOTIENT));
        if (quotient < MAX_UNARY_QUOTIENT) {
            writeBoolean(true);
        } else {
            writeUnsigned(quotient - MAX_UNARY_QUOTIENT, 1);
        }
        int width = Long.SIZE - 1 - Long.numberOfLeadingZeros(divisor);
        long shortCodeCount = (2L << width) - divisor;
        long remainder = zigzag % divisor;
        if (remainder < shortCodeCount) {
            writeBits(remainder, width);
        } else {
            writeBits(remainder + shortCodeCount, width + 1);
        }
    }

    /** Writes whether {@code value} is present, and then the value. */
    public <T> void writeNullable(@Nullable T value, Consumer<T> valueWriter) {
        writeBoolean(value != null);
        if (value != null) {
            valueWriter.accept(value);
        }
    }

    public void writeEnum(Enum<?> value) {
        writeUnsigned(getOrdinal(value));
    }

    public void writeBytes(byte[] bytes) {
        writeUnsigned(bytes.length, 5);
        writeTrailingBytes(bytes);
    }

    /** Pads to a byte boundary and writes {@code bytes} without a length. */
    public void writeTrailingBytes(byte[] bytes) {
        reserve(bytes.length);
        int offset = getByteCount();
        System.arraycopy(bytes, 0, buffer, offset, bytes.length);
        bitCount = (long) (offset + bytes.length) * Byte.SIZE;
    }

    /** Like {@link #writeBytes}, for {@code length} bytes that the caller writes into the result, which has room for one more word of zeros. */
    ByteBuffer appendBytes(int length) {
        writeUnsigned(length, 5);
        reserve(length + Long.BYTES);
        int offset = getByteCount();
        bitCount = (long) (offset + length) * Byte.SIZE;
        return ByteBuffer.wrap(buffer).position(offset);
    }

    public void writeString(String text) {
        writeBytes(text.getBytes(StandardCharsets.UTF_8));
    }

    /** A locator is an empty name, followed by its value. */
    public void writeKey(Key key) {
        if (key.isLocator()) {
            writeBytes(new byte[0]);
            writeBits(key.getLocatorValue(), Integer.SIZE);
        } else {
            writeBytes(key.toByteArray());
        }
        passChunkIfFull();
    }

    /** Makes {@link #passChunkIfFull} and {@link #writeKey} pass the content to {@code sink} in chunks, so that it is never in memory as a whole. */
    public void setChunkSink(Consumer<byte[]> sink) {
        chunkSink = sink;
    }

    /** Has no effect without a sink, or within a byte. */
    public void passChunkIfFull() {
        if (chunkSink != null && getByteCount() > CHUNK_BYTES && getPaddingWidth() == 0) {
            chunkSink.accept(takeBytes());
        }
    }

    public <T> void writeList(Collection<T> elements, Consumer<T> elementWriter) {
        writeUnsigned(elements.size());
        elements.forEach(elementWriter);
    }

    /** Tells {@code listener} of the bits since the previous call, which hold {@code itemCount} items. */
    public void accountBits(WireAccounting.Listener listener, WireAccounting.Cause cause, int itemCount) {
        listener.addBits(cause, bitCount - accountedBitCount, itemCount);
        accountedBitCount = bitCount;
    }

    /** Returns the number of bits that remain in the last byte. */
    public int getPaddingWidth() {
        return (int) (-bitCount & 7);
    }

    public int getByteCount() {
        return Math.toIntExact((bitCount + 7) >>> 3);
    }

    /** Returns the bytes so far, and starts again with the same buffer. */
    public byte[] takeBytes() {
        byte[] bytes = toByteArray();
        Arrays.fill(buffer, 0, bytes.length, (byte) 0);
        bitCount = 0;
        accountedBitCount = 0;
        return bytes;
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(buffer, getByteCount());
    }

    @SuppressWarnings("EnumOrdinal") // Declaration order is part of the versioned formats.
    private static int getOrdinal(Enum<?> value) {
        return value.ordinal();
    }

    static long toZigzag(long value) {
        return (value << 1) ^ (value >> 63);
    }

    private void reserve(int byteCount) {
        int required = getByteCount() + byteCount;
        if (required > buffer.length) {
            buffer = Arrays.copyOf(buffer, Math.max(required, buffer.length * 2));
        }
    }
}
