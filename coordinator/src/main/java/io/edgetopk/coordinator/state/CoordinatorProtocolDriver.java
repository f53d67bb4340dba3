package io.edgetopk.coordinator.state;

import io.edgetopk.coordinator.answer.RankingTrend;
import io.edgetopk.coordinator.replication.Futures;
import io.edgetopk.coordinator.replication.Leadership;
import io.edgetopk.coordinator.replication.MonotonicClock;
import io.edgetopk.coordinator.replication.RecoveryState;
import io.edgetopk.coordinator.replication.ReplicatedStateMachine;
import io.edgetopk.protocol.FormatVersion;
import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.LateSite;
import io.edgetopk.protocol.Output;
import io.edgetopk.protocol.codec.ByteSource;
import io.edgetopk.protocol.coordinator.Commands;
import io.edgetopk.protocol.coordinator.CoordinatorProtocol;
import io.edgetopk.protocol.coordinator.NamedToken;
import io.edgetopk.protocol.coordinator.RankingCapacity;
import io.edgetopk.protocol.coordinator.SiteCount;
import io.edgetopk.protocol.coordinator.Stamp;
import io.edgetopk.protocol.coordinator.log.Command.Barrier;
import io.edgetopk.protocol.message.BackupCodec;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.transport.link.Link;
import io.edgetopk.transport.link.LinkListener;
import io.edgetopk.transport.tls.PeerCertificate;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the pure {@link CoordinatorProtocol} on one thread: feeds it link events, committed entries and timers, and
 * performs its outputs. That thread never blocks, so Raft's thread can wait for it.
 */
public final class CoordinatorProtocolDriver implements ReplicatedStateMachine, LinkListener, AutoCloseable {
    /** Above this backlog, a link that delivers a frame is not read again until the frame has been handled. */
    private static final long MAX_QUEUED_BYTES = 32 << 20;

    private static final int FRAME_OVERHEAD_BYTES = 256;
    private static final Logger LOG = LoggerFactory.getLogger(CoordinatorProtocolDriver.class);

    /** The driver's effects on the rest of the server. No method may block. */
    public interface Environment {
        CompletableFuture<?> proposeCommand(byte[] command);

        /** Precedes every read of {@code current}, so that a query of the history can wait for its samples. */
        void sampleAnswers(AppliedState previous, AppliedState current);

        /** {@code current} follows an entry, or is that of a snapshot. */
        void handleNewState(AppliedState previous, AppliedState current);

        void handleLeadershipChanged(Leadership leadership);

        /** {@code frame} is one of {@link BackupCodec}. */
        void handleBackupFrame(Link link, byte[] frame);

        /** Runs on an I/O thread. {@code linkCount} includes the new link. */
        void handleLinkOpened(int linkCount);

        void handleLinkClosed(long linkId);

        void handleFatalError(Throwable cause);
    }

    private final CoordinatorProtocol protocol;
    private final RecentStates recentStates;
    private final Environment environment;
    private final ScheduledThreadPoolExecutor thread =
            new ScheduledThreadPoolExecutor(1, task -> new Thread(task, "protocol"));
    private final Map<Long, Link> links = new ConcurrentHashMap<>();
    private final AtomicLong queuedBytes = new AtomicLong();

    /** By site id and cause. */
    private final Map<List<String>, Long> lateCounts = new ConcurrentHashMap<>();

    private final AdoptionWaiters adoptionWaiters = new AdoptionWaiters();
    private volatile RankingCatalog catalog = RankingCatalog.INITIAL;
    private volatile Map<String, NamedToken> tokens = Map.of();
    private volatile boolean hasFailed;
    private @Nullable Future<?> timer;
    private long timerDeadlineMs = Long.MAX_VALUE;
    private long proposalCount;

    public CoordinatorProtocolDriver(CoordinatorProtocol protocol, RecentStates recentStates, Environment environment) {
        this.recentStates = recentStates;
        this.protocol = protocol;
        this.environment = environment;
        thread.setRemoveOnCancelPolicy(true);
        thread.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    }

    /** See {@link AdoptionWaiters#addWaiter} for {@code onAdopted} and the result. */
    public CompletableFuture<Boolean> awaitAdoption(String name, Runnable onAdopted) {
        var result = new CompletableFuture<Boolean>();
        thread.execute(() -> {
            adoptionWaiters.addWaiter(name, onAdopted, result);
            adoptionWaiters.completeWaiters(protocol);
        });
        return result;
    }

    /** The result never completes unless this replica has the ranking and stays the leader. */
    public CompletableFuture<List<SiteCount>> queryCounts(String rankingName, Key key) {
        var result = new CompletableFuture<List<SiteCount>>();
        submitStep(nowMs -> protocol.startCountQuery(rankingName, key, result::complete, nowMs));
        return result;
    }

    /** Runs {@code query}, which must change nothing, on the protocol's thread. */
    public <T> CompletableFuture<T> readProtocol(Function<CoordinatorProtocol, T> query) {
        return CompletableFuture.supplyAsync(() -> query.apply(protocol), thread);
    }

