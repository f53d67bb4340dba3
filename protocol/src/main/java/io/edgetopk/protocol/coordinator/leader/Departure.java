package io.edgetopk.protocol.coordinator.leader;

import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.coordinator.state.RankedSite;
import io.edgetopk.protocol.coordinator.state.RankingRegistry;
import io.edgetopk.protocol.coordinator.state.RankingState;

/**
 * Decides when a site that has lost a ranking's labels may delete its counts. Its process has acknowledged nothing yet, so
 * each of its certificates covers the whole log, but the first ones may have only some of the keys.
 */
final class Departure {
    /** A proof can wait for ever for another site. So the site also leaves once its certificate has stopped improving. */
    private static final long PROGRESS_TIMEOUT_MS = 10_000;

    private final Session session;
    private final int rankingId;
    private int maxCapacityUnits = -1;
    private long minBorder = Long.MAX_VALUE;
    private long deadlineMs;

    Departure(Session session, int rankingId) {
        this.session = session;
        this.rankingId = rankingId;
    }

    /** Call it after each commit, because it also tracks the progress. */
    boolean checkComplete(RankingRegistry rankings, long nowMs) {
        RankingState ranking = rankings.find(rankingId);
        if (ranking == null || !session.hasRanking(rankingId)) {
            return true;
        }
        RankedSite site = ranking.getSite(session.getSiteId());
        if (site.getStreamId().incarnationId() != session.getLink().hello().incarnationId()) {
            return false;
        }
        Certificate certificate = site.getCertificate();
        if (certificate.getCapacityUnits() > maxCapacityUnits || certificate.getBorder() < minBorder) {
            maxCapacityUnits = Math.max(maxCapacityUnits, certificate.getCapacityUnits());
            minBorder = Math.min(minBorder, certificate.getBorder());
            deadlineMs = nowMs + PROGRESS_TIMEOUT_MS;
        }
        return nowMs >= deadlineMs
                || (!ranking.needsVerification()
                        && ranking.getAllScope().result().isProved());
    }
}
