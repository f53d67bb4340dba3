package io.edgetopk.client.format;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Searches in ranges of byte arrays. The values searched for are ASCII. */
public final class ByteArrays {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long LOW_BITS = 0x0101010101010101L;
    private static final long HIGH_BITS = 0x8080808080808080L;

    private ByteArrays() {}

    /** Returns the index of the first {@code value} in {@code bytes[start..end)}, or {@code end} if there is none. */
    public static int find(byte[] bytes, int start, int end, char value) {
        return findMatch(bytes, start, end, value, 0);
    }

    /** Returns the index of the last {@code value} in {@code bytes[start..end)}, or -1 if there is none. */
    public static int findLast(byte[] bytes, int start, int end, char value) {
        for (int index = end - 1; index >= start; index--) {
            if (bytes[index] == value) {
                return index;
            }
        }
        return -1;
    }

    /** Returns whether {@code bytes[start..end)} begins with {@code prefix}. */
    public static boolean startsWith(byte[] bytes, int start, int end, byte[] prefix) {
        return end - start >= prefix.length
                && Arrays.equals(bytes, start, start + prefix.length, prefix, 0, prefix.length);
    }

    /** Returns the index of the first line feed or non-ASCII byte, or {@code end} if there is none. */
    public static int findLineFeedOrNonAscii(byte[] bytes, int start, int end) {
        return findMatch(bytes, start, end, '\n', HIGH_BITS);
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

    /** Finds the first byte that equals {@code value} or has a bit of {@code highBits}, eight bytes at a time. */
    private static int findMatch(byte[] bytes, int start, int end, char value, long highBits) {
        long pattern = value * LOW_BITS;
        int index = start;
        // A word may extend past end, which is cheaper than a loop over the remaining bytes.
        for (int limit = Math.min(end, bytes.length - Long.BYTES + 1); index < limit; index += Long.BYTES) {
            long word = (long) WORDS.get(bytes, index);
            long difference = word ^ pattern;
            // The borrow can also mark bytes above a zero byte, but never one below the first.
            long matches = ((difference - LOW_BITS) & ~difference & HIGH_BITS) | (word & highBits);
            if (matches != 0) {
                return Math.min(end, index + Long.numberOfTrailingZeros(matches) / Byte.SIZE);
            }
        }
        while (index < end && bytes[index] != value && (bytes[index] & highBits) == 0) {
            index++;
        }
        return Math.min(end, index);
    }
}
