package io.edgetopk.site.storage;

import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.protocol.site.Registration;
import io.edgetopk.site.storage.count.BackfillState;
import io.edgetopk.site.storage.count.RankingCounts;
import io.edgetopk.site.storage.count.WindowDamage;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Finds the windows that a log adopts too late: it has saved events that they should count. Also finds the rankings that the retained
 * records should fill, which can add those events.
 *
 * @param batchTimes includes a group that waits for a mirror
 * @param toleranceMs a batch that is at most this much later than a ranking's creation time precedes the creation
 */
record AdoptionGaps(StoreState state, BatchTimes batchTimes, long toleranceMs) {
    /** How far a site's clock can be ahead of the leader's while they agree. */
    static final long CLOCK_TOLERANCE_MS = 2000;

    /** The creation waits for a site that gets its catalog in time, whatever the wall clocks show. */
    static final long CATALOG_UPDATE_TOLERANCE_MS = Long.MAX_VALUE / 2;

    /** The creation time is too high by an unknown amount, so no batch is known to precede the creation. */
    static final long UNDATED_TOLERANCE_MS = Long.MIN_VALUE / 2;

    /** Returns the damage of each such window of {@code next}, by the number that its ranking will get. */
    Map<Integer, WindowDamage> findGaps(Registration next) {
        Map<Integer, WindowDamage> gapsByNumber = new LinkedHashMap<>();
        RankingCatalog catalog = next.getCountedRankings();
        state.getCounts().findNewEntries(catalog).forEach((number, entry) -> {
            long untilMs = findGapEndMs(catalog, entry);
            if (untilMs > 0) {
                gapsByNumber.put(number, new WindowDamage(0, untilMs, 0));
            }
        });
        for (RankingCatalog.Entry entry : catalog.allEntries()) {
            state.getCounts().findByEntry(entry).ifPresent(ranking -> {
                long untilMs =
                        findPaneClosedTooEarly(ranking, entry.definition().window());
                if (untilMs > 0) {
                    gapsByNumber.put(ranking.getNumber(), new WindowDamage(0, untilMs, 0));
                }
            });
        }
        return gapsByNumber;
    }

    /**
     * Returns the first state of each new ranking of {@code next} that has a backfill, by the number that it will get.
     *
     * @param priorTimeMs no position of the log has a later time
     */
    Map<Integer, BackfillState> findBackfills(Registration next, long priorTimeMs) {
        Map<Integer, BackfillState> backfillsByNumber = new LinkedHashMap<>();
        RankingCatalog catalog = next.getCountedRankings();
        state.getCounts().findNewEntries(catalog).forEach((number, entry) -> {
            long fromMs = entry.definition().computeBackfillStartMs(entry.createdAtMs());
            boolean isRequested = fromMs < entry.createdAtMs();
            boolean isPossible = entry.createdAtMs() != RankingCatalog.UNKNOWN_TIME
                    && next.catalog().retainsFieldsOf(entry.definition());
            if ((entry.hasBackfill() || (isPossible && (isRequested || toleranceMs != CATALOG_UPDATE_TOLERANCE_MS)))
                    && wasSelected(entry)
                    && findCalendarCounts(catalog, entry).isEmpty()) {
                backfillsByNumber.put(
                        number,
                        new BackfillState(
                                Math.min(fromMs, entry.createdAtMs() - CLOCK_TOLERANCE_MS),
                                priorTimeMs,
                                Math.max(0, entry.createdAtMs() + toleranceMs),
                                findGapEndMs(catalog, entry)));
            }
        });
        return backfillsByNumber;
    }

    /** Returns the start of the last pane that has omitted an event under a shorter grace than that of {@code next}, or 0. */
    private long findPaneClosedTooEarly(RankingCounts ranking, Window next) {
        long lastMs = 0;
        if (next instanceof Window.Closing closing
                && ranking.getDefinition().window() instanceof Window.Closing previous
                && closing.calendar().graceMs() > previous.calendar().graceMs()) {
            for (long paneMs = closing.startMs();
                    paneMs <= batchTimes.getMaxTimeMs();
                    paneMs = closing.getPaneEndMs(paneMs)) {
                lastMs = ranking.isPaneClosed(paneMs) ? paneMs : lastMs;
            }
        }
        return lastMs;
    }

    /** Returns a time in or after the last pane of {@code entry} that lacks events, or 0 if none does. */
    private long findGapEndMs(RankingCatalog catalog, RankingCatalog.Entry entry) {
        RankingCounts calendar = findCalendarCounts(catalog, entry).orElse(null);
        if (calendar != null && entry.definition().window() instanceof Window.Closing closing) {
            // Release 0.2 logs no batch times, and a period before the window's start has left no pane.
            long countedUntilMs = Math.max(calendar.getNewestPaneStartMs(), calendar.getWindowStartMs() - 1);
            long untilMs = Math.max(countedUntilMs, batchTimes.getMaxTimeMs());
            return untilMs >= closing.startMs() ? untilMs : 0;
        }

        boolean isLate = entry.createdAtMs() != RankingCatalog.UNKNOWN_TIME
                && batchTimes.hasBatchAfter(entry.createdAtMs() + toleranceMs);
        return wasSelected(entry) && isLate && !entry.definition().window().isAllTime() ? batchTimes.getMaxTimeMs() : 0;
    }

    private boolean wasSelected(RankingCatalog.Entry entry) {
        return state.getHistory()
                .getRegistration()
                .filter(previous -> entry.definition().selectsSite(previous.labels()))
                .isPresent();
    }

    /** Returns the counts of the ranking whose closing entry is {@code entry}, if the log has them already. */
    private Optional<RankingCounts> findCalendarCounts(RankingCatalog catalog, RankingCatalog.Entry entry) {
        return catalog.listRankings().stream()
                .filter(ranking -> catalog.findClosingEntry(ranking.name()).equals(Optional.of(entry)))
                .findAny()
                .flatMap(state.getCounts()::findByEntry);
    }
}
