package io.edgetopk.protocol.coordinator;

import io.edgetopk.protocol.FormatVersion;
import io.edgetopk.protocol.Output;
import io.edgetopk.protocol.coordinator.Command.Batch;
import io.edgetopk.protocol.coordinator.Command.Certify;
import io.edgetopk.protocol.coordinator.Command.Update;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Turns the leader's updates into batches, and proposes each when its most urgent update is due. One batch is in flight
 * at a time, which keeps them in order.
 */
final class Batcher {
    private static final int MAX_BATCH_BYTES = 1 << 20;
    private static final long RETRY_DELAY_MS = 50;

    /** A backlog defers verification for at most this long. */
    private static final long MAX_DEFERRAL_MS = 1500;

    /** The reports of this many sites are applied ahead of their time, while those of distant sites are in flight. */
    private static final int EARLY_BATCH_SITES = 500;

    /** With this many reports uncommitted for each site and ranking, the log has stalled. */
    private static final int MAX_QUEUED_REPORTS = 32;

    /** A batch that has been applied, and when it was first proposed. */
    record Committed(List<Update> updates, long proposedAtMs) {}

    private final ReplicatedState state;
    private final long term;
    private final CoordinatorSettings settings;
    private final Deque<Update> updates = new ArrayDeque<>();
    private final Set<Integer> scheduledRankingIds = new TreeSet<>();

    private int formatVersion = FormatVersion.FIRST;
    private long batchNumber;
    private long proposeAtMs;
    private long deferUntilMs = Long.MAX_VALUE;
    private boolean hasBacklog;

    private @Nullable Batch inFlight;
    private long proposedAtMs;
    private long retryAtMs = Long.MAX_VALUE;

    /** The first batch is due at once, because its commit shows that the state is current. */
    Batcher(ReplicatedState state, long term, long lastBatchNumber, CoordinatorSettings settings, long nowMs) {
        this.state = state;
        this.term = term;
        this.settings = settings;
        batchNumber = lastBatchNumber;
        proposeAtMs = nowMs;
    }

    long getTerm() {
        return term;
    }

    long getBatchNumber() {
        return batchNumber;
    }

    void add(Update update, long dueMs) {
        updates.add(update);
        proposeBy(dueMs);
    }

    /** Makes a batch due, even an empty one. */
    void proposeBy(long dueMs) {
        proposeAtMs = Math.min(proposeAtMs, dueMs);
    }

    /** Makes a batch due now that verifies a large ranking. */
    void scheduleVerification(int rankingId, long nowMs) {
        scheduledRankingIds.add(rankingId);
        proposeBy(nowMs);
    }

    /** The next batch has this version, and so raises the cluster's feature level. */
    void raiseFormatVersion(int version, long nowMs) {
        if (version > Math.max(formatVersion, state.featureLevel)) {
            formatVersion = version;
            proposeBy(nowMs);
        }
    }

    boolean hasQueuedReports(int rankingId) {
        return updates.stream()
                .anyMatch(update -> update instanceof Certify certify && certify.rankingId() == rankingId);
    }

    boolean isStalled() {
        return updates.size() > MAX_QUEUED_REPORTS * (state.sites.size() + 1) * getRankingCount();
    }

    /** Returns true if the last batch had no room for all updates. */
    boolean hasBacklog() {
        return hasBacklog;
    }

    /** A stale flag changes only with a log entry, so its expiry makes a batch due too. */
    long getNextDeadlineMs() {
        if (inFlight != null) {
            return retryAtMs;
        }
        return state.term == term ? Math.min(proposeAtMs, state.rankings.getNextExpiryMs()) : proposeAtMs;
    }

    void runDueWork(long nowMs, Output output) {
        boolean isDue = nowMs >= getNextDeadlineMs();
        if (inFlight == null && (isDue || updates.size() >= EARLY_BATCH_SITES * getRankingCount())) {
            inFlight = takeBatch(!isDue, nowMs);
            proposedAtMs = nowMs;
        } else if (inFlight == null || !isDue) {
            return;
        }
        retryAtMs = Long.MAX_VALUE;
        output.proposals()
                .add(new Output.Proposal(CommandCodec.encode(inFlight, Math.max(formatVersion, state.featureLevel))));
    }

    void handleFailure(long nowMs) {
        if (inFlight != null) {
            retryAtMs = nowMs + RETRY_DELAY_MS;
        }
    }

    /** Returns the batch in flight if the state has just applied it. */
    Optional<Committed> takeCommitted() {
        if (inFlight == null || state.term != term || state.batchNumber < inFlight.number()) {
            return Optional.empty();
        }
        Committed committed = new Committed(inFlight.updates(), proposedAtMs);
        inFlight = null;
        retryAtMs = Long.MAX_VALUE;
        return Optional.of(committed);
    }

    private Batch takeBatch(boolean isEarly, long nowMs) {
        List<Update> taken = new ArrayList<>();
        for (int byteCount = 0; !updates.isEmpty() && byteCount < MAX_BATCH_BYTES; ) {
            byteCount += CommandCodec.getEncodedLength(updates.getFirst());
            taken.add(updates.removeFirst());
        }
        hasBacklog = !updates.isEmpty();
        if (!isEarly) {
            proposeAtMs = hasBacklog ? nowMs : Long.MAX_VALUE;
        }
        boolean defersVerification = (hasBacklog || isEarly) && nowMs < deferUntilMs;
        deferUntilMs = defersVerification ? Math.min(deferUntilMs, nowMs + MAX_DEFERRAL_MS) : Long.MAX_VALUE;
        List<Integer> rankingIds = List.copyOf(scheduledRankingIds);
        scheduledRankingIds.clear();
        return new Batch(term, ++batchNumber, settings, defersVerification, rankingIds, taken);
    }

    private int getRankingCount() {
        return Math.max(1, state.rankings.getAll().size());
    }
}
