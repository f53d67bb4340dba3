package io.edgetopk.client.format;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A reusable {@code text/plain} request body that holds only keys that a site accepts. Not thread-safe. */
public final class KeyBatch {
    public static final int MAX_KEY_LENGTH = 8192;

    /** The body starts with an empty line, so that a site does not strip a key's leading U+FEFF as a byte-order mark. */
    private static final int HEADER_LENGTH = 1;

    private final CharsetDecoder utf8Decoder = StandardCharsets.UTF_8.newDecoder();
    private final CharBuffer decodedKey = CharBuffer.allocate(MAX_KEY_LENGTH);
    private byte[] bytes = {'\n'};
    private int length = HEADER_LENGTH;
    private int keyCount;

    /** Appends the key {@code source[offset..offset+keyLength)}. Returns null, or the cause if the key is invalid. */
    public @Nullable Rejection add(byte[] source, int offset, int keyLength) {
        int end = offset + keyLength;
        if (keyLength == 0) {
            return Rejection.EMPTY_KEY;
        } else if (keyLength > MAX_KEY_LENGTH) {
            return Rejection.KEY_TOO_LONG;
        } else if (ByteArrays.find(source, offset, end, '\n') < end) {
            return Rejection.KEY_HAS_LINE_FEED;
        } else if (!ByteArrays.isAscii(source, offset, end) && !isUtf8(source, offset, keyLength)) {
            return Rejection.KEY_NOT_UTF8;
        }
        appendBytes(source, offset, keyLength);
        if (source[end - 1] == '\r') {
            bytes[length++] = '\r'; // The site strips one CR with the LF.
        }
        bytes[length++] = '\n';
        keyCount++;
        return null;
    }

    public void addAll(KeyBatch other) {
        appendBytes(other.bytes, HEADER_LENGTH, other.length - HEADER_LENGTH);
        keyCount += other.keyCount;
    }

    public void clear() {
        length = HEADER_LENGTH;
        keyCount = 0;
    }

    public int getKeyCount() {
        return keyCount;
    }

    public int getByteCount() {
        return length;
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(bytes, length);
    }

    /** Also reserves room for a line terminator. */
    private void appendBytes(byte[] source, int offset, int count) {
        if (length + count + 2 > bytes.length) {
            bytes = Arrays.copyOf(bytes, 2 * (length + count + 2));
        }
        System.arraycopy(source, offset, bytes, length, count);
        length += count;
    }

    private boolean isUtf8(byte[] source, int offset, int count) {
        return !utf8Decoder
                .reset()
                .decode(ByteBuffer.wrap(source, offset, count), decodedKey.clear(), true)
                .isError();
    }
}
