package io.edgetopk.site.storage.count;

import io.edgetopk.site.storage.table.Delta;
import java.util.Set;

/**
 * Which counts of a ranking a cut includes. Cuts with equal scopes have equal counts.
 *
 * <p>A pane is named by its start time, which is a whole second, and 0 in a ranking over all time. The counts that a
 * merge adds to it are a pane of their own, named by that time plus the number of the attempt.
 *
 * @param revision the watermark plus the steps of backfills, which add counts without a position. Deltas and runs compare with this.
 * @param endPane exclusive; only the cut of a closing period has an end
 * @param mergedPanes those of the merges that are committed
 */
record CutScope(long watermark, long revision, long firstPane, long endPane, Set<Long> mergedPanes) {
    boolean includesPane(long pane) {
        return pane >= firstPane && pane < endPane && (!isFromMerge(pane) || mergedPanes.contains(pane));
    }

    static boolean isFromMerge(long pane) {
        return pane % (RankingCounts.MAX_MERGE_ATTEMPT + 1) != 0;
    }

    boolean includesDelta(long pane, Delta delta) {
        return delta.getWatermark() <= revision && includesPane(pane);
    }
}
