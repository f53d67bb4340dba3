package io.edgetopk.workload.check;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** The disjoint saved batches of one log, in order of position. */
final class BatchLog {
    private final LogId id;
    private final LongArrayList firsts = new LongArrayList();
    private final LongArrayList watermarks = new LongArrayList();
    private final LongArrayList acknowledgementTimesMs = new LongArrayList();

    BatchLog(LogId id) {
        this.id = id;
    }

    LogId getId() {
        return id;
    }

    int getBatchCount() {
        return watermarks.size();
    }

    SavedBatch getBatch(int index) {
        return new SavedBatch(
                id, firsts.getLong(index), watermarks.getLong(index), acknowledgementTimesMs.getLong(index));
    }

    /** Returns the index of the first batch with an event beyond {@code watermark}, or the number of batches. */
    int findFirstBeyond(long watermark) {
        int index = Arrays.binarySearch(watermarks.elements(), 0, watermarks.size(), watermark);
        return index >= 0 ? index + 1 : -index - 1;
    }

    /** Adds a batch, or a repeated acknowledgement of one. Returns false, and adds nothing, if it overlaps another. */
    boolean add(SavedBatch batch) {
        int index = findFirstBeyond(batch.first() - 1);
        if (index == getBatchCount() || firsts.getLong(index) > batch.watermark()) {
            firsts.add(index, batch.first());
            watermarks.add(index, batch.watermark());
            acknowledgementTimesMs.add(index, batch.acknowledgedAtMs());
            return true;
        }
        if (firsts.getLong(index) != batch.first() || watermarks.getLong(index) != batch.watermark()) {
            return false;
        }
        acknowledgementTimesMs.set(index, Math.min(acknowledgementTimesMs.getLong(index), batch.acknowledgedAtMs()));
        return true;
    }
}
