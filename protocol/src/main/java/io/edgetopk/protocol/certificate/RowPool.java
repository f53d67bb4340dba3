package io.edgetopk.protocol.certificate;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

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

    /** The free buffers of one length. It is never empty. */
    private static final class FreeList {
        final Deque<long[]> buffers = new ArrayDeque<>();

        /** The pool's {@link #takeCount} when this list was created or last supplied a buffer. */
        long lastUse;
    }

    private final boolean isRecycling;

    /** By the buffers' length. */
    private final NavigableMap<Integer, FreeList> freeLists = new TreeMap<>();

    private long freeWordCount;
    private long takeCount;

    public RowPool() {
        this(true);
    }

    private RowPool(boolean isRecycling) {
        this.isRecycling = isRecycling;
    }

    /** Drops free buffers until at most {@code maxRowCount} rows remain, starting with the sizes that certificates have outgrown. */
    public synchronized void trimTo(long maxRowCount) {
        while (freeWordCount > Entry.WORD_COUNT * maxRowCount) {
            FreeList idlest = Collections.min(freeLists.values(), Comparator.comparingLong(list -> list.lastUse));
            while (!idlest.buffers.isEmpty() && freeWordCount > Entry.WORD_COUNT * maxRowCount) {
                removeBuffer(idlest);
            }
        }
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
        synchronized (this) {
            Map.Entry<Integer, FreeList> shortest = freeLists.ceilingEntry(length);
            takeCount++;
            if (shortest != null && shortest.getKey() <= length + length / MAX_EXCESS_DIVISOR) {
                shortest.getValue().lastUse = takeCount;
                return removeBuffer(shortest.getValue());
            }
        }
        return new long[length];
    }

    void recycleBuffer(long[] buffer) {
        if (isRecycling && buffer.length > 0) {
            synchronized (this) {
                FreeList list = freeLists.computeIfAbsent(buffer.length, length -> new FreeList());
                list.lastUse = list.buffers.isEmpty() ? takeCount : list.lastUse;
                list.buffers.push(buffer);
                freeWordCount += buffer.length;
            }
        }
    }

    private long[] removeBuffer(FreeList list) {
        long[] buffer = list.buffers.pop();
        freeWordCount -= buffer.length;
        if (list.buffers.isEmpty()) {
            freeLists.remove(buffer.length);
        }
        return buffer;
    }
}
