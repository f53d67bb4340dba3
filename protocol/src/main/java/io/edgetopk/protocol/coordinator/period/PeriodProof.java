package io.edgetopk.protocol.coordinator.period;

import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.ranking.Window;
import java.util.List;

/**
 * What is proved of a due period. It is exact over the sites that {@code answer} lists.
 *
 * @param createdAtMs that of the ranking, as is {@code countedFromMs}
 */
public record PeriodProof(
        Answer answer, Window.Closing window, long createdAtMs, long countedFromMs, List<String> awaitedSiteIds) {
    public boolean isComplete() {
        return awaitedSiteIds.isEmpty();
    }
}
