package io.edgetopk.transport;

import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.stream.Stream;

/**
 * Reuses the arrays of large request bodies and of their keys. Those live until their sync ends, so the collector would
 * promote each one and free it only in a full collection. Netty pools buffers only up to 1 MiB. Thread-safe.
 */
public final class ByteArrayPool {
    /** The shipper's largest batch. */
    public static final int MAX_LENGTH = 4 << 20;

    /** The batches of two commit groups from a few senders. All lengths together retain at most 64 MiB. */
    private static final int ARRAYS_PER_LENGTH = 8;

    /** By the binary logarithm of the length. */
    private static final List<BlockingQueue<byte[]>> FREE_ARRAYS = Stream.<BlockingQueue<byte[]>>generate(
                    () -> new ArrayBlockingQueue<>(ARRAYS_PER_LENGTH))
            .limit(Integer.numberOfTrailingZeros(MAX_LENGTH) + 1L)
            .toList();

    private ByteArrayPool() {}

    /** Returns the length that is pooled for {@code minLength} bytes, which is the next power of two. */
    public static int roundLength(int minLength) {
        return Math.multiplyExact(2, Integer.highestOneBit(minLength - 1));
    }

    /** Returns an array of {@code length} bytes, with any content. */
    public static byte[] acquireArray(int length) {
        byte[] array = isPooled(length) ? getFreeArrays(length).poll() : null;
        return array == null ? new byte[length] : array;
    }

    /** Takes an array that nothing reads any more. */
    public static void releaseArray(byte[] array) {
        if (isPooled(array.length)) {
            getFreeArrays(array.length).offer(array);
        }
    }

    private static boolean isPooled(int length) {
        return length <= MAX_LENGTH && Integer.bitCount(length) == 1;
    }

    private static BlockingQueue<byte[]> getFreeArrays(int length) {
        return FREE_ARRAYS.get(Integer.numberOfTrailingZeros(length));
    }
}
