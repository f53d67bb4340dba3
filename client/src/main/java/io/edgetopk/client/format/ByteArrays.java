package io.edgetopk.client.format;

import java.util.Arrays;

/** Searches in ranges of byte arrays. */
public final class ByteArrays {
    private ByteArrays() {}

    /** Returns the index of the first {@code value} in {@code bytes[start..end)}, or {@code end} if there is none. */
    public static int find(byte[] bytes, int start, int end, char value) {
        for (int index = start; index < end; index++) {
            if (bytes[index] == value) {
                return index;
            }
        }
        return end;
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

    static boolean isAscii(byte[] bytes, int start, int end) {
        int union = 0;
        for (int index = start; index < end; index++) {
            union |= bytes[index];
        }
        return union >= 0;
    }
}
