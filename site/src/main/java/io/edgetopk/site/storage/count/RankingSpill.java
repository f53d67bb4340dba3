package io.edgetopk.site.storage.count;

import io.edgetopk.site.storage.table.Delta;
import io.edgetopk.site.storage.table.DeltaMerger;
import java.util.ArrayList;
import java.util.List;

/**
 * One ranking's frozen table, and what {@link SpillGroup} has made of it: a run, and the counts of the retained keys, which
 * move to the next table. It is created and installed on the writer thread, and written on another.
 */
final class RankingSpill {
    private final RankingCounts ranking;
    private final String runName;
    private final List<TableCounts.Part> parts;
    private final long cutWatermark;
    private final List<TableCounts.Part> retainedParts = new ArrayList<>();
    private Delta retainedTotals = Delta.EMPTY;
    private long maxSpilledCount;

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

    /** {@code builders} has the retained counts of each part. */
    void setRetainedCounts(List<Delta.Builder> builders) {
        retainedParts.clear();

        for (int index = 0; index < parts.size(); index++) {
            TableCounts.Part part = parts.get(index);
            if (!builders.get(index).isEmpty()) {
                Delta delta = builders.get(index)
                        .build(part.deltas().stream()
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
