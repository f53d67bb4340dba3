package io.edgetopk.protocol.coordinator.state;

import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.ranking.RankingCatalog;

/**
 * How far the sites have filled one ranking from their retained records.
 *
 * @param countedFromMs see {@link RankingCatalog.Entry}
 * @param share the mean part of the backfill's interval that the reachable sites have finished. It is 1 once none is running.
 * @param incompleteSiteCount the sites that lack a part of the interval, and are unreachable, retired or have not retained it
 */
public record BackfillProgress(long countedFromMs, double share, int runningSiteCount, int incompleteSiteCount) {

    static BackfillProgress compute(RankingCatalog.Entry entry, RankingState ranking) {
        long windowStartMs = ranking.sites.values().stream()
                .mapToLong(site -> site.certificate.coverage().windowStartMs())
                .max()
                .orElse(Coverage.NO_WINDOW);
        double remainingShare = 0;
        int reachableCount = 0;
        int runningCount = 0;
        int incompleteCount = 0;
        for (RankedSite site : ranking.sites.values()) {
            Coverage coverage = site.certificate.coverage();
            boolean isUnreported = site.sequence == 0 && coverage.watermark() == 0 && !site.isRetired();
            boolean lacksEvents = isUnreported || ranking.lateAdoptions.lacksBackfill(coverage);
            reachableCount += site.isReachable() ? 1 : 0;
            if (lacksEvents && site.isReachable() && !coverage.lacksInput()) {
                runningCount++;
                remainingShare += isUnreported ? 1 : computeRemainingShare(entry, coverage);
            } else if (lacksEvents
                    || site.findGap().lacksWholeLog(windowStartMs)
                    || site.findGap().findFirst(coverage.first(), windowStartMs) == 1) {
                incompleteCount++;
            }
        }
        return new BackfillProgress(
                entry.countedFromMs(), 1 - remainingShare / Math.max(1, reachableCount), runningCount, incompleteCount);
    }

    private static double computeRemainingShare(RankingCatalog.Entry entry, Coverage coverage) {
        long startMs = Math.max(entry.countedFromMs(), coverage.windowStartMs());
        double remainingMs = (double) coverage.gaps().get(0).untilMs() - (double) startMs + 1;
        return Math.min(1, remainingMs / (double) Math.max(1, entry.createdAtMs() - startMs));
    }
}
