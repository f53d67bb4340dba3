package io.edgetopk.coordinator.replication;

import com.fasterxml.jackson.databind.JsonNode;
import io.edgetopk.coordinator.replication.PeerMethods.MembershipRequest;
import io.edgetopk.coordinator.replication.patch.EmptyLogVoter;
import io.edgetopk.files.SharedMemoryRecord;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyServerBuilder;
import org.apache.ratis.thirdparty.io.netty.util.concurrent.DefaultThreadFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One member of a Raft group of 1, 3 or 5. Thread-safe. Every returned future completes in bounded time, and fails
 * with {@link UnavailableException}; a command whose future failed may still be committed.
 */
public final class RaftReplica implements Closeable {
    /** While a member or the leader is missing, a probe's delay adds to the outage. */
    private static final long RECOVERY_PROBE_INTERVAL_MS = 100;

    /** Otherwise probes only refresh the status. */
    private static final long PROBE_INTERVAL_MS = 1_000;

    /** Several elections long. */
    private static final long COMMIT_TIMEOUT_MS = 5_000;

    /** A probe has half the timeout of a read, so a few failed probes do not show that reads fail. */
    private static final long PEER_SILENCE_TIMEOUT_MS = 5_000;

    /**
     * gRPC enlarges the window with the bandwidth-delay product that it measures. Ratis's fixed 1 MiB fills the queue of a slow
     * link, which then delays or drops the heartbeats.
     */
    private static final int INITIAL_WINDOW_BYTES = 8 << 10;

    private static final long MEMBERSHIP_TIMEOUT_MS = RaftNode.STAGING_TIMEOUT_MS + COMMIT_TIMEOUT_MS;
    private static final Logger LOG = LoggerFactory.getLogger(RaftReplica.class);

    private final ReplicaSettings settings;
    private final ReplicatedStateMachine stateMachine;
    private final Supplier<JsonNode> details;
    private final DataDirectory directory;
    private final PeerClient client;
    private final PeerCalls peerCalls;
    private final RestartGate gate = new RestartGate(this::fetchCandidateFence, this::getTerm);
    private final SharedBarrier<Long> barrier = new SharedBarrier<>(this::commitBarrier, Runnable::run);
    private final CompletableFuture<Void> replay = new CompletableFuture<>();
    private final ProgressWatchdog watchdog = new ProgressWatchdog();
    private final AppendProgress appendProgress = new AppendProgress();
    private final DiskSpaceMonitor diskSpace;
    private final FenceRecord fenceRecord;
    private final ReplicaRecovery recovery;
    private final RaftNode node;
    private final CandidacyGuard candidacyGuard;
    private final RoleMonitor role;
    private final PeerMonitor monitor;
    private final ReadIndex readIndex;
    private final LogEraser eraser;
    private final LogRetention retention;
    private final Set<Consumer<Throwable>> readCancellers = ConcurrentHashMap.newKeySet();
    private final ScheduledExecutorService leadershipThread = createScheduler("raft-leadership");
    private final ScheduledExecutorService probeThread = createScheduler("raft-probe");
    private final ExecutorService blockingExecutor =
            Executors.newCachedThreadPool(new DefaultThreadFactory("raft-reconnect", true));
    private volatile RemovalCheck removalCheck = (leavingId, reports, remainingCount) -> Optional.empty();
    private volatile boolean isClosed;
    private volatile boolean hasOldDirectory;

    /**
     * Locks the data directory. Nothing runs until {@link #start}.
     *
     * @param details supplies {@link ReplicaReport#details}, on any thread
     */
    public RaftReplica(ReplicaSettings settings, ReplicatedStateMachine stateMachine, Supplier<JsonNode> details)
            throws IOException {
        this(
                settings,
                stateMachine,
                details,
                List.of(),
                QuotaProbe.createForReplica(settings.dataDirectory(), MonotonicClock::getNowMs));
    }

