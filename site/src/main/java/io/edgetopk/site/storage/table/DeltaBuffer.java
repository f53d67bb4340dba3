package io.edgetopk.site.storage.table;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Collects events, and sorts them into one {@link Delta} for each pane. Ingest thus writes memory sequentially. */
public final class DeltaBuffer {
    private static final int INDEX_BITS = 15;
    private static final int ID_BITS = 30;
    private static final int RADIX_BITS = 12;

    /** Small enough to be sorted within the CPU's cache, in about 0.3 ms. */
    private static final int CAPACITY = 1 << INDEX_BITS;

    /** Below this size, clearing the histogram of a radix sort costs more than comparisons do. */
    private static final int MIN_RADIX_SORT_SIZE = 256;

    public interface DeltaHandler {
        void handleDelta(long pane, Delta delta);
    }

    private final LongArrayList panes = new LongArrayList();
    private final Long2IntOpenHashMap paneIndexes = new Long2IntOpenHashMap();
    private final Delta.Builder builder = new Delta.Builder();

    /** From the high bits down: the index in {@link #panes}, the key id, and the index in {@link #weights}. */
    private long[] events = new long[0];

    private long[] sortBuffer = new long[0];
    /** Empty as long as every weight has been 1. */
    private long[] weights = new long[0];

    private int size;

    public int getFreeCount() {
        return CAPACITY - size;
    }

    /** Adds {@code count} events, at most {@link #getFreeCount()}, from {@code start} of the arrays. */
    public void addEvents(long pane, int[] ids, long @Nullable [] eventWeights, int start, int count) {
        if (size + count > events.length) {
            events = Arrays.copyOf(events, Math.min(CAPACITY, 2 * (size + count)));
        }
        int paneIndex = paneIndexes.getOrDefault(pane, panes.size());
        if (paneIndex == panes.size()) {
            paneIndexes.put(pane, paneIndex);
            panes.add(pane);
        }
        for (int i = 0; i < count; i++) {
            events[size + i] = ((long) paneIndex << ID_BITS | ids[start + i]) << INDEX_BITS | (size + i);
        }
        if (eventWeights != null || weights.length > 0) {
            addWeights(eventWeights, start, count);
        }
        size += count;
    }

    /** Empties the buffer. The deltas get {@code watermark}. */
    public void flush(long watermark, DeltaHandler handler) {
        sortEvents();
        boolean hasWeights = weights.length > 0;
        for (int index = 0; index < size; ) {
            long paneAndId = events[index] >>> INDEX_BITS;
            long amount = 0;
            for (; index < size && events[index] >>> INDEX_BITS == paneAndId; index++) {
                amount += hasWeights ? weights[(int) events[index] & (CAPACITY - 1)] : 1;
            }
            builder.addEntry((int) paneAndId & ((1 << ID_BITS) - 1), amount);
            int paneIndex = (int) (paneAndId >>> ID_BITS);
            if (index == size || events[index] >>> (ID_BITS + INDEX_BITS) != paneIndex) {
                handler.handleDelta(panes.getLong(paneIndex), builder.build(watermark));
            }
        }
        size = 0;
        panes.clear();
        paneIndexes.clear();
    }

    private void addWeights(long @Nullable [] eventWeights, int start, int count) {
        if (weights.length < events.length) {
            int weightCount = Math.min(size, weights.length);
            weights = Arrays.copyOf(weights, events.length);
            Arrays.fill(weights, weightCount, size, 1);
        }
        if (eventWeights == null) {
            Arrays.fill(weights, size, size + count, 1);
        } else {
            System.arraycopy(eventWeights, start, weights, size, count);
        }
    }

    private void sortEvents() {
        if (size < MIN_RADIX_SORT_SIZE) {
            Arrays.sort(events, 0, size);
            return;
        }
        long usedBits = 0;
        for (int i = 0; i < size; i++) {
            usedBits |= events[i];
        }
        for (int shift = INDEX_BITS; shift < Long.SIZE && usedBits >>> shift != 0; shift += RADIX_BITS) {
            shift += Long.numberOfTrailingZeros(usedBits >>> shift);
            sortByDigit(shift);
        }
    }

    private void sortByDigit(int shift) {
        long[] source = events;
        long[] target = sortBuffer.length == source.length ? sortBuffer : new long[source.length];
        int[] starts = new int[1 << RADIX_BITS];
        for (int i = 0; i < size; i++) {
            starts[(int) (source[i] >>> shift) & (starts.length - 1)]++;
        }
        for (int digit = 0, start = 0; digit < starts.length; digit++) {
            int count = starts[digit];
            starts[digit] = start;
            start += count;
        }
        for (int i = 0; i < size; i++) {
            target[starts[(int) (source[i] >>> shift) & (starts.length - 1)]++] = source[i];
        }
        events = target;
        sortBuffer = source;
    }
}
