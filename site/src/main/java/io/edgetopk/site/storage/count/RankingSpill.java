package io.edgetopk.site.storage.count;

import io.edgetopk.site.storage.table.Delta;
import io.edgetopk.site.storage.table.DeltaMerger;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One ranking's frozen table, and what {@link SpillGroup} has made of it: a run, and the counts of the retained keys, which
 * move to the next table. It is created and installed on the writer thread, and written on another.
 */
final class RankingSpill {
    /** A short distance to the previous id, and a weight. */
    private static final int BYTES_PER_RETAINED_COUNT = 4;

    private final RankingCounts ranking;
    private final String runName;
    private final List<TableCounts.Part> parts;
    private final long cutWatermark;
    private final List<TableCounts.Part> retainedParts = new ArrayList<>();
    private Delta retainedTotals = Delta.EMPTY;
    private long maxSpilledCount;

    /** Those of the spill, or none if the ranking's counts of these keys would fill the next tables. */
    private int[] retainedIds = {};

    RankingSpill(RankingCounts ranking, String runName, List<TableCounts.Part> parts, long cutWatermark) {
        this.ranking = ranking;
        this.runName = runName;
        this.parts = new ArrayList<>(parts);
        this.cutWatermark = cutWatermark;
    }

    RankingCounts getRanking() {
        return ranking;
    }

    /** Leaves out what has expired or been deleted since the table was frozen. No write may be running. */
    void discardObsoleteParts() {
        parts.removeIf(part -> part.pane() < ranking.getFirstNeededPane());
    }

    /** Returns an upper bound on the entries of the run. */
    long estimateEntryCount(int keyCount) {
        return Math.min(
                keyCount,
                parts.stream()
                        .flatMap(part -> part.deltas().stream())
                        .mapToLong(Delta::getEntryCount)
                        .sum());
    }

    int[] getRetainedIds() {
        return retainedIds;
    }

    void setRetainedIds(int[] ids) {
        retainedIds = ids;
    }

    /** Returns about the {@link Delta#getHeapBytes} that the counts of {@code ids} would take in the next table. */
    long estimateRetainedBytes(BitSet ids) {
        int idCount = ids.cardinality();
        long bytes = 0;
        for (TableCounts.Part part : parts) {
            long entryCount = 0;
            for (Delta delta : part.deltas()) {
                for (Delta.Cursor cursor = delta.openCursor(); cursor.getId() != Delta.Cursor.END; cursor.advance()) {
                    entryCount += ids.get(cursor.getId()) ? 1 : 0;
                }
            }
            bytes += entryCount == 0
                    ? 0
                    : Delta.OVERHEAD_BYTES + BYTES_PER_RETAINED_COUNT * Math.min(idCount, entryCount);
        }
        return bytes;
    }

    /** Returns an upper bound on the heap that any of its counts take in the next table. */
    long getMaxRetainedBytes() {
        return parts.stream()
                .mapToLong(part -> Delta.OVERHEAD_BYTES + Delta.sumBytes(part.deltas()))
                .sum();
    }

    /** Returns false if every key with a count was retained, so that no run was written. */
    boolean hasRun() {
        return maxSpilledCount > 0;
    }

    long getMaxSpilledCount() {
        return maxSpilledCount;
    }

    /** Returns the counts of the retained keys, under their ids in the next table. */
    List<TableCounts.Part> getRetainedParts() {
        return retainedParts;
    }

    Delta getRetainedTotals() {
        return retainedTotals;
    }

    String getRunName() {
        return runName;
    }

    List<TableCounts.Part> getParts() {
        return parts;
    }

    long getCutWatermark() {
        return cutWatermark;
    }

    void setMaxSpilledCount(long count) {
        maxSpilledCount = count;
    }

    /** {@code builders} has the retained counts of each part, or null for none. */
    void setRetainedCounts(List<Delta.@Nullable Builder> builders) {
        retainedParts.clear();

        for (int index = 0; index < parts.size(); index++) {
            TableCounts.Part part = parts.get(index);
            Delta.Builder builder = builders.get(index);
            if (builder != null) {
                Delta delta = builder.build(part.deltas().stream()
                        .mapToLong(Delta::getWatermark)
                        .max()
                        .orElseThrow());
                retainedParts.add(new TableCounts.Part(part.pane(), part.isSealed(), List.of(delta)));
            }
        }
        retainedTotals = retainedParts.isEmpty()
                ? Delta.EMPTY
                : new DeltaMerger()
                        .mergeDeltas(retainedParts.stream()
                                .flatMap(part -> part.deltas().stream())
                                .toList());
    }
}
