package io.edgetopk.protocol.codec;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;

/** The symbols of a number, a hash or a random identifier. They are coded as equally likely, several in each step. */
final class WordAlphabet {
    private static final String DIGITS = "0123456789";

    static final WordAlphabet DECIMAL = new WordAlphabet(DIGITS, 1);

    /** By their indexes on the wire, in the order of preference. */
    private static final WordAlphabet[] ALPHABETS = {
        DECIMAL,
        new WordAlphabet(DIGITS + "abcdef", 4),
        new WordAlphabet(DIGITS + "ABCDEF", 4),
        new WordAlphabet(DIGITS + "abcdefghijklmnopqrstuvwxyz", 12),
        new WordAlphabet(DIGITS + "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz", 8)
    };

    /** In place of an index: the word is text. */
    static final int NONE = ALPHABETS.length;

    /** A random word of a large alphabet changes between digits, capitals and other letters at least once in so many bytes. */
    private static final int MAX_MEAN_RUN_LENGTH = 4;

    private static final int HEX_BITS = 4;
    private static final int HEX_RADIX = 1 << HEX_BITS;

    private final byte[] symbols;
    private final byte[] values = new byte[NameField.END];
    private final int minLength;
    private final int symbolsPerStep;

    private WordAlphabet(String text, int minLength) {
        this.minLength = minLength;
        symbols = text.getBytes(US_ASCII);
        Arrays.fill(values, (byte) -1);
        for (byte value = 0; value < symbols.length; value++) {
            values[symbols[value]] = value;
        }
        int symbolCount = 0;
        for (int range = symbols.length; range <= 1 << RangeCoder.FREQUENCY_BITS; range *= symbols.length) {
            symbolCount++;
        }
        symbolsPerStep = symbolCount;
    }

    static WordAlphabet getAlphabet(int index) {
        return ALPHABETS[index];
    }

    /** Returns the index of the alphabet for the bytes from {@code start} to {@code end}, or {@link #NONE}. */
    static int findIndex(byte[] name, int start, int end) {
        int index = 0;
        while (index < NONE && !ALPHABETS[index].fitsWord(name, start, end)) {
            index++;
        }
        return index;
    }

    /** Codes the bytes from {@code start} to {@code end}. A decoder overwrites them. */
    void codeWord(RangeCoder coder, byte[] name, int start, int end) {
        int radix = symbols.length;
        for (int offset = start; offset < end; offset += symbolsPerStep) {
            int stepEnd = Math.min(end, offset + symbolsPerStep);
            int value = 0;
            int valueCount = 1;
            for (int index = offset; index < stepEnd; index++) {
                value = value * radix + values[Byte.toUnsignedInt(name[index])];
                valueCount *= radix;
            }
            value = radix == HEX_RADIX
                    ? (int) coder.codeBits(value, HEX_BITS * (stepEnd - offset))
                    : coder.codeBelow(value, valueCount);
            for (int index = stepEnd - 1; index >= offset && coder instanceof RangeCoder.Decoder; index--) {
                int quotient = radix == HEX_RADIX ? value >> HEX_BITS : value / radix;
                name[index] = symbols[value - quotient * radix];
                value = quotient;
            }
        }
    }

    private boolean fitsWord(byte[] name, int start, int end) {
        for (int offset = start; offset < end; offset++) {
            if (values[Byte.toUnsignedInt(name[offset])] < 0) {
                return false;
            }
        }
        return end - start >= minLength
                && (symbols.length <= HEX_RADIX || MAX_MEAN_RUN_LENGTH * countChanges(name, start, end) >= end - start);
    }

    /** In ASCII, digits, capitals and other letters differ above their five low bits. */
    private static int countChanges(byte[] name, int start, int end) {
        int changeCount = 0;
        for (int offset = start + 1; offset < end; offset++) {
            changeCount += ((name[offset] ^ name[offset - 1]) >> 5) == 0 ? 0 : 1;
        }
        return changeCount;
    }
}