    /** Returns by site id and cause how often a ranking has published that site's events late while this replica led. */
    public Map<List<String>, Long> getLateCounts() {
        return Collections.unmodifiableMap(lateCounts);
    }

    public int getLinkCount() {
        return links.size();
    }

    /** Returns the certificates of the open links. */
    public Stream<PeerCertificate> listCertificates() {
        return links.values().stream().map(Link::getPeerCertificate);
    }

    /** Returns the named tokens by their hashes, as of the last applied entry. */
    public Map<String, NamedToken> getTokens() {
        return tokens;
    }

    /** Returns the catalog as of the last applied entry. */
    public RankingCatalog getCatalog() {
        return catalog;
    }

    @Override
    public boolean isRevoked(PeerCertificate certificate) {
        return certificate.issueTime().toEpochMilli()
                < catalog.getRevokedBeforeMs(certificate.identity().id());
    }

    public CompletableFuture<RankingCapacity> readCapacity() {
        return CompletableFuture.supplyAsync(protocol::getCapacity, thread);
    }

    @Override
    public Optional<String> applyCommand(long logIndex, long term, long monotonicMs, long epochMs, byte[] command) {
        long queuedAtMs = MonotonicClock.getNowMs();
        return callAndWait(() -> {
            var stamp = new Stamp(term, monotonicMs, epochMs);
            long commitMs = System.currentTimeMillis() - epochMs;
            long startMs = MonotonicClock.getNowMs();
            runStep(nowMs -> protocol.handleCommitted(stamp, command, nowMs), queuedAtMs);
            checkNotFailed(); // runStep skips the command if another thread has just reported a failure.
            publishState(logIndex, stamp, Map.of());
            adoptionWaiters.completeWaiters(protocol);
            StepLog.logEntry(recentStates.getLatest(), command, commitMs, MonotonicClock.getNowMs() - startMs);
            return protocol.getLastCommandError();
        });
    }

    @Override
    public Stream<byte[]> captureSnapshot() {
        Stream<byte[]> protocolChunks = callAndWait(protocol::captureSnapshot);
        AppliedState state = recentStates.getLatest();
        return Stream.concat(Stream.of(state).mapMulti(TrendSnapshot::encodeTrends), protocolChunks);
    }

    @Override
    public void restoreSnapshot(long logIndex, ByteSource snapshot) {
        callAndWait(() -> {
            TrendSnapshot decoded = TrendSnapshot.decodeSnapshot(snapshot);
            protocol.restoreSnapshot(decoded.protocolSnapshot());
            publishState(logIndex, null, decoded.trends());
            return Optional.empty();
        });
    }

    @Override
    public byte[] createBarrierCommand(RecoveryState recoveryState) {
        return switch (recoveryState) {
            case RECOVERED -> Commands.createBarrier();
            case CONTINUOUS -> Commands.createBarrierAfterRestart(Barrier.Cause.RESTART);
            case UNVERIFIED -> Commands.createBarrierAfterRestart(Barrier.Cause.GROUP_START);
            case ROLLED_BACK -> Commands.createBarrierAfterRestart(Barrier.Cause.ROLLBACK);
        };
    }

    @Override
    public int getFormatVersion() {
        return FormatVersion.LATEST;
    }

    @Override
    public void handleLeadershipChanged(Leadership leadership) {
        submitStep(nowMs ->
                protocol.handleLeaderChanged(leadership.term(), leadership.leaderId(), leadership.isSelf(), nowMs));
        // The protocol's notice uses TCP, which a firewall may have dropped.
        links.values().forEach(Link::requestTest);
        environment.handleLeadershipChanged(leadership);
    }

    @Override
    public void handleLeaderSuspected() {
        submitStep(protocol::handleLeaderSuspected);
    }

    @Override
    public void handleFatalError(Throwable cause) {
        hasFailed = true;
        environment.handleFatalError(cause);
    }

    /**
     * The link of an old site stays open, and gets no frame. A refusal would stop the site's ingest, and after a close it
     * would repeat its handshake every few seconds (journal/importer.md).
     */
    @Override
    public void handleConnected(Link link) {
        LOG.debug("Accepted {}", link);
        links.put(link.getId(), link);
        environment.handleLinkOpened(links.size());
        if (link.isPeerOfOldRelease()) {
            LOG.warn(
                    "Site {} runs an earlier release, and is stale until it is upgraded",
                    link.getPeer().id());
            return;
        }
        link.prepareDatagrams();
        long issuedAtMs = link.getPeerCertificate().issueTime().toEpochMilli();
        submitStep(nowMs ->
                protocol.handleAuthenticated(link.getId(), link.getPeer().id(), issuedAtMs));
    }

