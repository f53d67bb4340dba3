package io.edgetopk.site.storage.count;

import io.edgetopk.site.storage.table.Delta;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Which counts of a ranking a cut includes. Cuts with equal scopes have equal counts.
 *
 * <p>A pane is named by its start time. A ranking over all time has pane 0, and one more for each merged directory.
 *
 * @param allTimePanes the included panes of a ranking over all time, or null for a window
 */
record CutScope(long watermark, long firstPane, @Nullable Set<Long> allTimePanes) {
    boolean includesPane(long pane) {
        return allTimePanes == null ? pane >= firstPane : allTimePanes.contains(pane);
    }

    boolean includesDelta(long pane, Delta delta) {
        return delta.getWatermark() <= watermark && includesPane(pane);
    }
}
