package io.edgetopk.protocol.certificate;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Recycles the buffers that hold the rows of certificates. The coordinator replaces every certificate in each tick, and a
 * collector would copy each new buffer at least once (journal/columns.md). Thread-safe.
 */
public final class RowPool {
    /** Allocates every buffer, and recycles none. Certificates derived with it are immutable. */
    public static final RowPool NONE = new RowPool(false);

    /** There are two to this power sizes between two powers of two. */
    private static final int SIZE_PRECISION_BITS = 4;

    /** A free buffer may be this fraction longer than needed, so that certificates whose size varies keep their buffers. */
    private static final int MAX_EXCESS_DIVISOR = 4;

    private final boolean isRecycling;

    /** By length: the free buffers that were recycled since the last {@link #trim}, and those of the interval before. */
    private NavigableMap<Integer, Deque<long[]>> recentBuffers = new TreeMap<>();

    private NavigableMap<Integer, Deque<long[]>> idleBuffers = new TreeMap<>();

    public RowPool() {
        this(true);
    }

    private RowPool(boolean isRecycling) {
        this.isRecycling = isRecycling;
    }

    /** Drops the buffers that have been free since the previous call. */
    public synchronized void trim() {
        idleBuffers = recentBuffers;
        recentBuffers = new TreeMap<>();
    }

    boolean isRecycling() {
        return isRecycling;
    }

    /** Returns a buffer of at least {@code rowCount} rows, with any content. */
    long[] takeBuffer(int rowCount) {
        if (!isRecycling) {
            return new long[Entry.WORD_COUNT * rowCount];
        }
        int step = Math.max(1, Integer.highestOneBit(rowCount) >> SIZE_PRECISION_BITS);
        int length = Entry.WORD_COUNT * ((rowCount + step - 1) & -step);
        long[] buffer;
        synchronized (this) {
            buffer = removeBuffer(recentBuffers, length);
            buffer = buffer == null ? removeBuffer(idleBuffers, length) : buffer;
        }
        return buffer == null ? new long[length] : buffer;
    }

    private static long @Nullable [] removeBuffer(NavigableMap<Integer, Deque<long[]>> buffers, int minLength) {
        Map.Entry<Integer, Deque<long[]>> shortest = buffers.ceilingEntry(minLength);
        if (shortest == null || shortest.getKey() > minLength + minLength / MAX_EXCESS_DIVISOR) {
            return null;
        } else if (shortest.getValue().size() == 1) {
            buffers.remove(shortest.getKey());
        }
        return shortest.getValue().pop();
    }

    void recycleBuffer(long[] buffer) {
        if (isRecycling) {
            synchronized (this) {
                recentBuffers
                        .computeIfAbsent(buffer.length, length -> new ArrayDeque<>())
                        .push(buffer);
            }
        }
    }
}
