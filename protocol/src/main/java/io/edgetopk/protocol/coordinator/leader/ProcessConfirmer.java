package io.edgetopk.protocol.coordinator.leader;

import io.edgetopk.protocol.Output;
import io.edgetopk.protocol.coordinator.log.Command.ConfirmProcess;
import io.edgetopk.protocol.message.Message.Confirmation;
import io.edgetopk.protocol.message.Message.ConfirmationRequest;
import org.jspecify.annotations.Nullable;

/**
 * Answers each {@link ConfirmationRequest} after committing the process's incarnation. From then on every leader finds any
 * other directory of the site to be diverged, unless it continues this process's log.
 */
final class ProcessConfirmer {
    private final Batcher batcher;

    ProcessConfirmer(Batcher batcher) {
        this.batcher = batcher;
    }

    void handleRequest(Session session, ConfirmationRequest request, long dueMs) {
        batcher.add(
                new ConfirmProcess(
                        session.getSiteId(), session.getGeneration(), getIncarnationId(session), request.sequence()),
                dueMs);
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
