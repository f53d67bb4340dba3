package io.edgetopk.protocol.codec;

import static io.edgetopk.protocol.codec.MalformedDataException.checkRange;

import java.util.Arrays;

/**
 * An arithmetic coder. Both directions have the same methods, which take the value to encode and return the decoded one,
 * so that one piece of code defines a format. A decoder ignores the argument.
 */
public abstract sealed class RangeCoder {
    /** The frequencies of a {@link FrequencyTable} sum to this power of two. */
    static final int FREQUENCY_BITS = 16;

    private static final long FULL_RANGE = 1L << Integer.SIZE;
    private static final int TOP_BYTE_SHIFT = Integer.SIZE - Byte.SIZE;

    long range = FULL_RANGE;

    public abstract int codeSymbol(FrequencyTable table, int symbol);

    /** Codes the low {@code width} bits of {@code value}, with equal probabilities. */
    public final long codeBits(long value, int width) {
        long result = 0;
        for (int remaining = width; remaining > 0; ) {
            int length = Math.min(remaining, FREQUENCY_BITS);
            remaining -= length;
            result = result << length | codeUniform((int) (value >>> remaining) & ((1 << length) - 1), length);
        }
        return result;
    }

    /** Codes a value below 2^62 in the exponential Golomb code of {@code order}. */
    public final long codeUnsigned(long value, int order) {
        long shifted = value + (1L << order);
        int width = order;
        while (codeBits(shifted >>> width > 1 ? 1 : 0, 1) == 1) {
            checkRange("integer width", ++width, 0, 62);
        }
        return (1L << width | codeBits(shifted, width)) - (1L << order);
    }

    /** Codes a bit that is 0 with {@code zeroFrequency}, which is positive and below the total of all frequencies. */
    abstract int codeBit(int zeroFrequency, int bit);

    /** Codes one of {@code valueCount} equally likely values, which is at most the total of all frequencies. */
    abstract int codeBelow(int value, int valueCount);

    abstract int codeUniform(int value, int width);

    /** Writes the code. */
    public static final class Encoder extends RangeCoder {
        private byte[] bytes = new byte[Long.SIZE];
        private int length;
        private long low;

        @Override
        public int codeSymbol(FrequencyTable table, int symbol) {
            narrowRange(table.getStart(symbol), table.getFrequency(symbol), FREQUENCY_BITS);
            return symbol;
        }

        /** Returns the length so far, with fractions of a bit. */
        public double getBitCount() {
            return Byte.SIZE * length + Integer.SIZE - StrictMath.log((double) range) / StrictMath.log(2);
        }

        /** Returns the shortest bytes that decode correctly if zeros follow them. */
        public byte[] finish() {
            long unit = (-low & (FULL_RANGE - 1)) < range ? FULL_RANGE : 1L << TOP_BYTE_SHIFT;
            addToLow(-low & (unit - 1));
            writeTopByte();
            while (length > 0 && bytes[length - 1] == 0) {
                length--;
            }
            return Arrays.copyOf(bytes, length);
        }

        @Override
        int codeUniform(int value, int width) {
            narrowRange(value, 1, width);
            return value;
        }

        @Override
        int codeBit(int zeroFrequency, int bit) {
            long split = (range >>> FREQUENCY_BITS) * zeroFrequency;
            selectRange(bit == 0 ? 0 : split, bit == 0 ? split : range - split);
            return bit;
        }

        @Override
        int codeBelow(int value, int valueCount) {
            long unit = range / valueCount;
            selectRange(unit * value, unit);
            return value;
        }

        private void narrowRange(int start, int frequency, int totalBits) {
            long unit = range >>> totalBits;
            selectRange(unit * start, unit * frequency);
        }

        private void selectRange(long start, long size) {
            addToLow(start);
            for (range = size; range >>> TOP_BYTE_SHIFT == 0; range <<= Byte.SIZE) {
                writeTopByte();
            }
        }

        private void writeTopByte() {
            bytes = length < bytes.length ? bytes : Arrays.copyOf(bytes, 2 * length);
            bytes[length++] = (byte) (low >>> TOP_BYTE_SHIFT);
            low = (low << Byte.SIZE) & (FULL_RANGE - 1);
        }

        private void addToLow(long amount) {
            low += amount;
            boolean hasCarry = low >= FULL_RANGE;
            for (int index = length - 1; hasCarry; index--) {
                hasCarry = ++bytes[index] == 0;
            }
            low &= FULL_RANGE - 1;
        }
    }

    /** Reads the code. It cannot tell that it is truncated, so the format needs a check of its own. */
    public static final class Decoder extends RangeCoder {
        private final byte[] bytes;
        private int position;

        /** The distance of the code from the start of the range. */
        private long offset;

        public Decoder(byte[] bytes) {
            this.bytes = bytes;
            while (position < Integer.BYTES) {
                readByte();
            }
        }

        @Override
        public int codeSymbol(FrequencyTable table, int ignored) {
            int symbol = table.findSymbol(peekValue(FREQUENCY_BITS));
            narrowRange(table.getStart(symbol), table.getFrequency(symbol), FREQUENCY_BITS);
            return symbol;
        }

        @Override
        int codeUniform(int ignored, int width) {
            int value = peekValue(width);
            narrowRange(value, 1, width);
            return value;
        }

        @Override
        int codeBit(int zeroFrequency, int ignored) {
            long split = (range >>> FREQUENCY_BITS) * zeroFrequency;
            int bit = offset < split ? 0 : 1;
            selectRange(bit == 0 ? 0 : split, bit == 0 ? split : range - split);
            return bit;
        }

        @Override
        int codeBelow(int ignored, int valueCount) {
            long unit = range / valueCount;
            int value = (int) checkRange("range code", offset / unit, 0, valueCount - 1L);
            selectRange(unit * value, unit);
            return value;
        }

        private int peekValue(int totalBits) {
            return (int) checkRange("range code", offset / (range >>> totalBits), 0, (1 << totalBits) - 1);
        }

        private void narrowRange(int start, int frequency, int totalBits) {
            long unit = range >>> totalBits;
            selectRange(unit * start, unit * frequency);
        }

        private void selectRange(long start, long size) {
            offset -= start;
            for (range = size; range >>> TOP_BYTE_SHIFT == 0; range <<= Byte.SIZE) {
                readByte();
            }
        }

        private void readByte() {
            offset = offset << Byte.SIZE | (position < bytes.length ? Byte.toUnsignedInt(bytes[position]) : 0);
            position++;
        }
    }
}
