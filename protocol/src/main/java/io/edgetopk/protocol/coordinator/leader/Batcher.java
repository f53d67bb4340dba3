package io.edgetopk.protocol.coordinator.leader;

import io.edgetopk.protocol.Output;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.coordinator.ParallelRunner;
import io.edgetopk.protocol.coordinator.log.CertifyCodec;
import io.edgetopk.protocol.coordinator.log.Command.Batch;
import io.edgetopk.protocol.coordinator.log.Command.Certify;
import io.edgetopk.protocol.coordinator.log.Command.NextCertificate;
import io.edgetopk.protocol.coordinator.log.Command.Update;
import io.edgetopk.protocol.coordinator.log.CommandCodec;
import io.edgetopk.protocol.coordinator.state.ReplicatedState;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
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

    /** Thousands of sites become stale at as many times. A read does not wait for this, because it commits a barrier. */
    private static final long MIN_EXPIRY_INTERVAL_MS = 50;

    /** A backlog defers verification for at most this long. */
    private static final long MAX_DEFERRAL_MS = 1500;

    /** The reports of this many sites are applied ahead of their time, while those of distant sites are in flight. */
    private static final int EARLY_BATCH_SITES = 500;

    /** With this many reports uncommitted for each site and ranking, the log has stalled. */
    private static final int MAX_QUEUED_REPORTS = 32;

    /**
     * A batch that has been applied, and when it was first proposed.
     *
     * @param arrivedAtMs the read time at its proposal, or when its last report arrived if it is part of a backlog
     */
    record Committed(List<Update> updates, long proposedAtMs, long arrivedAtMs) {}

    /** Exactly one component is not null. */
    private record Queued(@Nullable Update update, @Nullable QueuedReport report) {}

    private final ReplicatedState state;
    private final long term;
    private final CoordinatorSettings settings;
    private final ParallelRunner runner;
    private final Deque<Queued> updates = new ArrayDeque<>();

    /** The reports in {@link #updates} that have been added since the last batch. */
    private final List<QueuedReport> undecodedReports = new ArrayList<>();

    /** By ranking id, the number of certificates in {@link #updates}. None is 0. */
    private final Int2IntOpenHashMap queuedCounts = new Int2IntOpenHashMap();

    private final BulkQueue bulkReports;

    /** When each ranking with unverified reports is due, by id. */
    private final Int2LongOpenHashMap verifyAtMs = new Int2LongOpenHashMap();

    private long batchNumber;
    /** When all rankings are due. */
    private long proposeAtMs;

    private long nextVerificationMs = Long.MAX_VALUE;

    /** When a stale flag is due to change. */
    private long expiryMs = Long.MAX_VALUE;

    private long earliestExpiryMs = Long.MIN_VALUE;

    /** True if the last batch has left updates in the queue. */
    private boolean hasBacklog;

    private @Nullable Batch inFlight;
    private long proposedAtMs;
    private long arrivedAtMs;
    private long retryAtMs = Long.MAX_VALUE;

    /** The first batch is due at once, because its commit shows that the state is current. */
    public Batcher(
            ReplicatedState state,
            long term,
            long lastBatchNumber,
            CoordinatorSettings settings,
            ParallelRunner runner,
            long nowMs) {
        this.runner = runner;
        bulkReports = new BulkQueue(runner);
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
        updates.add(new Queued(update, null));
        countCertificates(listCertificates(update), 1);
    }

    /** Adds a report of the routine lane, which waits for the next batch. */
    void addReport(QueuedReport report) {
        updates.add(new Queued(null, report));
        undecodedReports.add(report);
        countCertificates(report.getCertificates(), 1);
    }

    /** Adds a report that later updates may overtake. */
    void addBulkReport(QueuedReport report) {
        bulkReports.addReport(report);
    }

    /** The site's next session resumes from what is in the log, so these reports could not follow its opening. */
    void discardBulkReports(String siteId) {
        bulkReports.removeSite(siteId);
    }

    /** Makes a batch due that verifies one ranking. */
    void verifyBy(int rankingId, long dueMs) {
        verifyAtMs.mergeLong(rankingId, dueMs, Math::min);
        nextVerificationMs = Math.min(nextVerificationMs, dueMs);
    }

    boolean hasQueuedReports(int rankingId) {
        return bulkReports.hasReports(rankingId) || queuedCounts.containsKey(rankingId);
    }

    /** Returns true if the last batch could not take all routine updates, so that the state is not the latest that has arrived. */
    boolean hasBacklog() {
        return hasBacklog;
    }

    /** Call after each entry is applied. */
    void handleApplied() {
        expiryMs =
                state.getTerm() == term ? Math.max(state.rankings.getNextExpiryMs(), earliestExpiryMs) : Long.MAX_VALUE;
    }

    boolean isStalled() {
        return updates.size() > MAX_QUEUED_REPORTS * (state.sites.size() + 1) * getRankingCount();
    }

    /** A stale flag changes only with a log entry, so its expiry makes a batch due too. */
    long getNextDeadlineMs() {
        if (inFlight != null) {
            return retryAtMs;
        }
        // A backlog is due as soon as the log is idle, which it has been at most since the last proposal.
        long dueMs = isProposalDue(Long.MIN_VALUE) ? proposedAtMs : Math.min(proposeAtMs, nextVerificationMs);
        return Math.min(dueMs, expiryMs);
    }

    /** The leader has handled the frames that arrived before {@code readUntilMs}. All deadlines but the expiry are judged by that time. */
    void runDueWork(long nowMs, long readUntilMs, Output output) {
        if (inFlight == null && (isProposalDue(readUntilMs) || nowMs >= expiryMs)) {
            proposedAtMs = nowMs;
            earliestExpiryMs = nowMs >= expiryMs ? nowMs + MIN_EXPIRY_INTERVAL_MS : earliestExpiryMs;
            inFlight = takeBatch(readUntilMs, output);
        } else if (inFlight == null || nowMs < retryAtMs) {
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
        Committed committed = new Committed(inFlight.updates(), proposedAtMs, arrivedAtMs);
        inFlight = null;
        retryAtMs = Long.MAX_VALUE;
        return Optional.of(committed);
    }

    private boolean isProposalDue(long readUntilMs) {
        return hasBacklog
                || !bulkReports.isEmpty()
                || updates.size() >= EARLY_BATCH_SITES
                || readUntilMs >= Math.min(proposeAtMs, nextVerificationMs);
    }

    private Batch takeBatch(long readUntilMs, Output output) {
        QueuedReport.decodeAll(undecodedReports, runner);
        undecodedReports.clear();
        List<Update> taken = new ArrayList<>();
        CertifyCodec certifyCodec = new CertifyCodec();
        arrivedAtMs = readUntilMs;
        for (int byteCount = 0; !updates.isEmpty() && byteCount < MAX_BATCH_BYTES; ) {
            Update update = takeUpdate(output);
            if (update != null) {
                byteCount += CommandCodec.measureByteCount(update, certifyCodec);
                taken.add(update);
            }
        }
        hasBacklog = !updates.isEmpty();
        if (!hasBacklog) {
            taken.addAll(bulkReports.takeReports(MAX_BULK_BYTES, certifyCodec, output));
        }
        return new Batch(term, ++batchNumber, settings, takeDueRankings(readUntilMs), taken);
    }

    /** Returns null if the next update is a malformed report. */
    private @Nullable Update takeUpdate(Output output) {
        Queued next = updates.removeFirst();
        QueuedReport report = next.report();
        if (report == null) {
            countCertificates(listCertificates(Objects.requireNonNull(next.update())), -1);
            return next.update();
        }
        countCertificates(report.getCertificates(), -1);
        arrivedAtMs = hasBacklog ? report.getArrivedAtMs() : arrivedAtMs;
        return report.takeUpdate(output).orElse(null);
    }

    private static List<NextCertificate> listCertificates(Update update) {
        return update instanceof Certify certify ? certify.certificates() : List.of();
    }

    private void countCertificates(List<NextCertificate> certificates, int change) {
        for (NextCertificate next : certificates) {
            if (queuedCounts.addTo(next.rankingId(), change) == -change) {
                queuedCounts.remove(next.rankingId());
            }
        }
    }

    private List<Integer> takeDueRankings(long readUntilMs) {
        if (readUntilMs >= proposeAtMs) {
            state.rankings.getAll().forEach(ranking -> verifyBy(ranking.id, readUntilMs));
            proposeAtMs = Long.MAX_VALUE;
        }
        List<Integer> dueIds = verifyAtMs
                .keySet()
                .intStream()
                .filter(id -> readUntilMs - (hasBacklog(id) ? MAX_DEFERRAL_MS : 0) >= verifyAtMs.get(id))
                .sorted()
                .boxed()
                .toList();
        for (int id : dueIds) {
            if (hasBacklog(id)) {
                verifyAtMs.put(id, readUntilMs);
            } else {
                verifyAtMs.remove(id);
            }
        }
        nextVerificationMs = verifyAtMs.values().longStream().min().orElse(Long.MAX_VALUE);
        return dueIds;
    }

    /** A verification is wasted while more of the ranking's reports may be queued. */
    private boolean hasBacklog(int rankingId) {
        return hasBacklog || bulkReports.hasReports(rankingId);
    }

    private int getRankingCount() {
        return Math.max(1, state.rankings.getAll().size());
    }
}
