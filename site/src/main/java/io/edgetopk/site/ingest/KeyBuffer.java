package io.edgetopk.site.ingest;

import io.edgetopk.transport.ByteArrayPool;
import io.edgetopk.transport.http.HttpException;
import java.util.function.LongConsumer;

/** Holds the keys that are copied out of one body, in a pooled array. */
final class KeyBuffer {
    /** A key is about a third of an access-log line. */
    private static final int EXPECTED_BODY_BYTES_PER_KEY_BYTE = 3;

    /** The largest power of two that an array can hold. */
    private static final int MAX_LENGTH = 1 << 30;

    private final LongConsumer memoryReserver;
    private final int expectedLength;
    private byte[] bytes = {};
    private int length;

    KeyBuffer(int bodyLength, LongConsumer memoryReserver) {
        this.memoryReserver = memoryReserver;
        expectedLength = Math.max(2, Math.min(bodyLength / EXPECTED_BODY_BYTES_PER_KEY_BYTE, ByteArrayPool.MAX_LENGTH));
    }

    /** Returns the offset of {@code byteCount} new bytes. It can replace {@link #getBytes} with a longer copy. */
    int allocate(int byteCount) {
        if (byteCount > bytes.length - length) {
            if (byteCount > MAX_LENGTH - length) {
                throw new HttpException(
                        413,
                        "body_too_large",
                        "the keys of all rankings exceed " + MAX_LENGTH + " bytes; send smaller batches");
            }
            int newLength = ByteArrayPool.roundLength(Math.max(length + byteCount, expectedLength));
            memoryReserver.accept(newLength - bytes.length);
            byte[] previous = bytes;
            bytes = ByteArrayPool.acquireArray(newLength);
            System.arraycopy(previous, 0, bytes, 0, length);
            ByteArrayPool.releaseArray(previous);
        }
        length += byteCount;
        return length - byteCount;
    }

    /** Returns the array, which is valid until the next call of {@link #allocate}. */
    byte[] getBytes() {
        return bytes;
    }

    /** Call it only when the store no longer reads the keys. */
    void release() {
        ByteArrayPool.releaseArray(bytes);
    }
}
