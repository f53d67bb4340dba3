package io.edgetopk.site.storage.table;

import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Collects events, and sums them into one {@link Delta} for each pane. Ingest thus writes memory sequentially.
 *
 * <p>One pass of a counting sort groups a pane's events by block of ids, and {@link BlockSums} adds up each block.
 */
public final class DeltaBuffer {
    public interface DeltaHandler {
        void handleDelta(long pane, Delta delta);
    }

    private final Long2ObjectLinkedOpenHashMap<Events> eventsByPane = new Long2ObjectLinkedOpenHashMap<>();

    /** The emptied events of the latest flush's first pane, whose arrays the next pane reuses. */
    private @Nullable Events spareEvents;

    private int size;

    public int getSize() {
        return size;
    }

    /** Adds {@code count} events from {@code start} of the arrays. */
    public void addEvents(long pane, int[] ids, long @Nullable [] weights, int start, int count) {
        Events events = eventsByPane.get(pane);
        if (events == null) {
            events = spareEvents == null ? new Events() : spareEvents;
            spareEvents = null;
            eventsByPane.put(pane, events);
        }
        events.addEvents(ids, weights, start, count);
        size += count;
    }

    /** Empties the buffer. The deltas get {@code watermark}. */
    public void flush(long watermark, DeltaHandler handler) {
        if (size == 0) {
            return;
        }
        var sums = new BlockSums();
        var builder = new Delta.Builder();
        eventsByPane.forEach((pane, events) -> {
            events.sumEvents(sums, builder);
            handler.handleDelta(pane, builder.build(watermark));
        });
        spareEvents = eventsByPane.removeFirst();
        spareEvents.clear();
        eventsByPane.clear();
        eventsByPane.trim(Hash.DEFAULT_INITIAL_SIZE);
        size = 0;
    }

    private static final class Events {
        final IntArrayList ids = new IntArrayList();

        /** Empty as long as every weight has been 1. */
        final LongArrayList weights = new LongArrayList();

        void addEvents(int[] newIds, long @Nullable [] newWeights, int start, int count) {
            if (newWeights != null) {
                fillWeights();
                weights.addElements(weights.size(), newWeights, start, count);
            }
            ids.addElements(ids.size(), newIds, start, count);
        }

        /** Keeps at most twice the memory that was used. */
        void clear() {
            int usedCount = ids.size();
            ids.clear();
            ids.trim(2 * usedCount);
            weights.clear();
            weights.trim(2 * usedCount);
        }

        void sumEvents(BlockSums sums, Delta.Builder builder) {
            int[] blockEnds = findBlockStarts();
            char[] offsets = new char[ids.size()];
            long[] sortedWeights = weights.isEmpty() ? null : new long[ids.size()];
            if (sortedWeights != null) {
                fillWeights();
            }
            distributeEvents(blockEnds, offsets, sortedWeights);
            builder.ensureCapacity((sortedWeights == null ? 3L : 5L) * ids.size());
            for (int block = 0, start = 0; block < blockEnds.length; start = blockEnds[block++]) {
                if (start < blockEnds[block]) {
                    sums.addAmounts(offsets, sortedWeights, start, blockEnds[block]);
                    sums.drainTo(block * BlockSums.SIZE, builder);
                }
            }
        }

        private void fillWeights() {
            int weightCount = weights.size();
            weights.size(ids.size());
            Arrays.fill(weights.elements(), weightCount, ids.size(), 1);
        }

        private int[] findBlockStarts() {
            int[] source = ids.elements();
            int maxId = 0;
            for (int index = 0; index < ids.size(); index++) {
                maxId = Math.max(maxId, source[index]);
            }
            int[] starts = new int[maxId / BlockSums.SIZE + 1];
            for (int index = 0; index < ids.size(); index++) {
                starts[source[index] >>> BlockSums.SHIFT]++;
            }
            for (int block = 0, start = 0; block < starts.length; block++) {
                int count = starts[block];
                starts[block] = start;
                start += count;
            }
            return starts;
        }

        /** Moves each element of {@code starts} to the end of its block. */
        private void distributeEvents(int[] starts, char[] offsets, long @Nullable [] sortedWeights) {
            int[] source = ids.elements();
            long[] sourceWeights = weights.elements();
            for (int index = 0; index < offsets.length; index++) {
                int target = starts[source[index] >>> BlockSums.SHIFT]++;
                offsets[target] = (char) (source[index] & (BlockSums.SIZE - 1));
                if (sortedWeights != null) {
                    sortedWeights[target] = sourceWeights[index];
                }
            }
        }
    }
}
