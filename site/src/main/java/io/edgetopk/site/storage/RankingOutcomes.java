package io.edgetopk.site.storage;

import io.edgetopk.client.api.RankingOutcome;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.protocol.site.Registration;
import io.edgetopk.site.storage.count.RankingCounts;
import java.util.LinkedHashMap;
import java.util.Map;

/** Tells a batch's sender what each ranking does with its records, so that wrong options do not go unnoticed. */
final class RankingOutcomes {
    /** More than the error of a synchronized clock, and less than the offset of any time zone. */
    private static final long MAX_CLOCK_ERROR_MS = 600_000;

    private RankingOutcomes() {}

    static Map<String, RankingOutcome> computeAll(EventBatch batch, StoreState state) {
        Map<String, RankingOutcome> outcomes = new LinkedHashMap<>();
        RankingCatalog catalog =
                state.getHistory().getRegistration().map(Registration::catalog).orElse(RankingCatalog.INITIAL);
        for (RankingCatalog.Entry entry : catalog.listRankings()) {
            state.getCounts()
                    .findById(entry.id())
                    .filter(ranking -> batch.getEventCount() > 0 && batch.canSupply(ranking.getDefinition()))
                    .ifPresent(ranking -> outcomes.put(entry.name(), computeOutcome(batch, ranking)));
        }
        return outcomes;
    }

    private static RankingOutcome computeOutcome(EventBatch batch, RankingCounts ranking) {
        EventBatch.Column column = batch.getColumn(ranking.getDefinition().projection());
        long[] timesMs = ranking.getDefinition().window().isAllTime() ? null : batch.getStatedTimesMs();
        boolean countsAll =
                timesMs == null && column.weights() == null && !column.keys().hasAbsentKey();
        // A record of a period that has ended still counts in that period's final answer until the grace ends.
        long graceStartMs = ranking.getDefinition().window() instanceof Window.Calendar calendar
                ? calendar.getPaneStartMs(batch.getTimeMs() - calendar.graceMs())
                : Long.MAX_VALUE;
        int filteredCount = 0;
        int skippedCount = 0;
        int invalidCount = 0;
        int tooOldCount = 0;
        int untimedCount = 0;
        int futureCount = 0;
        for (int record = countsAll ? batch.getEventCount() : 0; record < batch.getEventCount(); record++) {
            long weight = column.getWeight(record);
            if (weight == EventBatch.FILTERED) {
                filteredCount++;
            } else if (weight == EventBatch.SKIPPED) {
                skippedCount++;
            } else if (weight == EventBatch.INVALID || (timesMs != null && batch.hasUnreadableTime(record))) {
                invalidCount++;
            } else if (timesMs != null
                    && BatchEncoder.isTooOld(batch, ranking, record)
                    && batch.getEventTimeMs(record) < graceStartMs) {
                tooOldCount++;
            } else if (timesMs != null) {
                untimedCount += timesMs[record] == EventBatch.NO_TIME ? 1 : 0;
                futureCount += timesMs[record] > batch.getTimeMs() + MAX_CLOCK_ERROR_MS ? 1 : 0;
            }
        }
        int countedCount = batch.getEventCount() - filteredCount - skippedCount - invalidCount - tooOldCount;
        return new RankingOutcome(
                countedCount, filteredCount, skippedCount, invalidCount, tooOldCount, untimedCount, futureCount);
    }
}