    @Override
    public void handleMessage(Link link, byte[] frame) {
        if (link.isPeerOfOldRelease()) {
            return;
        }
        long size = (long) frame.length + FRAME_OVERHEAD_BYTES;
        boolean suspendsReading = queuedBytes.addAndGet(size) > MAX_QUEUED_BYTES;
        if (suspendsReading) {
            link.setReading(false);
        }
        submitStep(nowMs -> {
            queuedBytes.addAndGet(-size);
            if (suspendsReading) {
                link.setReading(true);
            }
            return BackupCodec.isBackupFrame(frame)
                    ? handleBackupFrame(link, frame, nowMs)
                    : protocol.handleMessage(link.getId(), frame, nowMs);
        });
    }

    @Override
    public void handleSuspected(Link link) {
        submitStep(nowMs -> protocol.handleLinkSuspected(link.getId()));
    }

    @Override
    public void handleDisconnected(Link link, String reason) {
        LOG.info("Closed {}: {}", link, reason);
        links.remove(link.getId());
        submitStep(nowMs -> {
            environment.handleLinkClosed(link.getId());
            return protocol.handleDisconnected(link.getId(), nowMs);
        });
    }

    /** Drops link events from now on. The replica must be closed first. */
    @Override
    public void close() {
        thread.setRejectedExecutionHandler(new ThreadPoolExecutor.DiscardPolicy());
        thread.shutdown();
    }

    private Output handleBackupFrame(Link link, byte[] frame, long nowMs) {
        if (protocol.isLinkOpen(link.getId())) {
            environment.handleBackupFrame(link, frame);
        }
        return protocol.handleBackupFrame(link.getId(), nowMs);
    }

    /** After a failure the state is undefined, so nothing is applied to it and no snapshot of it is taken. */
    private <T> T callAndWait(Supplier<T> task) {
        return CompletableFuture.supplyAsync(
                        () -> {
                            checkNotFailed();
                            return task.get();
                        },
                        thread)
                .join();
    }

    private void checkNotFailed() {
        if (hasFailed) {
            throw new IllegalStateException("the coordinator has failed");
        }
    }

    private void submitStep(LongFunction<Output> step) {
        long queuedAtMs = MonotonicClock.getNowMs();
        thread.execute(() -> runStep(step, queuedAtMs));
    }

    private void runStep(LongFunction<Output> step, long queuedAtMs) {
        if (hasFailed) {
            return;
        }
        try {
            long nowMs = MonotonicClock.getNowMs();
            protocol.setQueueDelayMs(Math.max(0, nowMs - queuedAtMs));
            Output output = step.apply(nowMs);
            performOutput(output);
            StepLog.logStep(output, nowMs - queuedAtMs, MonotonicClock.getNowMs() - nowMs);
            armTimer();
        } catch (RuntimeException | Error e) {
            handleFatalError(e);
            throw e;
        }
    }

    private void performOutput(Output output) {
        for (Output.Proposal proposal : output.proposals()) {
            long proposalNumber = ++proposalCount;
            Futures.onCompletion(
                    environment.proposeCommand(proposal.command()),
                    ignored -> {},
                    error -> submitStep(nowMs -> {
                        LOG.debug("A proposal failed: {}", error.getMessage());
                        return proposalNumber == proposalCount ? protocol.handleProposalFailed(nowMs) : Output.create();
                    }));
        }
        for (Output.Send send : output.sends()) {
            Link link = links.get(send.linkId());
            if (link != null) {
                link.send(send.frame(), send.delivery(), send.linkBytesPerSecond());
            }
        }
        for (Output.Expectation expectation : output.expectations()) {
            Link link = links.get(expectation.linkId());
            if (link != null) {
                link.expectFrame(expectation.delayMs());
            }
        }
        for (LateSite late : output.lateSites()) {
            lateCounts.merge(List.of(late.siteId(), late.cause().name().toLowerCase(Locale.ROOT)), 1L, Long::sum);
        }
        for (Output.Close close : output.closes()) {
            Link link = links.get(close.linkId());
            if (link != null) {
                link.close(close.reason());
            }
        }
    }

    private void armTimer() {
        long deadlineMs = protocol.getNextDeadlineMs();
        if (deadlineMs == timerDeadlineMs) {
            return;
        }
        if (timer != null) {
            timer.cancel(false);
        }
        timerDeadlineMs = deadlineMs;
        long nowMs = MonotonicClock.getNowMs();
        long dueMs = Math.max(deadlineMs, nowMs);
        timer = deadlineMs == Long.MAX_VALUE
                ? null
                : thread.schedule(() -> handleTimer(dueMs), dueMs - nowMs, TimeUnit.MILLISECONDS);
    }

    private void handleTimer(long dueMs) {
        timerDeadlineMs = Long.MAX_VALUE;
        runStep(protocol::handleTimer, dueMs);
    }

    private void publishState(long logIndex, @Nullable Stamp stamp, Map<String, RankingTrend> restoredTrends) {
        AppliedState previous = recentStates.getLatest();
        AppliedState current = previous.captureNext(protocol, logIndex, stamp, restoredTrends);
        catalog = protocol.getCatalog();
        tokens = protocol.getTokens();
        environment.sampleAnswers(previous, current);
        recentStates.addState(current);
        environment.handleNewState(previous, current);
    }
}
