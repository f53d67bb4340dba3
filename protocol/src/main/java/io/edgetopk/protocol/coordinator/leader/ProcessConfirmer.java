package io.edgetopk.protocol.coordinator.leader;

import io.edgetopk.protocol.Output;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.log.Command.ConfirmProcess;
import io.edgetopk.protocol.coordinator.state.RankedSite;
import io.edgetopk.protocol.coordinator.state.RankingState;
import io.edgetopk.protocol.coordinator.state.ReplicatedState;
import io.edgetopk.protocol.message.Message.Confirmation;
import io.edgetopk.protocol.message.Message.ConfirmationRequest;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Answers each {@link ConfirmationRequest} after committing the process's incarnation. From then on every leader finds any
 * other directory of the site to be diverged, unless it continues this process's log.
 */
final class ProcessConfirmer {
    /** How long a site that leaves a ranking stays for the proof of its last certificate, which a lost site can block. */
    private static final long PROOF_TIMEOUT_MS = 10_000;

    private record PendingRequest(Session session, ConfirmationRequest request, long proofDeadlineMs) {}

    private final ReplicatedState state;
    private final Batcher batcher;

    /** The requests that are not proposed yet, by site id. */
    private final Map<String, PendingRequest> pendingRequests = new LinkedHashMap<>();

    ProcessConfirmer(ReplicatedState state, Batcher batcher) {
        this.state = state;
        this.batcher = batcher;
    }

    void handleRequest(Session session, ConfirmationRequest request, long nowMs) {
        pendingRequests.put(session.getSiteId(), new PendingRequest(session, request, nowMs + PROOF_TIMEOUT_MS));
    }

    void endSession(String siteId) {
        pendingRequests.remove(siteId);
    }

    /** Proposes the requests that wait for no report. */
    void proposeReadyRequests(long nowMs, long dueMs) {
        for (PendingRequest pending : List.copyOf(pendingRequests.values())) {
            Session session = pending.session();
            if (pending.request().leavingRankingIds().stream().allMatch(id -> isReported(pending, id, nowMs))) {
                pendingRequests.remove(session.getSiteId());
                batcher.add(
                        new ConfirmProcess(
                                session.getSiteId(),
                                session.getGeneration(),
                                getIncarnationId(session),
                                pending.request().sequence()),
                        dueMs);
            }
        }
    }

    /** {@code session} is the site's current one. Without a reply, the site asks again in its next session. */
    void handleCommitted(ConfirmProcess update, @Nullable Session session, Output output) {
        if (session != null
                && session.getGeneration() == update.generation()
                && getIncarnationId(session) == update.incarnationId()) {
            session.getLink().send(new Confirmation(update.sequence()), output);
        }
    }

    /** A process that has never been confirmed has saved no event, so any certificate of it covers the whole log. */
    private boolean isReported(PendingRequest pending, int rankingId, long nowMs) {
        RankingState ranking = state.rankings.find(rankingId);
        if (ranking == null || !pending.session().hasRanking(rankingId)) {
            return true;
        }
        RankedSite site = ranking.getSite(pending.session().getSiteId());
        return site.getStreamId().incarnationId() == getIncarnationId(pending.session())
                && (nowMs >= pending.proofDeadlineMs() || isCovered(site, ranking.publication.getAnswer()));
    }

    private static boolean isCovered(RankedSite site, @Nullable Answer answer) {
        return answer != null
                && answer.status() != Answer.Status.BLOCKED
                && answer.sites().stream()
                        .anyMatch(shown -> shown.id().equals(site.getId())
                                && shown.watermark() >= site.getCertificate().watermark());
    }

    private static long getIncarnationId(Session session) {
        return session.getLink().hello().incarnationId();
    }
}
