package io.edgetopk.protocol.codec;

import static io.edgetopk.protocol.codec.MalformedDataException.checkRange;

import io.edgetopk.protocol.FormatVersion;
import io.edgetopk.protocol.Key;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads what {@link BitWriter} wrote. Every method throws {@link MalformedDataException} on invalid input. */
public final class BitReader {
    private static final int WINDOW_BYTES = 1 << 16;

    /** All data, or with a {@link #source} the part of it that is being read. */
    private byte[] buffer;

    private long position;
    private int formatVersion = FormatVersion.LATEST;
    private final @Nullable ByteSource source;

    /** The bytes of the source after {@link #buffer}. */
    private long unloadedByteCount;

    /** The keys that have been read from the source. */
    private final @Nullable ObjectOpenHashSet<Key> keys;

    public BitReader(byte[] buffer) {
        this.buffer = buffer;
        source = null;
        keys = null;
    }

    /** Reads large data, such as a snapshot, in little more memory than its result: it holds one part at a time, and equal keys share one instance. */
    public BitReader(ByteSource source) {
        this.source = source;
        buffer = new byte[0];
        unloadedByteCount = source.getLength();
        keys = new ObjectOpenHashSet<>();
    }

    /** Reads the version with which stored data starts. It applies to the rest of the data. */
    public void readFormatVersion(String name) {
        formatVersion = readInt(name, FormatVersion.FIRST_READABLE, FormatVersion.LATEST);
    }

    /** Returns the stored data's {@link FormatVersion}, by which a codec skips the fields that it lacks. */
    public int getFormatVersion() {
        return formatVersion;
    }

    public long readBits(int width) {
        if (width > getLoadedBits()) {
            loadBits(width);
        }
        if (width > 0 && width <= BitWriter.MAX_WORD_WIDTH && hasWord()) {
            long bits = peekWord() >>> (Long.SIZE - width);
            position += width;
            return bits;
        }
        long value = 0;
        for (int remaining = width; remaining > 0; ) {
            int available = Byte.SIZE - (int) (position & 7);
            int length = Math.min(available, remaining);
            int bits = (buffer[(int) (position >>> 3)] >>> (available - length)) & ((1 << length) - 1);
            value = value << length | bits;
            remaining -= length;
            position += length;
        }
        return value;
    }

    public boolean readBoolean() {
        return readBits(1) == 1;
    }

    public long readLong() {
        return readBits(Long.SIZE);
    }

    public long readUnsigned() {
        return readUnsigned(0);
    }

    public long readUnsigned(int order) {
        int zeroCount = hasWord() ? Math.min(Long.numberOfLeadingZeros(peekWord()), BitWriter.MAX_WORD_WIDTH) : 0;
        position += zeroCount;
        int width = (int) checkRange("integer width", order + zeroCount, 0, 62);
        while (!readBoolean()) {
            checkRange("integer width", ++width, 0, 62);
        }
        return checkRange("integer", (1L << width | readBits(width)) - (1L << order), 0, 1L << 62);
    }

    public long readSigned(int order) {
        return fromZigzag(readUnsigned(order));
    }

    public long readResidual(long divisor) {
        long quotient = 0;
        while (quotient < BitWriter.MAX_UNARY_QUOTIENT && !readBoolean()) {
            quotient++;
        }
        if (quotient == BitWriter.MAX_UNARY_QUOTIENT) {
            quotient += checkRange("quotient", readUnsigned(1), 0, (1L << 61) / divisor);
        }
        int width = Long.SIZE - 1 - Long.numberOfLeadingZeros(divisor);
        long shortCodeCount = (2L << width) - divisor;
        long remainder = readBits(width);
        if (remainder >= shortCodeCount) {
            remainder = (remainder << 1 | readBits(1)) - shortCodeCount;
        }
        return fromZigzag(quotient * divisor + remainder);
    }