    /** @param interceptors see each request from a peer before the restart gate does */
    RaftReplica(
            ReplicaSettings settings,
            ReplicatedStateMachine stateMachine,
            Supplier<JsonNode> details,
            List<ServerInterceptor> interceptors,
            LongSupplier measureFreeBytes)
            throws IOException {
        this.settings = settings;
        this.stateMachine = stateMachine;
        this.details = details;
        client = new PeerClient(settings);
        peerCalls = new PeerCalls(settings.id(), client, this::collectAddresses);
        hasOldDirectory = DataDirectory.hasOldFormat(settings.dataDirectory(), settings.id());
        if (hasOldDirectory) {
            checkPeersAreUpgraded();
        }
        directory = DataDirectory.open(settings.dataDirectory(), settings.id());
        diskSpace = new DiskSpaceMonitor(settings.dataDirectory(), measureFreeBytes);
        node = new RaftNode(
                settings,
                directory.getRaftDirectory(),
                stateMachine,
                (builder, types) -> addServices(builder, interceptors));
        fenceRecord =
                new FenceRecord(settings.id(), SharedMemoryRecord.open(settings.dataDirectory()), node::getSyncedState);
        node.setEffectListener(fenceRecord::recordSyncedState);
        recovery = new ReplicaRecovery(gate, fenceRecord, settings, node::raiseTerm);
        candidacyGuard = new CandidacyGuard(node, gate, settings.id());
        role = new RoleMonitor(
                settings,
                node,
                candidacyGuard,
                diskSpace,
                this::handleLeadershipChanged,
                stateMachine::handleLeaderSuspected);
        monitor = new PeerMonitor(
                settings, node, client, fenceRecord::formatProbe, stateMachine.getFormatVersion(), blockingExecutor);
        readIndex = new ReadIndex(settings, node, gate, client);
        eraser = new LogEraser(node, this::submitBarrier);
        retention = new LogRetention(node.getDivision());
    }

