package io.edgetopk.client.format;

import org.jspecify.annotations.Nullable;

/**
 * Finds the key in one line of a log. The key is a range of the line or of a reused buffer, and is valid until the next
 * call. The caller checks its length and encoding. Not thread-safe.
 */
public abstract class KeyParser {
    private byte[] keyBuffer = new byte[0];
    private int keyOffset;
    private int keyLength;

    KeyParser() {}

    /**
     * Parses {@code line[start..end)}, which excludes the line terminator.
     *
     * @return null if the line has a key, otherwise the cause
     */
    public abstract @Nullable Rejection parse(byte[] line, int start, int end);

    public final byte[] getKeyBuffer() {
        return keyBuffer;
    }

    public final int getKeyOffset() {
        return keyOffset;
    }

    public final int getKeyLength() {
        return keyLength;
    }

    final void setKey(byte[] buffer, int start, int end) {
        keyBuffer = buffer;
        keyOffset = start;
        keyLength = end - start;
    }
}
