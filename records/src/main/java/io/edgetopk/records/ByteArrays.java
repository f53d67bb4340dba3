package io.edgetopk.records;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Searches in ranges {@code bytes[start..end)}, eight bytes at a time. The values searched for are ASCII, and a forward
 * search returns {@code end} if there is no match.
 */
public final class ByteArrays {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long LOW_BITS = 0x0101010101010101L;
    private static final long HIGH_BITS = 0x8080808080808080L;

    private ByteArrays() {}

    public static int find(byte[] bytes, int start, int end, char value) {
        return findMatch(bytes, start, end, value, 1, 0);
    }

    static int findLineFeedOrNonAscii(byte[] bytes, int start, int end) {
        return findMatch(bytes, start, end, '\n', 1, HIGH_BITS);
    }

    public static int findNonAscii(byte[] bytes, int start, int end) {
        return findMatch(bytes, start, end, 0, 0, HIGH_BITS);
    }

    /** Finds the first byte from NUL to CR, or, if {@code includesNonAscii}, the first that is not ASCII. */
    static int findControl(byte[] bytes, int start, int end, boolean includesNonAscii) {
        return findMatch(bytes, start, end, 0, '\r' + 1, includesNonAscii ? HIGH_BITS : 0);
    }

    /** Returns how often {@code value} occurs. */
    public static int count(byte[] bytes, int start, int end, char value) {
        int count = 0;
        int index = start;
        for (; index <= end - Long.BYTES; index += Long.BYTES) {
            long difference = (long) WORDS.get(bytes, index) ^ (value * LOW_BITS);
            // The sum sets the high bit of each byte that has another bit set, and carries into no other byte.
            count += Long.bitCount(~(((difference & ~HIGH_BITS) + ~HIGH_BITS) | difference) & HIGH_BITS);
        }
        for (; index < end; index++) {
            count += bytes[index] == value ? 1 : 0;
        }
        return count;
    }

    /** Returns the index of the last {@code value}, or -1 if there is none. */
    public static int findLast(byte[] bytes, int start, int end, char value) {
        for (int index = end - 1; index >= start; index--) {
            if (bytes[index] == value) {
                return index;
            }
        }
        return -1;
    }

    /** Finds the first quote that does not follow an odd number of backslashes, counted from {@code start}. */
    static int findUnescapedQuote(byte[] bytes, int start, int end) {
        for (int index = find(bytes, start, end, '"'); index < end; index = find(bytes, index + 1, end, '"')) {
            int escapeStart = index;
            while (escapeStart > start && bytes[escapeStart - 1] == '\\') {
                escapeStart--;
            }
            if ((index - escapeStart) % 2 == 0) {
                return index;
            }
        }
        return end;
    }

    public static boolean startsWith(byte[] bytes, int start, int end, byte[] prefix) {
        return end - start >= prefix.length
                && Arrays.equals(bytes, start, start + prefix.length, prefix, 0, prefix.length);
    }

    /** Returns whether {@code index} is before {@code end} and holds {@code value}. */
    static boolean isAt(byte[] bytes, int index, int end, char value) {
        return index < end && bytes[index] == value;
    }

    static int skipDigits(byte[] bytes, int start, int end) {
        int index = start;
        while (index < end && bytes[index] >= '0' && bytes[index] <= '9') {
            index++;
        }
        return index;
    }

    /** Returns the value of 1 to 18 decimal digits, which cannot overflow, or -1 for any other text. */
    static long parseDigits(byte[] bytes, int start, int end) {
        if (end <= start || end - start > 18) {
            return -1;
        }
        long value = 0;
        for (int index = start; index < end; index++) {
            int digit = bytes[index] - '0';
            if (digit < 0 || digit > 9) {
                return -1;
            }
            value = 10 * value + digit;
        }
        return value;
    }

    /** Returns the index after the last non-ASCII byte, or {@code start} if there is none. */
    static int findNonAsciiEnd(byte[] bytes, int start, int end) {
        int index = end;
        for (; index - start >= Long.BYTES; index -= Long.BYTES) {
            long matches = (long) WORDS.get(bytes, index - Long.BYTES) & HIGH_BITS;
            if (matches != 0) {
                return index - Long.numberOfLeadingZeros(matches) / Byte.SIZE;
            }
        }
        while (index > start && bytes[index - 1] >= 0) {
            index--;
        }
        return index;
    }

    /** Finds the first byte that has a bit of {@code highBits}, or whose XOR with {@code value} is below {@code limit}. */
    private static int findMatch(byte[] bytes, int start, int end, int value, int limit, long highBits) {
        long pattern = value * LOW_BITS;
        long limits = limit * LOW_BITS;
        int index = start;
        // A word may extend past end, which is cheaper than a loop over the remaining bytes.
        for (int wordEnd = Math.min(end, bytes.length - Long.BYTES + 1); index < wordEnd; index += Long.BYTES) {
            long word = (long) WORDS.get(bytes, index);
            long difference = word ^ pattern;
            // The borrow can also mark bytes above a match, but never one below the first.
            long matches = ((difference - limits) & ~difference & HIGH_BITS) | (word & highBits);
            if (matches != 0) {
                return Math.min(end, index + Long.numberOfTrailingZeros(matches) / Byte.SIZE);
            }
        }
        while (index < end && ((bytes[index] & 0xFF) ^ value) >= limit && (bytes[index] & highBits) == 0) {
            index++;
        }
        return Math.min(end, index);
    }
}