    /** Loads the latest snapshot, listens for peers and begins recovery. The caller closes the replica on failure. */
    public void start() throws IOException {
        checkAddressIsFree(settings.listenAddress());
        try {
            node.start();
        } catch (RuntimeException e) {
            throw new IOException(
                    "cannot start the replica on " + settings.listenAddress() + " from " + settings.dataDirectory(),
                    Futures.unwrapError(e));
        }
        // A report lacks the log's origin until the committed entries on disk have been replayed.
        Futures.onCompletion(
                node.awaitReplay(),
                ignored -> {
                    replay.complete(null);
                    probeThread.execute(() -> runOrFail(this::runProbeRound));
                },
                stateMachine::handleFatalError);
        var unused = leadershipThread.scheduleWithFixedDelay(
                () -> runOrFail(role::pollRole), 0, RoleMonitor.POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    public Leadership getLeadership() {
        return role.getLeadership();
    }

    /** Returns why this replica cannot serve a read, as far as it knows without asking a peer. */
    public Optional<String> getUnavailableReason() {
        Leadership current = getLeadership();
        return findNoLeaderReason(current)
                .or(() -> recovery.isRecovered()
                        ? Optional.empty()
                        : Optional.of("replica " + settings.id() + " is catching up"))
                .or(this::findImportReason)
                .or(() -> findSilentPeerReason(current).map(reason -> "replica " + settings.id() + " " + reason));
    }

    /** Returns whether every other member is in {@code reachableIds}, or has been silent for seconds. */
    public boolean isReachabilityKnown(Set<String> reachableIds) {
        return monitor.isReachabilityKnown(node.getMembership().collectMembers().keySet(), reachableIds);
    }

    /** Counts this replica even while it joins, when its log's membership lacks it. */
    public int countMembers() {
        Map<String, String> members = node.getMembership().current();
        return members.size() + (members.containsKey(settings.id()) ? 0 : 1);
    }

    public PeerCalls getPeerCalls() {
        return peerCalls;
    }

    /** Call it before {@link #start}. */
    public void setRemovalCheck(RemovalCheck check) {
        removalCheck = check;
    }

    public long getFreeDiskBytes() {
        return diskSpace.getFreeBytes();
    }

    public long getAppliedIndex() {
        return node.getAppliedIndex();
    }

    /** Returns this replica's state, as its peers see it. */
    public ReplicaReport createReport() {
        Leadership current = node.getLeadership();
        return new ReplicaReport(
                settings.id(),
                node.getOriginEpochMs(),
                current.term(),
                node.getLastEntry(),
                current.isSelf(),
                recovery.isRecovered(),
                gate.getFence(),
                node.getMembership(),
                getFeatureLevels(),
                details.get(),
                appendProgress.getReceivedBytes(),
                fenceRecord.getPeerRecordIds());
    }

    /** Returns the latest report of each reachable peer, by id. They are about a second old. */
    public Map<String, ReplicaReport> getPeerReports() {
        return monitor.getReports();
    }

    /** Commits {@code command} if this replica leads. */
    public CompletableFuture<CommitResult> proposeCommand(byte[] command) {
        return Futures.limitDuration(appendCommand(command), COMMIT_TIMEOUT_MS, "the commit");
    }

    /**
     * Like {@link #proposeCommand}, but waits for as long as this replica leads. A caller that repeated a large command
     * after a timeout would add to a slow link's backlog faster than it drains.
     */
    public CompletableFuture<CommitResult> appendCommand(byte[] command) {
        RecoveryState state = recovery.getState();
        if (state == RecoveryState.UNVERIFIED || state == RecoveryState.ROLLED_BACK) {
            // The state machine must learn of a possible rollback before any command continues the log.
            var unused = node.appendCommand(stateMachine.createBarrierCommand(state));
        }
        return node.appendCommand(command);
    }

    /** Commits {@code command} through the leader, whichever replica that is. */
    public CompletableFuture<CommitResult> submitCommand(byte[] command) {
        return callLeader(PeerMethods.SUBMIT, command, this::proposeCommand, COMMIT_TIMEOUT_MS);
    }

    /**
     * Finds the index that a read must serve, and writes nothing. Reads are linearizable if each one serves the state at
     * exactly its index: a follower may have applied more than the leader, whose next read would then go back.
     *
     * @return empty if this way proves nothing now: use {@link #awaitBarrier} then
     */
    public CompletableFuture<Optional<ReadPoint>> awaitReadPoint() {
        Leadership current = getLeadership();
        return current.leaderId() == null
                        || !recovery.isRecovered()
                        || role.findDiskFault().isPresent()
                ? CompletableFuture.completedFuture(Optional.empty())
                : limitRead(readIndex.awaitReadPoint(current.term(), current.leaderId()));
    }

    /** Commits the barrier command after this call began, and returns its index once it is applied locally. */
    public CompletableFuture<Long> awaitBarrier() {
        return barrier.awaitNext();
    }

    /** Removes from this replica's disk, within about 30 s, whatever its applied state no longer has. */
    public void eraseDeletedData() {
        eraser.scheduleErasure(MonotonicClock.getNowMs());
    }

    /** Replaces the membership with {@code addresses}. The added replicas must be running, and no address may change. */
    public CompletableFuture<CommitResult> setMembers(Map<String, String> addresses) {
        return callLeader(
                PeerMethods.SET_MEMBERS,
                new MembershipRequest(addresses),
                this::changeMembership,
                MEMBERSHIP_TIMEOUT_MS);
    }

    /** Completes when {@code peerId} leads instead of this replica. Commands are refused meanwhile. */
    public CompletableFuture<CommitResult> transferLeadership(String peerId) {
        return Futures.limitDuration(node.transferLeadership(peerId), COMMIT_TIMEOUT_MS, "the transfer of leadership");
    }

    /**
     * Lets a restarted replica vote without reports from the peers that are down. That is safe only if its disk is
     * neither old nor empty.
     *
     * @return the reason for a refusal, or empty
     */
    public Optional<String> forceRecovery() {
        return recovery.forceFence(createReport(), monitor.getReports().values());
    }

    @Override
    public void close() throws IOException {
        isClosed = true;
        leadershipThread.shutdownNow();
        probeThread.shutdownNow();
        client.close();
        try (directory;
                fenceRecord) {
            node.close();
        }
    }

    /** Precedes every write, so that the earlier release can run again on the directory. Blocks. */
    private void checkPeersAreUpgraded() throws IOException {
        List<CompletableFuture<ReplicaReport>> probes = settings.peers().entrySet().stream()
                .filter(peer -> !peer.getKey().equals(settings.id()))
                .map(peer ->
                        client.callPeer(peer.getValue(), PeerMethods.PROBE, settings.id(), PEER_SILENCE_TIMEOUT_MS))
                .toList();
        List<ReplicaReport> reports = probes.stream()
                .flatMap(probe -> probe.handle((report, error) -> Stream.ofNullable(report))
                        .join())
                .toList();
        Optional<String> refusal = getFeatureLevels().findEarlierPeer(reports);
        if (refusal.isPresent()) {
            client.close();
            throw new IOException(refusal.get() + ". The data directory is unchanged");
        }
    }

    private void upgradeDirectory() {
        if (hasOldDirectory && stateMachine.hasAppliedOwnFormat()) {
            try {
                directory.writeFormat(settings.id());
                hasOldDirectory = false;
            } catch (IOException e) {
                throw new UncheckedIOException("cannot write the format of " + settings.dataDirectory(), e);
            }
        }
    }

    private FeatureLevels getFeatureLevels() {
        int version = stateMachine.getFormatVersion();
        return new FeatureLevels(version, stateMachine.hasAppliedOwnFormat() ? version : 0);
    }

    private Optional<String> findImportReason() {
        return stateMachine.findImportReason().map(reason -> "replica " + settings.id() + " " + reason);
    }

    /** Ratis would report a failed bind with three stack traces in the log. */
    private static void checkAddressIsFree(InetSocketAddress address) throws IOException {
        try (var socket = new ServerSocket()) {
            socket.bind(new InetSocketAddress(InetAddress.getAllByName(address.getHostString())[0], address.getPort()));
        } catch (IOException e) {
            throw new IOException("cannot listen for Raft on " + address.getHostString() + ":" + address.getPort(), e);
        }
    }

    private NettyServerBuilder addServices(NettyServerBuilder builder, List<ServerInterceptor> interceptors) {
        builder.initialFlowControlWindow(INITIAL_WINDOW_BYTES)
                .addStreamTracerFactory(appendProgress)
                .addService(PeerMethods.bindService(
                        this::answerProbe,
                        expectedId -> readIndex.describeSelf(expectedId),
                        this::proposeCommand,
                        this::changeMembership,
                        peerCalls))
                .intercept(new EmptyLogVoter(() -> recovery.isFenceTrusted()))
                .intercept(new RequestFilter(this::findRefusal));
        interceptors.forEach(builder::intercept);
        return builder;
    }

    private long getTerm() {
        return node.getLeadership().term();
    }

    private CompletableFuture<ReplicaReport> answerProbe(String request) {
        fenceRecord.handleProbe(request);
        return replay.thenApply(ignored -> createReport());
    }

    /** Only Raft's own requests are Protocol Buffers messages, so probes still pass on a full disk. */
    private Optional<String> findRefusal(Object request) {
        return role.findDiskFault()
                .filter(reason -> request instanceof MessageLite)
                .map(reason -> "replica " + settings.id() + " " + reason)
                .or(() -> gate.findRefusal(request));
    }

    private CompletableFuture<CommitResult> changeMembership(MembershipRequest request) {
        LOG.info("Changing the replicas to {}", request.addresses());
        var change = new MembershipChange(node, monitor, this::createReport, removalCheck, request.addresses());
        return Futures.limitDuration(change.run(this::setMembers), MEMBERSHIP_TIMEOUT_MS, "the membership change");
    }

    private <Q> CompletableFuture<CommitResult> callLeader(
            MethodDescriptor<Q, CommitResult> method,
            Q request,
            Function<Q, CompletableFuture<CommitResult>> localMethod,
            long timeoutMs) {
        Leadership current = getLeadership();
        Optional<String> noLeaderReason = findNoLeaderReason(current);
        if (noLeaderReason.isPresent()) {
            return Futures.failAsUnavailable(noLeaderReason.get());
        }
        if (current.isSelf()) {
            return localMethod.apply(request);
        }
        String address = collectAddresses().get(current.leaderId());
        return address == null
                ? Futures.failAsUnavailable("leader " + current.leaderId() + " is not a known member")
                : client.callPeer(address, method, request, timeoutMs);
    }

    /** Returns why no request can be sent to a leader. */
    private Optional<String> findNoLeaderReason(Leadership current) {
        return role.findDiskFault()
                .or(recovery::getWaitReason)
                .or(() -> isLeaving() ? Optional.of("is being removed from the group") : Optional.empty())
                .or(() -> current.leaderId() == null
                        ? Optional.of("knows no leader in term " + current.term())
                        : Optional.empty())
                .map(reason -> "replica " + settings.id() + " " + reason);
    }

    /** A read needs this replica's own calls to the leader and to a majority, which the leader's heartbeats do not test. */
    private Optional<String> findSilentPeerReason(Leadership current) {
        long timeoutMs = Math.max(PEER_SILENCE_TIMEOUT_MS, settings.getRequestTimeoutMs());
        String leaderId = current.leaderId();
        if (leaderId != null && monitor.isSilentFor(leaderId, timeoutMs)) {
            return Optional.of("cannot call leader " + leaderId + " on its Raft port");
        }
        Set<String> memberIds = node.getMembership().current().keySet();
        List<String> silentIds = memberIds.stream()
                .filter(id -> monitor.isSilentFor(id, timeoutMs))
                .toList();
        return 2 * silentIds.size() < memberIds.size()
                ? Optional.empty()
                : Optional.of("cannot call replicas " + silentIds + " on their Raft ports, and so has no majority");
    }

    /** The joint membership is the last entry that a removed replica receives, so this stays true for it. */
    private boolean isLeaving() {
        Membership membership = node.getMembership();
        return !membership.current().containsKey(settings.id())
                && membership.previous().containsKey(settings.id());
    }

    private CompletableFuture<Long> commitBarrier() {
        int timeoutMs = settings.getRequestTimeoutMs();
        byte[] command = stateMachine.createBarrierCommand(recovery.getState());
        return limitRead(callLeader(PeerMethods.SUBMIT, command, node::appendCommand, timeoutMs)
                .thenCompose(result -> awaitBarrierApplied(result.logIndex())));
    }

    /** A barrier ends the recovery even after its read has failed, or a busy replica would never recover. */
    private CompletableFuture<Long> awaitBarrierApplied(long logIndex) {
        return node.awaitApplied(logIndex).thenApply(ignored -> {
            recovery.markRecovered();
            findImportReason().ifPresent(reason -> {
                throw new UnavailableException(reason);
            });
            return logIndex;
        });
    }

    /** Fails {@code read} at the timeout, or earlier if the leader changes. */
    private <T> CompletableFuture<T> limitRead(CompletableFuture<T> read) {
        Consumer<Throwable> canceller = read::completeExceptionally;
        readCancellers.add(canceller);
        return Futures.limitDuration(read, settings.getRequestTimeoutMs(), "the check with the other replicas")
                .whenComplete((result, error) -> readCancellers.remove(canceller));
    }

    /** Fails the reads in progress, which wait for the previous leader. */
    private void handleLeadershipChanged(Leadership previous, Leadership current) {
        List<Consumer<Throwable>> cancellers = List.copyOf(readCancellers);
        stateMachine.handleLeadershipChanged(current);
        var cause = new UnavailableException("leader " + previous.leaderId() + " was lost");
        cancellers.forEach(canceller -> canceller.accept(cause));
    }

    private void runProbeRound() {
        long startMs = MonotonicClock.getNowMs();
        Collection<ReplicaReport> allReports =
                monitor.probePeers(collectAddresses()).values();
        ReplicaReport self = createReport();
        allReports.stream()
                .flatMap(peer -> FeatureLevels.findIncompatibility(self, peer).stream())
                .findFirst()
                .or(() -> self.featureLevels().findEarlierPeer(allReports))
                .ifPresent(reason -> {
                    throw new IllegalStateException(reason);
                });
        Map<String, ReplicaReport> reports = monitor.getReports();
        upgradeDirectory();
        checkProgress();
        retention.purgeLog();
        role.handleReports(self, reports);
        candidacyGuard.handleReports(self, reports.values());
        recovery.handleReports(self, reports, startMs);
        if (!recovery.isRecovered()) {
            // The entry also starts the catch-up: an idle Ratis leader does not repair a shortened log.
            submitBarrier();
        } else {
            fenceRecord.retainPeers(self.collectMembers().keySet());
            eraser.runDueWork(MonotonicClock.getNowMs());
        }
        boolean isSettled = recovery.isRecovered()
                && getLeadership().leaderId() != null
                && reports.size() + 1 >= self.collectMembers().size();
        long delayMs = isSettled ? PROBE_INTERVAL_MS : RECOVERY_PROBE_INTERVAL_MS;
        var unused = probeThread.schedule(() -> runOrFail(this::runProbeRound), delayMs, TimeUnit.MILLISECONDS);
    }

    private void checkProgress() {
        long appliedIndex = node.getAppliedIndex();
        long receivedBytes = Math.max(node.measureReceivedSnapshotBytes(), appendProgress.takeMaxBytes());
        long expectedIndex = fetchExpectedIndex();
        long nowMs = MonotonicClock.getNowMs();
        watchdog.recordTraffic(node.getLastEntry().index(), appendProgress.getReceivedBytes(), nowMs);
        watchdog.checkProgress(appliedIndex, receivedBytes, expectedIndex, nowMs);
    }

    private void submitBarrier() {
        Futures.onCompletion(awaitBarrier(), ignored -> {}, error -> LOG.debug("A barrier failed", error));
    }

    /**
     * Returns an index that this replica will apply if it is healthy, or -1. For a follower that is not the end of the
     * leader's log, which the leader may be unable to commit. Blocks.
     */
    long fetchExpectedIndex() {
        Leadership current = getLeadership();
        String leaderId = current.leaderId();
        if (leaderId == null || findNoLeaderReason(current).isPresent()) {
            // An elected replica is no known leader until it has applied its first entry.
            return role.findDiskFault().isPresent() ? -1 : node.getCommitIndex();
        }
        if (current.isSelf()) {
            return node.getLastEntry().index();
        }
        ReplicaReport leader = monitor.getReports().get(leaderId);
        return leader != null && leader.lastEntry().index() > node.getAppliedIndex()
                ? readIndex.fetchLeaderIndex(current.term(), leaderId)
                : -1;
    }

    /** An executor would end the periodic task silently. */
    private void runOrFail(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | LinkageError e) {
            if (!isClosed) {
                stateMachine.handleFatalError(e);
            }
            throw e;
        }
    }

    /** Returns the members in the newest log known, which may be a peer's, and the configured peers until recovery. */
    private Map<String, String> collectAddresses() {
        var addresses = new TreeMap<String, String>();
        if (!recovery.isRecovered()) {
            addresses.putAll(
                    Fence.findNewest(createReport(), monitor.getReports().values())
                            .collectMembers());
            addresses.putAll(settings.peers());
        } else {
            addresses.putAll(node.getMembership().collectMembers());
        }
        return addresses;
    }

    /** Only a peer's log may have the candidate's addition. */
    private Optional<Fence> fetchCandidateFence(String candidateId) {
        var members = new TreeMap<String, String>();
        monitor.getReports().values().forEach(peer -> members.putAll(peer.collectMembers()));
        members.putAll(node.getMembership().collectMembers());
        return monitor.fetchFence(candidateId, members);
    }

    private static ScheduledExecutorService createScheduler(String threadName) {
        return new ScheduledThreadPoolExecutor(
                1, new DefaultThreadFactory(threadName, true), new ThreadPoolExecutor.DiscardPolicy());
    }
}
