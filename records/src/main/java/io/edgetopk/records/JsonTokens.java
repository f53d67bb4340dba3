package io.edgetopk.records;

import static io.edgetopk.records.ByteArrays.isAt;
import static io.edgetopk.records.ByteArrays.skipDigits;
import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.stream.Stream;

/**
 * Finds the ends of JSON's scalars in {@code text[start..end)}. A negative result is a syntax error, at the index that is
 * its complement. Strings are not decoded, so invalid UTF-8 and unknown escapes are errors only in a value that is used.
 */
final class JsonTokens {
    private static final byte[] TRUE = "true".getBytes(US_ASCII);
    private static final byte[] FALSE = "false".getBytes(US_ASCII);
    private static final byte[] NULL = "null".getBytes(US_ASCII);

    /** Python and others write these. */
    private static final byte[][] SPECIAL_NUMBERS = Stream.of(
                    "NaN", "Infinity", "-Infinity", "+Infinity", "-INF", "+INF")
            .map(word -> word.getBytes(US_ASCII))
            .toArray(byte[][]::new);

    private JsonTokens() {}

    static int skipWhitespace(byte[] text, int start, int end) {
        int index = start;
        while (index < end && isWhitespace(text[index])) {
            index++;
        }
        return index;
    }

    static boolean isWhitespace(byte value) {
        return value <= ' ' && (value == ' ' || value == '\n' || value == '\t' || value == '\r');
    }

    /** Returns the index of a string's closing quote. {@code stop} is a result of {@link ByteArrays#findStringStop}. */
    static int findClosingQuote(byte[] text, int stop, int end) {
        int index = stop;
        while (isAt(text, index, end, '\\')) {
            index = ByteArrays.findStringStop(text, index + 2, end);
        }
        return isAt(text, index, end, '"') ? index : ~index;
    }

    /** Returns the index after a number, {@code true}, {@code false} or {@code null}. */
    static int skipLiteral(byte[] text, int start, int end) {
        return switch (text[start]) {
            case 't' -> skipWord(text, start, end, TRUE);
            case 'f' -> skipWord(text, start, end, FALSE);
            case 'n' -> skipWord(text, start, end, NULL);
            default -> skipNumber(text, start, end);
        };
    }

    private static int skipWord(byte[] text, int start, int end, byte[] word) {
        return ByteArrays.startsWith(text, start, end, word) ? start + word.length : ~start;
    }

    private static int skipNumber(byte[] text, int start, int end) {
        int digitsStart = text[start] == '-' ? start + 1 : start;
        int index = skipDigits(text, digitsStart, end);
        if (index == digitsStart) {
            return skipSpecialNumber(text, start, end);
        } else if (text[digitsStart] == '0' && index > digitsStart + 1) {
            return ~start;
        }
        if (isAt(text, index, end, '.')) {
            index = skipRequiredDigits(text, index + 1, end);
        }
        if (index >= 0 && index < end && (text[index] | ' ') == 'e') {
            boolean hasSign = isAt(text, index + 1, end, '+') || isAt(text, index + 1, end, '-');
            index = skipRequiredDigits(text, index + (hasSign ? 2 : 1), end);
        }
        return index;
    }

    private static int skipRequiredDigits(byte[] text, int start, int end) {
        int index = skipDigits(text, start, end);
        return index > start ? index : ~start;
    }

    private static int skipSpecialNumber(byte[] text, int start, int end) {
        for (byte[] word : SPECIAL_NUMBERS) {
            if (ByteArrays.startsWith(text, start, end, word)) {
                return start + word.length;
            }
        }
        return ~start;
    }
}
