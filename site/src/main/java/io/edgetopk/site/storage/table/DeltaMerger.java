package io.edgetopk.site.storage.table;

import java.util.List;

/** Sums deltas by key id. It adds one block of ids at a time into an array, which needs no comparisons. */
public final class DeltaMerger {
    public static final int BLOCK_SIZE = 4096;

    public interface EntryHandler {
        void handleEntry(int id, long amount);
    }

    private final long[] sums = new long[BLOCK_SIZE];
    private final long[] usedBits = new long[BLOCK_SIZE / Long.SIZE];

    /** Returns the sum of {@code deltas}, with their highest watermark. */
    public Delta mergeDeltas(List<Delta> deltas) {
        if (deltas.size() == 1) {
            return deltas.get(0);
        }
        var builder = new Delta.Builder();
        builder.ensureCapacity(Delta.sumBytes(deltas));
        visitSums(deltas, builder::addEntry);
        return builder.build(
                deltas.stream().mapToLong(Delta::getWatermark).max().orElseThrow());
    }

    /** Passes the sum of each id that occurs in {@code deltas} to {@code handler}, by ascending id. */
    public void visitSums(List<Delta> deltas, EntryHandler handler) {
        List<Delta.Cursor> cursors = deltas.stream().map(Delta::openCursor).toList();
        int startId = 0;
        while (startId != Delta.Cursor.END) {
            startId = visitBlock(cursors, startId, handler);
        }
    }

    /**
     * Like {@link #visitSums} for the block from {@code startId} on, before which no cursor may be. Returns the lowest
     * id that is left.
     */
    public int visitBlock(List<Delta.Cursor> cursors, int startId, EntryHandler handler) {
        int nextId = Delta.Cursor.END;
        for (Delta.Cursor cursor : cursors) {
            cursor.addBlock(startId, sums, usedBits);
            nextId = Math.min(nextId, cursor.getId());
        }
        for (int word = 0; word < usedBits.length; word++) {
            for (long bits = usedBits[word]; bits != 0; bits &= bits - 1) {
                int index = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
                handler.handleEntry(startId + index, sums[index]);
                sums[index] = 0;
            }
            usedBits[word] = 0;
        }
        return nextId;
    }
}
