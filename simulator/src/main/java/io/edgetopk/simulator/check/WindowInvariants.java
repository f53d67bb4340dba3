package io.edgetopk.simulator.check;

import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.RankingDefinition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Checks one ranking's window against the true time, whatever the wall clocks show. */
record WindowInvariants(
        RankingDefinition definition,
        long createdAtMs,
        Map<String, ExpectedLog> expectedLogs,
        ClockHistory clocks,
        Map<Adoption, Boolean> wasLeaderAheadByAdoption) {
    private static final long FRESHNESS_BOUND_MS = AnswerChecker.FRESHNESS_BOUND_US / 1000;

    /** A site logs the times of its batches to within this. */
    private static final long BATCH_TIME_RESOLUTION_MS = 1000;

    /** A log's adoption of the ranking, which counts its events from {@code first} on. */
    record Adoption(String siteId, long first) {}

    WindowInvariants(
            RankingDefinition definition,
            long createdAtMs,
            Map<String, ExpectedLog> expectedLogs,
            ClockHistory clocks) {
        this(definition, createdAtMs, expectedLogs, clocks, new HashMap<>());
    }

    /** Checks {@code answer}, which a client can read at the true time {@code epochMs}. */
    void checkAnswer(Answer answer, long epochMs) {
        for (Answer.Site site : definition.window().isAllTime() ? List.<Answer.Site>of() : answer.sites()) {
            wasLeaderAheadByAdoption.computeIfAbsent(
                    new Adoption(site.id(), site.first()), unused -> clocks.mayLeaderHaveBeenAhead(site.id()));
            if (!site.stale()) {
                checkStart(
                        answer,
                        site,
                        epochMs - FRESHNESS_BOUND_MS - clocks.getMaxHiddenErrorMs(site.id()),
                        epochMs + clocks.getMaxUnflaggedLeadMs(site.id()));
                listCountedLogs(answer, site).forEach(log -> checkEventTimes(answer, log));
            } else if (site.reachable()
                    && site.windowStartMs() > definition.window().getStartMs(epochMs)) {
                checkStart(answer, site, epochMs, epochMs + clocks.getMaxLeadMs());
            }
        }
    }

    boolean startsAhead(Answer.Site site) {
        return clocks.startsAhead(definition.window(), site.windowStartMs());
    }

    boolean excusesStaleFlag(Answer answer, Answer.Site site) {
        List<String> logSiteIds =
                listCountedLogs(answer, site).stream().map(Answer.Site::id).toList();
        return clocks.excusesStaleFlag(site.id(), logSiteIds, definition.window(), site.windowStartMs())
                || listCountedLogs(answer, site).stream().anyMatch(log -> hasAdoptionGap(site, log));
    }

    /**
     * Returns whether the window at {@code site} omits a batch that {@code log} saved over 2 s after the creation, or at any time if
     * a coordinator's clock may have been ahead of that site's before the first answer with its adoption.
     */
    private boolean hasAdoptionGap(Answer.Site site, Answer.Site log) {
        long timeMs = Objects.requireNonNull(expectedLogs.get(log.id()))
                .getMaxBatchTimeMsBefore(log.first(), log.watermark());
        boolean wasLeaderAhead = wasLeaderAheadByAdoption.getOrDefault(new Adoption(log.id(), log.first()), false);
        return !definition.window().isAllTime()
                && createdAtMs != RankingCatalog.UNKNOWN_TIME
                && (timeMs > createdAtMs + FRESHNESS_BOUND_MS || wasLeaderAhead)
                && timeMs + BATCH_TIME_RESOLUTION_MS > clocks.getEarliestStartMs(site.id(), definition.window());
    }

    /**
     * The window of a site that is not stale starts where it should now, or where it should have 2 s ago. That of any
     * site has dropped no event because of one wrong clock.
     */
    private void checkStart(Answer answer, Answer.Site site, long minEpochMs, long maxEpochMs) {
        long earliestMs = definition.window().getStartMs(minEpochMs);
        long latestMs = definition.window().getStartMs(maxEpochMs);
        if (site.windowStartMs() < earliestMs || site.windowStartMs() > latestMs) {
            throw new PromiseViolation("P4: version=" + answer.version() + " has " + site + ", expected a start in "
                    + earliestMs + ".." + latestMs);
        }
    }

    /** Without a stale flag, the window has the events whose true times are in it. */
    private void checkEventTimes(Answer answer, Answer.Site site) {
        Objects.requireNonNull(expectedLogs.get(site.id()))
                .findMistimedEvent(
                        definition,
                        site.first(),
                        site.watermark(),
                        site.windowStartMs(),
                        clocks.getMaxUnflaggedTimeErrorMs(site.id()))
                .ifPresent(event -> {
                    throw new PromiseViolation(
                            "P4 time: version=" + answer.version() + " has no stale flag for " + event + " of " + site);
                });
    }

    /** Returns {@code site} and the sites that are merged into it. */
    private static List<Answer.Site> listCountedLogs(Answer answer, Answer.Site site) {
        return answer.sites().stream()
                .filter(other -> other.equals(site) || site.id().equals(other.mergedInto()))
                .toList();
    }
}
