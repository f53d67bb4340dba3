package io.edgetopk.protocol.coordinator.leader;

import io.edgetopk.protocol.Output;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.coordinator.log.CertifyCodec;
import io.edgetopk.protocol.coordinator.log.Command.Batch;
import io.edgetopk.protocol.coordinator.log.Command.Certify;
import io.edgetopk.protocol.coordinator.log.Command.NextCertificate;
import io.edgetopk.protocol.coordinator.log.Command.Update;
import io.edgetopk.protocol.coordinator.log.CommandCodec;
import io.edgetopk.protocol.coordinator.state.ReplicatedState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Turns the leader's updates into batches, and proposes each when its most urgent update is due. One batch is in flight at a
 * time, which keeps them in order. A batch verifies only the rankings that are due, so one ranking's reports cause no
 * work in another. Bulk reports take the capacity that the others leave.
 */
public final class Batcher {

    /** Bounds the size of a log entry, and so the time for which it occupies the log. */
    private static final int MAX_BATCH_BYTES = 1 << 20;

    /** A routine report may wait for one batch of bulk reports. This many bytes are 6,000 to 27,000 keys. */
    private static final int MAX_BULK_BYTES = 1 << 19;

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

    /** By ranking id, the number of certificates in {@link #updates}. None is 0. */
    private final Map<Integer, Integer> queuedCounts = new HashMap<>();

    private final BulkQueue bulkReports = new BulkQueue();

    /** When each ranking with unverified reports is due, by id. */
    private final Map<Integer, Long> verifyAtMs = new TreeMap<>();

    private long batchNumber;
    /** When all rankings are due. */
    private long proposeAtMs;

    private long nextVerificationMs = Long.MAX_VALUE;

    /** When a stale flag is due to change. */
    private long expiryMs = Long.MAX_VALUE;

    private @Nullable Batch inFlight;
    private long proposedAtMs;
    private long retryAtMs = Long.MAX_VALUE;

    /** The first batch is due at once, because its commit shows that the state is current. */
    public Batcher(ReplicatedState state, long term, long lastBatchNumber, CoordinatorSettings settings, long nowMs) {
        this.state = state;
        this.term = term;
        this.settings = settings;
        batchNumber = lastBatchNumber;
        proposeAtMs = nowMs;
    }

    long getTerm() {
        return term;
    }

    public long getBatchNumber() {
        return batchNumber;
    }

    void add(Update update, long dueMs) {
        add(update);
        proposeBy(dueMs);
    }

    /** Makes a batch due that verifies all rankings, even an empty one. */
    void proposeBy(long dueMs) {
        proposeAtMs = Math.min(proposeAtMs, dueMs);
    }

    /** Adds an update that waits for the next batch. */
    void add(Update update) {
        updates.add(update);
        countCertificates(update, 1);
    }

    /** Adds a report that later updates may overtake. */
    void addBulkReport(BulkQueue.Report report) {
        bulkReports.addReport(report);
    }

    /** The site's next session resumes from what is in the log, so these reports could not follow its opening. */
    void discardBulkReports(String siteId) {
        bulkReports.removeSite(siteId);
    }

    /** Makes a batch due that verifies one ranking. */
    void verifyBy(int rankingId, long dueMs) {
        verifyAtMs.merge(rankingId, dueMs, Math::min);
        nextVerificationMs = Math.min(nextVerificationMs, dueMs);
    }

    boolean hasQueuedReports(int rankingId) {
        return bulkReports.hasReports(rankingId) || queuedCounts.containsKey(rankingId);
    }

    /** Call after each entry is applied. */
    void handleApplied() {
        expiryMs = state.getTerm() == term ? state.rankings.getNextExpiryMs() : Long.MAX_VALUE;
    }

    boolean isStalled() {
        return updates.size() > MAX_QUEUED_REPORTS * (state.sites.size() + 1) * getRankingCount();
    }

    /** A stale flag changes only with a log entry, so its expiry makes a batch due too. */
    long getNextDeadlineMs() {
        if (inFlight != null) {
            return retryAtMs;
        }
        // A bulk report is due as soon as the log is idle, which it has been at most since the last proposal.
        long dueMs = bulkReports.isEmpty() ? Math.min(proposeAtMs, nextVerificationMs) : proposedAtMs;
        return Math.min(dueMs, expiryMs);
    }

    void runDueWork(long nowMs, Output output) {
        boolean isDue = nowMs >= getNextDeadlineMs();
        if (inFlight == null && (isDue || updates.size() >= EARLY_BATCH_SITES)) {
            inFlight = takeBatch(nowMs, output);
            proposedAtMs = nowMs;
        } else if (inFlight == null || !isDue) {
            return;
        }
        retryAtMs = Long.MAX_VALUE;
        output.proposals().add(new Output.Proposal(CommandCodec.encode(inFlight)));
    }

    public void handleFailure(long nowMs) {
        if (inFlight != null) {
            retryAtMs = nowMs + RETRY_DELAY_MS;
        }
    }

    /** Returns the batch in flight if the state has just applied it. */
    Optional<Committed> takeCommitted() {
        if (inFlight == null || state.getTerm() != term || state.getBatchNumber() < inFlight.number()) {
            return Optional.empty();
        }
        Committed committed = new Committed(inFlight.updates(), proposedAtMs);
        inFlight = null;
        retryAtMs = Long.MAX_VALUE;
        return Optional.of(committed);
    }

    private Batch takeBatch(long nowMs, Output output) {
        List<Update> taken = new ArrayList<>();
        CertifyCodec certifyCodec = new CertifyCodec();
        for (int byteCount = 0; !updates.isEmpty() && byteCount < MAX_BATCH_BYTES; ) {
            byteCount += CommandCodec.measureByteCount(updates.getFirst(), certifyCodec);
            countCertificates(updates.getFirst(), -1);
            taken.add(updates.removeFirst());
        }
        if (updates.isEmpty()) {
            taken.addAll(bulkReports.takeReports(MAX_BULK_BYTES, certifyCodec, output));
        }
        List<Integer> rankingIds = takeDueRankings(nowMs);
        if (!updates.isEmpty()) {
            proposeBy(nowMs);
        }
        return new Batch(term, ++batchNumber, settings, rankingIds, taken);
    }

    private void countCertificates(Update update, int change) {
        if (update instanceof Certify certify) {
            for (NextCertificate next : certify.certificates()) {
                queuedCounts.merge(
                        next.rankingId(), change, (count, added) -> count + added == 0 ? null : count + added);
            }
        }
    }

    private List<Integer> takeDueRankings(long nowMs) {
        if (nowMs >= proposeAtMs) {
            state.rankings.getAll().forEach(ranking -> verifyBy(ranking.id, nowMs));
            proposeAtMs = Long.MAX_VALUE;
        }
        List<Integer> dueIds = verifyAtMs.entrySet().stream()
                .filter(due -> nowMs - getDeferralMs(due.getKey()) >= due.getValue())
                .map(Map.Entry::getKey)
                .toList();
        dueIds.forEach(verifyAtMs::remove);
        dueIds.stream().filter(bulkReports::hasReports).forEach(id -> verifyAtMs.put(id, nowMs));
        nextVerificationMs = verifyAtMs.values().stream().min(Long::compare).orElse(Long.MAX_VALUE);
        return dueIds;
    }

    /** A verification is wasted while more of the ranking's reports may be queued. */
    private long getDeferralMs(int rankingId) {
        return updates.isEmpty() && !bulkReports.hasReports(rankingId) ? 0 : MAX_DEFERRAL_MS;
    }

    private int getRankingCount() {
        return Math.max(1, state.rankings.getAll().size());
    }
}
