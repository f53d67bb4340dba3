package io.edgetopk.protocol.coordinator;

import io.edgetopk.protocol.Output;
import io.edgetopk.protocol.coordinator.Command.Batch;
import io.edgetopk.protocol.coordinator.Command.Update;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns the leader's updates into batches. One batch is in flight at a time, which keeps them in order. */
final class ProposalQueue {
    private static final int MAX_BATCH_BYTES = 1 << 20;
    private static final long RETRY_DELAY_MS = 50;

    /** A backlog defers verification for at most this long. */
    private static final long MAX_DEFERRAL_MS = 1500;

    private final long term;
    private final CoordinatorSettings settings;
    private final Deque<Update> updates = new ArrayDeque<>();
    private long batchNumber;
    private boolean backlog;
    private long deferUntilMs = Long.MAX_VALUE;
    private @Nullable Batch inFlight;
    private long retryAtMs = Long.MAX_VALUE;

    ProposalQueue(long term, long lastBatchNumber, CoordinatorSettings settings) {
        this.term = term;
        this.batchNumber = lastBatchNumber;
        this.settings = settings;
    }

    long getBatchNumber() {
        return batchNumber;
    }

    void add(Update update) {
        updates.add(update);
    }

    int size() {
        return updates.size();
    }

    boolean hasBatchInFlight() {
        return inFlight != null;
    }

    /** Returns true if the last batch had no room for all updates. */
    boolean hasBacklog() {
        return backlog;
    }

    long getRetryAtMs() {
        return retryAtMs;
    }

    /** {@code isEarly} is true if the caller will propose another batch when more reports have arrived. */
    void proposeNextBatch(boolean isEarly, long nowMs, Output output) {
        List<Update> taken = new ArrayList<>();
        for (int byteCount = 0; !updates.isEmpty() && byteCount < MAX_BATCH_BYTES; ) {
            byteCount += CommandCodec.getEncodedLength(updates.getFirst());
            taken.add(updates.removeFirst());
        }
        backlog = !updates.isEmpty();
        boolean defersVerification = (backlog || isEarly) && nowMs < deferUntilMs;
        deferUntilMs = defersVerification ? Math.min(deferUntilMs, nowMs + MAX_DEFERRAL_MS) : Long.MAX_VALUE;
        inFlight = new Batch(term, ++batchNumber, settings, defersVerification, taken);
        output.proposals().add(new Output.Proposal(CommandCodec.encode(inFlight)));
    }

    void handleFailure(long nowMs) {
        if (inFlight != null) {
            retryAtMs = nowMs + RETRY_DELAY_MS;
        }
    }

    void retryIfDue(long nowMs, Output output) {
        if (inFlight != null && nowMs >= retryAtMs) {
            retryAtMs = Long.MAX_VALUE;
            output.proposals().add(new Output.Proposal(CommandCodec.encode(inFlight)));
        }
    }

    /** Returns the updates of the batch in flight if {@code state} has just applied it, and otherwise null. */
    @Nullable
    List<Update> takeCommitted(ReplicatedState state) {
        if (inFlight == null || state.term != term || state.batchNumber < inFlight.number()) {
            return null;
        }
        List<Update> committed = inFlight.updates();
        inFlight = null;
        retryAtMs = Long.MAX_VALUE;
        return committed;
    }
}
