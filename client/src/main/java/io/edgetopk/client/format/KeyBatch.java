package io.edgetopk.client.format;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A reusable {@code text/plain} request body that holds only keys that a site accepts. Not thread-safe. */
public final class KeyBatch {
    /** The body starts with an empty line, so that a site does not strip a key's leading U+FEFF as a byte-order mark. */
    private static final int HEADER_LENGTH = 1;

    private final KeyValidator validator = new KeyValidator();
    private byte[] bytes = {'\n'};
    private int length = HEADER_LENGTH;
    private int keyCount;

    /** Appends the key {@code source[offset..offset+keyLength)}. Returns null, or the cause if the key is invalid. */
    public @Nullable Rejection add(byte[] source, int offset, int keyLength) {
        int end = offset + keyLength;
        Rejection rejection = validator.validateKey(source, offset, end);
        if (rejection != null) {
            return rejection;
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
}
