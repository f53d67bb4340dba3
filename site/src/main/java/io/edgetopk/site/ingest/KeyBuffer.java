package io.edgetopk.site.ingest;

import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.function.LongConsumer;

/**
 * Holds the keys that are copied out of one body. The arrays are pooled, because a batch lives until its sync ends, long
 * enough to be copied and promoted by the collector.
 */
final class KeyBuffer {
    private static final int MIN_RESERVATION_BYTES = 4 << 10;

    /** The keys of one of the shipper's batches fit in this. */
    private static final int MAX_POOLED_ARRAY_BYTES = 1 << 20;

    /** About the number of batches in one commit group and the next. */
    private static final int MAX_POOLED_ARRAY_COUNT = 16;

    private static final BlockingQueue<byte[]> POOL = new ArrayBlockingQueue<>(MAX_POOLED_ARRAY_COUNT);

    private final LongConsumer memoryReserver;
    private byte[] bytes = {};
    private int length;
    private int reservedLength;

    KeyBuffer(LongConsumer memoryReserver) {
        this.memoryReserver = memoryReserver;
    }

    /** Returns the offset of {@code byteCount} new bytes. It can replace {@link #getBytes} with a longer copy. */
    int allocate(int byteCount) {
        if (byteCount > reservedLength - length) {
            grow(Math.addExact(length, byteCount));
        }
        length += byteCount;
        return length - byteCount;
    }

    byte[] getBytes() {
        return bytes;
    }

    /** Call it only when the store no longer reads the keys. */
    void release() {
        if (bytes.length > 0 && bytes.length <= MAX_POOLED_ARRAY_BYTES) {
            POOL.offer(bytes);
        }
    }

    private void grow(int requiredLength) {
        int newLength = Math.multiplyExact(2, Integer.highestOneBit(Math.max(requiredLength, MIN_RESERVATION_BYTES)));
        memoryReserver.accept(newLength - reservedLength);
        byte[] pooled = reservedLength == 0 ? POOL.poll() : null;
        reservedLength = newLength;
        bytes = pooled == null ? bytes : pooled;
        if (bytes.length < newLength) {
            bytes = Arrays.copyOf(bytes, newLength);
        }
    }
}