    /** Reads an unsigned value of order 0 that must be in {@code min..max}. */
    public int readInt(String name, int min, int max) {
        return (int) checkRange(name, readUnsigned(), min, max);
    }

    public int readInt(String name) {
        return readInt(name, 0, Integer.MAX_VALUE);
    }

    public <E extends Enum<E>> E readEnum(Class<E> type) {
        E[] values = type.getEnumConstants();
        return values[readInt(type.getSimpleName(), 0, values.length - 1)];
    }

    public byte[] readBytes() {
        long length = readUnsigned(5);
        return readAligned(
                (int) checkRange("byte count", length, 0, Math.min(Integer.MAX_VALUE, getRemainingBits() / Byte.SIZE)));
    }

    /** Skips to a byte boundary and returns all remaining bytes. */
    public byte[] readTrailingBytes() {
        return readAligned((int) (getRemainingBits() / Byte.SIZE));
    }

    public String readString() {
        return new String(readBytes(), StandardCharsets.UTF_8);
    }

    public Key readKey() {
        byte[] bytes = readBytes();
        return bytes.length == 0 ? Key.ofLocator((int) readBits(Integer.SIZE)) : createName(bytes);
    }

    /** Like {@link #readKey}, where a locator is malformed. */
    public Key readName() {
        return createName(readBytes());
    }

    private Key createName(byte[] bytes) {
        Key key = Key.copyOf(bytes, 0, (int) checkRange("key length", bytes.length, 1, Key.MAX_LENGTH));
        return keys == null ? key : keys.addOrGet(key);
    }

    /** Reads a list whose elements each take at least one bit. */
    public <T> List<T> readList(Supplier<T> elementReader) {
        long size = checkRange("list size", readUnsigned(), 0, getRemainingBits());
        List<T> elements = new ArrayList<>();
        while (elements.size() < size) {
            elements.add(elementReader.get());
        }
        return elements;
    }

    /** Returns the number of bits that remain in the current byte. */
    public int getPaddingWidth() {
        return (int) (-position & 7);
    }

    public void skipToByteBoundary() {
        readAligned(0);
    }

    /** Checks that only padding remains. */
    public void checkEnd() {
        checkRange("trailing byte count", getRemainingBits() / Byte.SIZE, 0, 0);
    }

    /** Moves the buffer on in the source, so that it has the next {@code bitCount} bits. */
    private void loadBits(long bitCount) {
        if (source == null || bitCount > getRemainingBits()) {
            throw new MalformedDataException(
                    "data of " + (source == null ? buffer.length : source.getLength()) + " bytes is truncated");
        }
        long start = source.getLength() - unloadedByteCount - buffer.length + (position >>> 3);
        buffer = source.readBytes(start, bitCount / Byte.SIZE + WINDOW_BYTES);
        unloadedByteCount = source.getLength() - start - buffer.length;
        position &= 7;
    }

    private byte[] readAligned(int length) {
        if ((long) length * Byte.SIZE > getLoadedBits()) {
            loadBits((long) length * Byte.SIZE);
        }
        int offset = (int) ((position + 7) >>> 3);
        position = (long) (offset + length) * Byte.SIZE;
        return Arrays.copyOfRange(buffer, offset, offset + length);
    }

    static long fromZigzag(long zigzag) {
        return (zigzag >>> 1) ^ -(zigzag & 1);
    }

    private boolean hasWord() {
        return getLoadedBits() >= Long.SIZE;
    }

    /** Returns the next bits, of which at least {@link BitWriter#MAX_WORD_WIDTH} are valid. */
    private long peekWord() {
        return (long) BitWriter.WORDS.get(buffer, (int) (position >>> 3)) << (position & 7);
    }

    private long getRemainingBits() {
        return getLoadedBits() + unloadedByteCount * Byte.SIZE;
    }

    private long getLoadedBits() {
        return (long) buffer.length * Byte.SIZE - position;
    }
}
