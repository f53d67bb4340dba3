package io.edgetopk.protocol.coordinator.leader;

import io.edgetopk.protocol.Output;
import io.edgetopk.protocol.coordinator.log.Command.ConfirmProcess;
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
    private record PendingRequest(Session session, long sequence, List<Departure> departures) {}

    private final ReplicatedState state;
    private final Batcher batcher;

    /** The requests that are not proposed yet, by site id. */
    private final Map<String, PendingRequest> pendingRequests = new LinkedHashMap<>();

    ProcessConfirmer(ReplicatedState state, Batcher batcher) {
        this.state = state;
        this.batcher = batcher;
    }

    void handleRequest(Session session, ConfirmationRequest request) {
        List<Departure> departures = request.leavingRankingIds().stream()
                .map(id -> new Departure(session, id))
                .toList();
        pendingRequests.put(session.getSiteId(), new PendingRequest(session, request.sequence(), departures));
    }

    void endSession(String siteId) {
        pendingRequests.remove(siteId);
    }

    /** Proposes the requests that wait for no report. */
    void proposeReadyRequests(long nowMs, long dueMs) {
        for (PendingRequest pending : List.copyOf(pendingRequests.values())) {
            Session session = pending.session();
            boolean isReady = true;
            for (Departure departure : pending.departures()) {
                isReady &= departure.checkComplete(state.rankings, nowMs);
            }
            if (isReady) {
                pendingRequests.remove(session.getSiteId());
                batcher.add(
                        new ConfirmProcess(
                                session.getSiteId(),
                                session.getGeneration(),
                                getIncarnationId(session),
                                pending.sequence()),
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

    private static long getIncarnationId(Session session) {
        return session.getLink().hello().incarnationId();
    }
}
