package io.edgetopk.protocol.coordinator.leader;

import io.edgetopk.protocol.LateSite;
import io.edgetopk.protocol.LateSite.Cause;
import io.edgetopk.protocol.Output;
import io.edgetopk.protocol.coordinator.log.Command.Certify;
import io.edgetopk.protocol.coordinator.log.Command.NextCertificate;
import io.edgetopk.protocol.coordinator.state.Publication;
import io.edgetopk.protocol.coordinator.state.RankedSite;
import io.edgetopk.protocol.coordinator.state.RankingRegistry;
import io.edgetopk.protocol.coordinator.state.RankingState;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the sites whose events a ranking has published late, and the cause. The event that waits longest is the first after a
 * cut, so its delay is the time from that cut to the proof with a later one. The work is constant for each report.
 *
 * <p>It compares the cuts of one session. A session's first cut, as after a failover, is not judged.
 */
final class DelayMonitor {
    /** The cuts of one ranking in one session. All times are on the leader's clock. */
    static final class Cuts {
        private final Session session;

        /** The stage that has delayed the unpublished cuts most, and by how much. */
        private Cause cause = Cause.COMMIT;

        private long excessMs;

        private long publishedMs = RankedSite.UNKNOWN_TIME;
        private long receivedMs = RankedSite.UNKNOWN_TIME;
        private long committedMs = RankedSite.UNKNOWN_TIME;
        private long proposalDueMs;
        private long firstCommitMs;
        private boolean awaitsProof;

        Cuts(Session session) {
            this.session = session;
        }

        private void recordExcess(Cause stage, long durationMs) {
            if (durationMs > excessMs) {
                cause = stage;
                excessMs = durationMs;
            }
        }
    }

    private final RankingRegistry rankings;
    private final TickSchedule schedule;

    /** By ranking id and site id, those with a cut that is committed and not proved. */
    private final Map<Integer, Map<String, Cuts>> unproved = new LinkedHashMap<>();

    DelayMonitor(RankingRegistry rankings, TickSchedule schedule) {
        this.rankings = rankings;
        this.schedule = schedule;
    }

    void handleReport(Session session, NextCertificate next, boolean isBulk, long arrivedAtMs) {
        Cuts cuts = session.getCuts(next.rankingId());
        if (next.sealedAtMs() > cuts.receivedMs && cuts.receivedMs != RankedSite.UNKNOWN_TIME) {
            long usualArrivalMs = cuts.receivedMs + schedule.getTickMs() + getRoundTripMs(session);
            long linkMs = session.getTickAgeMs() - getRoundTripMs(session);
            cuts.recordExcess(Cause.LINK, linkMs);
            // The frame of a tick is not delayed by the reads of its cuts, so the rest is the site's.
            cuts.recordExcess(isBulk ? Cause.LINK : Cause.SITE, arrivedAtMs - usualArrivalMs - (isBulk ? 0 : linkMs));
            cuts.proposalDueMs = Math.max(arrivedAtMs, next.sealedAtMs() + schedule.getReportTimeoutMs());
        }
        cuts.receivedMs = next.sealedAtMs();
    }

    /** {@code session} is the site's current one. */
    void handleCommitted(Certify certify, @Nullable Session session, long nowMs) {
        for (NextCertificate next : certify.certificates()) {
            if (session != null && session.hasRanking(next.rankingId())) {
                recordCommit(session, next, nowMs);
            }
        }
    }

    private void recordCommit(Session session, NextCertificate next, long nowMs) {
        Cuts cuts = session.getCuts(next.rankingId());
        if (next.sealedAtMs() != cuts.committedMs && !cuts.awaitsProof) {
            cuts.awaitsProof = true;
            cuts.firstCommitMs = Math.max(nowMs, cuts.proposalDueMs);
            cuts.recordExcess(Cause.COMMIT, nowMs - cuts.proposalDueMs);
            unproved.computeIfAbsent(next.rankingId(), id -> new LinkedHashMap<>())
                    .put(session.getSiteId(), cuts);
        }
        cuts.committedMs = next.sealedAtMs();
    }

    /** Call after each batch is applied. A ranking counts as published once it is proved over the reachable sites. */
    void recordProofs(long nowMs, Output output) {
        unproved.entrySet().removeIf(entry -> {
            RankingState ranking = rankings.find(entry.getKey());
            boolean isProved = ranking != null
                    && !ranking.needsVerification()
                    && ranking.getReachableScope().result().isProved();
            if (isProved) {
                entry.getValue().values().forEach(cuts -> recordProof(cuts, nowMs, output));
            }
            return ranking == null || isProved;
        });
    }

    private void recordProof(Cuts cuts, long nowMs, Output output) {
        // A site's copy of the leader's clock lags by half a round trip.
        long delayMs = nowMs - cuts.publishedMs - getRoundTripMs(cuts.session) / 2;
        if (cuts.publishedMs != RankedSite.UNKNOWN_TIME
                && cuts.committedMs != RankedSite.UNKNOWN_TIME
                && delayMs > Publication.MAX_FRESH_AGE_MS) {
            cuts.recordExcess(Cause.ROUND, nowMs - cuts.firstCommitMs);
            output.lateSites().add(new LateSite(cuts.session.getSiteId(), cuts.cause, delayMs));
        }
        cuts.publishedMs = cuts.committedMs;
        cuts.awaitsProof = false;
        cuts.excessMs = 0;
    }

    private static long getRoundTripMs(Session session) {
        return session.getRoundTripMs().orElse(0);
    }
}
