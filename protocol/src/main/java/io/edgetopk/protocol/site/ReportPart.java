package io.edgetopk.protocol.site;

import io.edgetopk.protocol.message.Message.RankingReport;
import io.edgetopk.protocol.ranking.RecordProjection;
import io.edgetopk.protocol.site.LeaderClock.Tick;
import org.jspecify.annotations.Nullable;

/**
 * One ranking's next certificate, from when it is built until it is in a frame.
 *
 * @param sealTick null unless its cut is new
 * @param isAligned false if its window does not cover the times that it should
 */
record ReportPart(
        RankingReporter source,
        @Nullable Tick sealTick,
        boolean isAligned,
        boolean isExtraCut,
        int adoptedPlanCount,
        long startedAtMs,
        CertificateBuilder.Result result) {
    RecordProjection getProjection() {
        return source.ranking.definition().projection();
    }

    RankingReport createHeader(Tick latestTick) {
        long sealAgeMs = RankingReport.SAME_CUT;
        if (sealTick != null) {
            sealAgeMs = isAligned ? Math.max(0, latestTick.timeMs() - sealTick.timeMs()) : RankingReport.MISALIGNED_CUT;
        }
        return new RankingReport(source.index, sealAgeMs, adoptedPlanCount, isExtraCut && isAligned);
    }
}
