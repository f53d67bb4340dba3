package io.edgetopk.site.storage;

import io.edgetopk.client.api.RankingOutcome;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.protocol.site.Registration;
import io.edgetopk.site.storage.count.RankingCounts;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Tells a batch's sender what each ranking does with its records, so that wrong options do not go unnoticed. */
final class RankingOutcomes {
    /** More than the error of a synchronized clock, and less than the offset of any time zone. */
    private static final long MAX_CLOCK_ERROR_MS = 600_000;

    /** Rankings with equal inputs have equal outcomes. */
    private record Input(EventSelection selection, boolean usesTimes) {}

    private RankingOutcomes() {}

    static Map<String, RankingOutcome> computeAll(EventBatch batch, StoreState state) {
        Map<String, RankingOutcome> outcomes = new LinkedHashMap<>();
        Map<Input, RankingOutcome> outcomesByInput = new HashMap<>();
        for (RankingCatalog.Entry entry : getCatalog(state).listRankings()) {
            state.getCounts()
                    .findById(entry.id())
                    .filter(state::isSelectedBy)
                    .filter(ranking -> batch.getEventCount() > 0 && batch.canSupply(ranking.getDefinition()))
                    .ifPresent(ranking -> outcomes.put(
                            entry.name(),
                            outcomesByInput.computeIfAbsent(
                                    createInput(batch, ranking), input -> computeOutcome(batch, input))));
        }
        return outcomes;
    }

    /** Changes the outcome of each ranking for whose counts, or those of its final answers, {@code isLeftOut} is true. */
    static void markOverLimit(EventBatch batch, StoreState state, Predicate<RankingCounts> isLeftOut) {
        RankingCatalog catalog = getCatalog(state);
        Map<String, RankingOutcome> outcomes = new LinkedHashMap<>(batch.getOutcomes());
        outcomes.replaceAll((name, outcome) ->
                Stream.concat(catalog.findEntry(name).stream(), catalog.findClosingEntry(name).stream())
                                .flatMap(entry -> state.getCounts().findByEntry(entry).stream())
                                .anyMatch(isLeftOut)
                        ? new RankingOutcome(
                                0,
                                outcome.filtered(),
                                outcome.skipped(),
                                outcome.invalid(),
                                outcome.tooOld(),
                                0,
                                0,
                                outcome.counted())
                        : outcome);
        batch.setOutcomes(outcomes);
    }

    private static RankingCatalog getCatalog(StoreState state) {
        return state.getHistory().getRegistration().map(Registration::catalog).orElse(RankingCatalog.INITIAL);
    }

    private static Input createInput(EventBatch batch, RankingCounts ranking) {
        EventSelection selection = EventSelection.of(batch, ranking);
        Window window = ranking.getDefinition().window();
        if (window instanceof Window.Calendar calendar) {
            // A record of a period that has ended still counts in that period's final answer until the grace ends.
            long graceStartMs = calendar.getPaneStartMs(batch.getTimeMs() - calendar.graceMs());
            selection = new EventSelection(selection.projection(), Math.min(selection.startMs(), graceStartMs));
        }
        return new Input(selection, !window.isAllTime());
    }

    private static RankingOutcome computeOutcome(EventBatch batch, Input input) {
        ProjectedColumn column = batch.getColumn(input.selection().projection());
        long[] timesMs = input.usesTimes() ? batch.getStatedTimesMs() : null;
        BitSet records = column.getCounted();
        int skippedCount = column.getSkipped().cardinality();
        int invalidCount = column.getInvalid().cardinality();
        int filteredCount = batch.getEventCount() - records.cardinality() - skippedCount - invalidCount;
        int tooOldCount = 0;
        int untimedCount = 0;
        int futureCount = 0;
        for (int record = records.nextSetBit(0);
                timesMs != null && record >= 0;
                record = records.nextSetBit(record + 1)) {
            if (batch.hasUnreadableTime(record)) {
                invalidCount++;
            } else if (input.selection().isTooOld(batch, record)) {
                tooOldCount++;
            } else {
                untimedCount += timesMs[record] == EventBatch.NO_TIME ? 1 : 0;
                futureCount += timesMs[record] > batch.getTimeMs() + MAX_CLOCK_ERROR_MS ? 1 : 0;
            }
        }
        int countedCount = batch.getEventCount() - filteredCount - skippedCount - invalidCount - tooOldCount;
        return new RankingOutcome(
                countedCount, filteredCount, skippedCount, invalidCount, tooOldCount, untimedCount, futureCount);
    }
}
