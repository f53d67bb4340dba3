package io.edgetopk.records;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** The rule for keys, which clients and sites share: 1 to 8,192 bytes of UTF-8 without a line feed. Not thread-safe. */
public final class KeyValidator {
    public static final int MAX_KEY_LENGTH = 8192;

    private final CharsetDecoder utf8Decoder = StandardCharsets.UTF_8.newDecoder();
    private CharBuffer decodedKey = CharBuffer.allocate(0);

    /** Returns null if {@code bytes[start..end)} is a valid key, otherwise the cause. */
    public @Nullable Rejection validateKey(byte[] bytes, int start, int end) {
        Rejection lengthRejection = validateLength(end - start);
        if (lengthRejection != null) {
            return lengthRejection;
        }
        int checkStart = ByteArrays.findLineFeedOrNonAscii(bytes, start, end);
        if (checkStart == end) {
            return null;
        } else if (ByteArrays.find(bytes, checkStart, end, '\n') < end) {
            return Rejection.KEY_HAS_LINE_FEED;
        }
        int checkEnd = ByteArrays.findNonAsciiEnd(bytes, checkStart, end);
        return isUtf8(bytes, checkStart, checkEnd - checkStart) ? null : Rejection.KEY_NOT_UTF8;
    }

    /** Returns null if a key may have {@code length} bytes, otherwise the cause. */
    public static @Nullable Rejection validateLength(int length) {
        if (length == 0) {
            return Rejection.EMPTY_KEY;
        }
        return length > MAX_KEY_LENGTH ? Rejection.KEY_TOO_LONG : null;
    }

    private boolean isUtf8(byte[] bytes, int offset, int length) {
        if (decodedKey.capacity() < length) {
            decodedKey = CharBuffer.allocate(2 * length);
        }
        return !utf8Decoder
                .reset()
                .decode(ByteBuffer.wrap(bytes, offset, length), decodedKey.clear(), true)
                .isError();
    }
}
