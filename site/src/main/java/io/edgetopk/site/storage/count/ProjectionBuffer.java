package io.edgetopk.site.storage.count;

import io.edgetopk.site.storage.table.DeltaBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The latest events of the rankings with one projection. They are sorted once, and the rankings share the resulting
 * deltas. Writer thread only.
 */
public final class ProjectionBuffer {
    private record Pane(RankingCounts ranking, long start) {}

    private final DeltaBuffer buffer = new DeltaBuffer();

    /** A target is the panes that get the same events. */
    private final List<List<Pane>> targets = new ArrayList<>();

    private final Map<List<Pane>, Integer> targetIndexes = new HashMap<>();

    /** The log position of the latest batch with an event in {@link #buffer}. */
    private long watermark;

    /**
     * Adds {@code weight} to the total of one pane of each ranking, and returns the index of that target for
     * {@link #addEvents}. It is valid until one of the rankings is changed in another way.
     */
    public int addTarget(List<@Nullable RankingCounts> rankings, long[] panes, long weight) {
        List<Pane> target = new ArrayList<>(panes.length);
        for (int index = 0; index < panes.length; index++) {
            RankingCounts ranking = rankings.get(index);
            if (ranking != null && ranking.addWeight(panes[index], weight)) {
                target.add(new Pane(ranking, panes[index]));
            }
        }
        return targetIndexes.computeIfAbsent(target, added -> {
            targets.add(added);
            return targets.size() - 1;
        });
    }

    /** Counts the events from {@code start} to before {@code end}, of the batch that ends at {@code batchWatermark}. */
    public void addEvents(
            long batchWatermark, int targetIndex, int[] ids, long @Nullable [] weights, int start, int end) {
        watermark = batchWatermark;
        for (int index = start; index < end; ) {
            int count = Math.min(end - index, buffer.getFreeCount());
            buffer.addEvents(targetIndex, ids, weights, index, count);
            index += count;
            if (buffer.getFreeCount() == 0) {
                distributeDeltas();
            }
        }
    }

    void flush() {
        distributeDeltas();
        targets.clear();
        targetIndexes.clear();
    }

    private void distributeDeltas() {
        buffer.flush(
                watermark,
                (targetIndex, delta) -> targets.get((int) targetIndex)
                        .forEach(pane -> pane.ranking().addDelta(pane.start(), delta)));
    }
}
