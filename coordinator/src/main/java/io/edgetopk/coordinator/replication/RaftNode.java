package io.edgetopk.coordinator.replication;

import io.edgetopk.coordinator.replication.patch.AppendGuard;
import io.edgetopk.coordinator.replication.patch.ElectionSwitch;
import io.edgetopk.coordinator.replication.patch.MetadataFiles;
import io.edgetopk.coordinator.replication.patch.NonMemberVoter;
import io.edgetopk.coordinator.replication.patch.PeerChannels;
import io.edgetopk.coordinator.replication.patch.SnapshotFlowControl;
import io.edgetopk.coordinator.replication.patch.TornLogTail;
import io.edgetopk.coordinator.replication.patch.TransferGuard;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.ratis.grpc.server.GrpcServices;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.RoleInfoProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.LeaderElectionManagementRequest;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.SnapshotManagementRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerRpcWithProxy;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.netty.util.concurrent.DefaultThreadFactory;
import org.apache.ratis.util.ExitUtils;
import org.apache.ratis.util.PeerProxyMap;
import org.apache.ratis.util.ProtoUtils;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.function.CheckedSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The embedded Ratis server, and every operation on it that stays within this process. */
final class RaftNode implements Closeable {
    /** How long the leader waits for a replica that is being added. */
    static final int STAGING_TIMEOUT_MS = 20_000;

    private static final int TRANSFER_TIMEOUT_MS = 3_000;
    private static final int SNAPSHOT_TIMEOUT_MS = 60_000;
    private static final Logger LOG = LoggerFactory.getLogger(RaftNode.class);
    private static final RaftGroupId GROUP_ID =
            RaftGroupId.valueOf(UUID.nameUUIDFromBytes("edgetopk".getBytes(StandardCharsets.UTF_8)));

    private final ClientId clientId = ClientId.randomId();
    private final Map<String, String> configuredAddresses;

    /** Ratis keeps the first address that it learns for an id until the process ends, even after a removal. */
    private final Map<String, String> firstAddresses;

    private final CommitMark commitMark;
    private final RatisStateMachine stateMachine;
    private final RaftServer server;
    private final RaftServer.Division division;
    private final ElectionSwitch electionSwitch;
    private final PeerChannels peerChannels;
    private final TransferGuard transferGuard;
    private final Map<String, SnapshotFlowControl> snapshotTransfers;

    /** Ratis blocks a submitter until the entry is appended. One thread also keeps the stamps in log order. */
    private final ExecutorService submitter =
            Executors.newSingleThreadExecutor(new DefaultThreadFactory("raft-submit"));

    private volatile Runnable effectListener = () -> {};

    RaftNode(
            ReplicaSettings settings,
            Path raftDirectory,
            ReplicatedStateMachine delegate,
            GrpcServices.Customizer customizer)
            throws IOException {
        ExitUtils.disableSystemExit();
        configuredAddresses = settings.peers();
        firstAddresses = new ConcurrentHashMap<>(configuredAddresses);
        commitMark = CommitMark.open(raftDirectory);
        stateMachine = new RatisStateMachine(
                delegate, settings.snapshotThresholdBytes(), this::requestSnapshot, this::markCommitted);
        var appendGuard = new AppendGuard(this::getDivision, settings.getRequestTimeoutMs());
        var voter = new NonMemberVoter(this::getDivision, this::getLastEntry, settings.getMinElectionTimeoutMs());
        var sendInterceptor = new SendInterceptor(() -> effectListener.run());
        // The interceptor that is added first runs last.
        GrpcServices.Customizer guardedCustomizer = (builder, types) -> customizer.customize(
                builder.intercept(voter).intercept(appendGuard).intercept(sendInterceptor), types);
        var properties = RatisConfiguration.createProperties(settings, raftDirectory);
        SizeInBytes maxEntrySize = RaftServerConfigKeys.Log.Appender.bufferByteLimit(properties);
        TornLogTail.truncateOpenSegments(raftDirectory, maxEntrySize, commitMark.getIndex());
        MetadataFiles.prepareDirectory(raftDirectory.resolve(GROUP_ID.getUuid().toString()), maxEntrySize);
        server = RaftServer.newBuilder()
                .setServerId(RaftPeerId.valueOf(settings.id()))
                .setGroup(RaftGroup.valueOf(GROUP_ID, toPeers(settings.peers())))
                .setOption(RaftStorage.StartupOption.RECOVER)
                .setProperties(properties)
                .setParameters(RatisConfiguration.createParameters(settings, guardedCustomizer))
                .setStateMachine(stateMachine)
                .build();
        RatisConfiguration.extendAppendTimeout(server.getProperties());
        snapshotTransfers = SnapshotFlowControl.installInterceptors(getPeerClients(server), sendInterceptor);
        peerChannels = new PeerChannels(getPeerClients(server));
        division = server.getDivision(GROUP_ID);
        transferGuard = new TransferGuard(division);
        electionSwitch = new ElectionSwitch(division, this::submitElectionPause, settings.getRequestTimeoutMs());
    }

    /** {@code listener} runs before a reply, an append or a heartbeat is sent, and before a command has an effect. */
    void setEffectListener(Runnable listener) {
        effectListener = listener;
    }

    void start() throws IOException {
        server.start();
        MetadataFiles.installVoteWriter(division);
        electionSwitch.finishStart();
    }

    RaftServer.Division getDivision() {
        return division;
    }

    boolean isAlive() {
        return division.getInfo().isAlive();
    }

    /** Returns why the server is no longer alive. Ratis logs the exception that closes it, and passes it to no callback. */
    String describeStop() {
        return division.getRaftConf().getPeer(server.getId()) == null
                ? "it was removed from the group"
                : "the Raft server has failed, and has logged the cause above as an ERROR";
    }

    Leadership getLeadership() {
        DivisionInfo info = division.getInfo();
        while (true) {
            long term = info.getCurrentTerm();
            RaftPeerId leaderId = info.getLeaderId();
            boolean isSelf = server.getId().equals(leaderId);
            boolean isKnown = leaderId != null && (!isSelf || info.isLeaderReady());
            if (term == info.getCurrentTerm()) {
                return isKnown ? new Leadership(term, leaderId.toString(), isSelf) : new Leadership(term, null, false);
            }
        }
    }

    LogPosition getLastEntry() {
        TermIndex entry = division.getRaftLog().getLastEntryTermIndex();
        SnapshotInfo snapshot = entry == null ? stateMachine.getLatestSnapshot() : null;
        return LogPosition.of(snapshot != null ? snapshot.getTermIndex() : entry);
    }

    /** Returns the current term, and the last entry that is synced or, while the log is truncated or replaced, a later one. */
    Fence getSyncedState() {
        long flushIndex = getFlushIndex();
        TermIndex flushed = division.getRaftLog().getTermIndex(flushIndex);
        LogPosition entry = flushed == null ? getLastEntry() : LogPosition.of(flushed);
        return new Fence(division.getInfo().getCurrentTerm(), entry);
    }

    /** Returns the index of the last entry that is synced to the disk. */
    long getFlushIndex() {
        return division.getRaftLog().getFlushIndex();
    }

    long getCommitIndex() {
        return division.getRaftLog().getLastCommittedIndex();
    }

    /** Returns the index of the latest snapshot, or -1. */
    long getSnapshotIndex() {
        SnapshotInfo snapshot = stateMachine.getLatestSnapshot();
        return snapshot == null ? -1 : snapshot.getIndex();
    }

    void scheduleSnapshot(long logIndex) {
        stateMachine.scheduleSnapshot(logIndex);
    }

    long getOriginEpochMs() {
        return stateMachine.getOriginEpochMs();
    }

    long getAppliedIndex() {
        return stateMachine.getLastAppliedTermIndex().getIndex();
    }

    /**
     * A new leader's first entry drops the previous membership from Ratis's view, although it can still elect and
     * commit, so the uncommitted entries are searched too.
     */
    Membership getMembership() {
        long commitIndex = division.getRaftLog().getLastCommittedIndex();
        RaftConfiguration configuration = division.getRaftConf();
        Collection<RaftPeer> previous = configuration.getPreviousPeers();
        for (long index = configuration.getLogEntryIndex(); previous.isEmpty() && index > commitIndex; index--) {
            previous = readPreviousPeers(index);
        }
        Map<String, String> current = toAddresses(configuration.getCurrentPeers());
        return new Membership(current, previous.isEmpty() ? current : toAddresses(previous));
    }

    /** Returns the address at which Ratis would reach {@code peerId}, if it knows one. */
    Optional<String> findFirstAddress(String peerId) {
        return Optional.ofNullable(firstAddresses.get(peerId));
    }

    CompletableFuture<Void> awaitApplied(long logIndex) {
        return stateMachine.awaitApplied(logIndex);
    }

    /** Completes once every entry that is known to be committed now has been applied. */
    CompletableFuture<Void> awaitReplay() {
        return awaitApplied(division.getRaftLog().getLastCommittedIndex());
    }

    /** Unlike the applied index, this is never a commit marker, whose own commit a follower learns late. */
    long getLastCommandIndex() {
        return stateMachine.getLastCommandIndex();
    }

    /** Commits {@code command} if this replica leads. */
    CompletableFuture<CommitResult> appendCommand(byte[] command) {
        return submitRequest(() -> server.submitClientRequestAsync(RaftClientRequest.newBuilder()
                .setClientId(clientId)
                .setServerId(server.getId())
                .setGroupId(GROUP_ID)
                .setCallId(CallId.getAndIncrement())
                .setType(RaftClientRequest.writeRequestType())
                .setMessage(
                        RatisStateMachine.createEntry(MonotonicClock.getNowMs(), System.currentTimeMillis(), command))
                .build()));
    }

    /** Changes the membership if this replica leads and has the ids of {@code expected}. See {@link MembershipChange}. */
    CompletableFuture<CommitResult> compareAndSetMembers(Map<String, String> expected, Map<String, String> addresses) {
        SetConfigurationRequest.Arguments arguments = SetConfigurationRequest.Arguments.newBuilder()
                .setMode(SetConfigurationRequest.Mode.COMPARE_AND_SET)
                .setServersInCurrentConf(toPeers(expected))
                .setServersInNewConf(toPeers(addresses))
                .build();
        return submitRequest(() -> server.setConfigurationAsync(
                new SetConfigurationRequest(clientId, server.getId(), GROUP_ID, CallId.getAndIncrement(), arguments)));
    }

    /** Completes when {@code peerId} leads instead of this replica. Commands are refused meanwhile. */
    CompletableFuture<CommitResult> transferLeadership(String peerId) {
        return submitRequest(() -> server.transferLeadershipAsync(new TransferLeadershipRequest(
                        clientId,
                        server.getId(),
                        GROUP_ID,
                        CallId.getAndIncrement(),
                        RaftPeerId.valueOf(peerId),
                        TRANSFER_TIMEOUT_MS)))
                .whenComplete((result, error) -> transferGuard.clearFinishedTransfer());
    }

    /** Returns whether this replica leads and {@code peerId} has answered an append within {@code maxAgeMs}. */
    boolean isReplicatingTo(String peerId, long maxAgeMs) {
        RoleInfoProto role;
        try {
            role = division.getInfo().getRoleInfoProto();
        } catch (IllegalStateException e) {
            // Ratis asserts without a lock that the leader's term is current. A stalled disk can hold that lock.
            LOG.debug("The leadership ended while its followers were listed", e);
            return false;
        }
        return role.getLeaderInfo().getFollowerInfoList().stream()
                .anyMatch(follower -> follower.getId().getId().toStringUtf8().equals(peerId)
                        && follower.getLastRpcElapsedTimeMs() <= maxAgeMs);
    }

    boolean isSendingSnapshotTo(String peerId) {
        SnapshotFlowControl transfers = snapshotTransfers.get(peerId);
        return transfers != null && transfers.isTransferActive();
    }

    /** Returns how much of the leader's snapshot has arrived, or 0 outside a transfer. */
    long measureReceivedSnapshotBytes() {
        return SnapshotStore.measureLatestTransferBytes(
                getDivision().getRaftStorage().getStorageDir().getTmpDir());
    }

    /** Sets whether this replica starts no election when the leader is silent. Call it periodically. Blocks. */
    void setElectionsPaused(boolean isPaused) {
        electionSwitch.setPaused(isPaused);
        electionSwitch.restartStalledCandidate();
    }

    long getLeaderSilenceMs() {
        return electionSwitch.getLeaderSilenceMs();
    }

    void startElectionIfLeaderIsSilent(long timeoutMs) {
        electionSwitch.startElectionIfLeaderIsSilent(timeoutMs);
    }

    /** Gives up the leadership, if this replica has it. */
    void stepDown(String reason) {
        electionSwitch.becomeFollowerIf(DivisionInfo::isLeader, reason);
    }

    void raiseTerm(long term) {
        electionSwitch.raiseTerm(term);
    }

    /**
     * Returns Ratis's channels to {@code peerId}, or none if it does not know that peer. The first carries votes, entries
     * and snapshots, and the second heartbeats. Blocks.
     */
    List<ManagedChannel> findChannels(String peerId) {
        return peerChannels.findChannels(peerId);
    }

    /** Drops Ratis's connections to a peer, which may be dead or in a reconnect backoff of minutes. Blocks. */
    void resetConnections(String peerId) {
        // Ratis would wait 3 s for the open streams of each of its two channels.
        findChannels(peerId).forEach(ManagedChannel::shutdownNow);
        server.getServerRpc().handleException(RaftPeerId.valueOf(peerId), new IOException("peer restarted"), true);
    }

    /**
     * Sends a pre-vote for an empty log, which changes no state. Followers have no other reason to talk to each other, so
     * the first election would otherwise pay for the TLS handshake and for class loading. Blocks.
     */
    void warmUpVotePath(String peerId) {
        try {
            server.getServerRpc()
                    .requestVote(RequestVoteRequestProto.newBuilder()
                            .setPreVote(true)
                            .setServerRequest(RaftRpcRequestProto.newBuilder()
                                    .setRequestorId(server.getId().toByteString())
                                    .setReplyId(RaftPeerId.valueOf(peerId).toByteString())
                                    .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(GROUP_ID)))
                            .build());
        } catch (IOException | RuntimeException e) {
            LOG.debug("Replica {} refused the warm-up pre-vote", peerId, e);
        }
    }

    @Override
    public void close() throws IOException {
        submitter.shutdown();
        try (commitMark) {
            server.close();
        }
    }

    private void submitElectionPause(boolean isPaused) {
        long callId = CallId.getAndIncrement();
        LeaderElectionManagementRequest request = isPaused
                ? LeaderElectionManagementRequest.newPause(clientId, server.getId(), GROUP_ID, callId)
                : LeaderElectionManagementRequest.newResume(clientId, server.getId(), GROUP_ID, callId);
        submitRequest(() -> server.leaderElectionManagementAsync(request)).join();
    }

    /** Returns the old half of the joint membership at {@code logIndex}, or nothing for any other entry. */
    private List<RaftPeer> readPreviousPeers(long logIndex) {
        try {
            LogEntryProto entry = division.getRaftLog().get(logIndex);
            return entry == null
                    ? List.of()
                    : ProtoUtils.toRaftPeers(entry.getConfigurationEntry().getOldPeersList());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read the Raft log at logIndex=" + logIndex, e);
        }
    }

    /**
     * Only a leader confirms commands, and a follower's flush index is too high while it truncates its log. In a group of
     * several, the restart gate keeps the entry from being lost, so the mark needs no sync.
     */
    private void markCommitted(long logIndex) {
        effectListener.run();
        if (logIndex > commitMark.getIndex() && division.getInfo().isLeaderReady()) {
            RaftConfiguration configuration = division.getRaftConf();
            boolean isOnlyCopy = configuration.getCurrentPeers().size() == 1
                    || configuration.getPreviousPeers().size() == 1;
            try {
                // Ratis keeps the commit index at or below the flush index.
                commitMark.writeIndex(division.getRaftLog().getLastCommittedIndex(), isOnlyCopy);
            } catch (IOException e) {
                throw new UncheckedIOException("cannot write the commit mark", e);
            }
        }
    }

    private void requestSnapshot() {
        Futures.onCompletion(
                submitRequest(() -> server.snapshotManagementAsync(SnapshotManagementRequest.newCreate(
                        clientId, server.getId(), GROUP_ID, CallId.getAndIncrement(), SNAPSHOT_TIMEOUT_MS))),
                result -> LOG.debug("Took a snapshot at index {}", result.logIndex()),
                // Ratis logs a failed write itself, and lets the timer of an old request fail a later one.
                error -> LOG.debug("No snapshot was taken: {}", error.getMessage()));
    }

    private CompletableFuture<CommitResult> submitRequest(
            CheckedSupplier<CompletableFuture<RaftClientReply>, IOException> request) {
        return CompletableFuture.completedFuture(request)
                .thenComposeAsync(RaftNode::callRatis, submitter)
                .handle((reply, error) -> {
                    if (error == null && reply.isSuccess()) {
                        effectListener.run();
                        return toResult(reply);
                    }
                    Throwable cause = error == null ? reply.getException() : Futures.unwrapError(error);
                    throw new UnavailableException(String.valueOf(cause.getMessage()));
                });
    }

    private static CompletableFuture<RaftClientReply> callRatis(
            CheckedSupplier<CompletableFuture<RaftClientReply>, IOException> request) {
        try {
            return request.get();
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private static PeerProxyMap<?> getPeerClients(RaftServer server) {
        return ((RaftServerRpcWithProxy<?, ?>) server.getServerRpc()).getProxies();
    }

    private static CommitResult toResult(RaftClientReply reply) {
        String refusal = reply.getMessage() == null
                ? ""
                : reply.getMessage().getContent().toStringUtf8();
        return new CommitResult(reply.getLogIndex(), refusal.isEmpty() ? null : refusal);
    }

    private static List<RaftPeer> toPeers(Map<String, String> addresses) {
        return addresses.entrySet().stream()
                .map(peer -> RaftPeer.newBuilder()
                        .setId(peer.getKey())
                        .setAddress(peer.getValue())
                        .build())
                .toList();
    }

    /** Ratis too keeps the first address that it learns for an id, which is the configured one. */
    private Map<String, String> toAddresses(Collection<RaftPeer> peers) {
        var addresses = new TreeMap<String, String>();
        for (RaftPeer peer : peers) {
            String id = peer.getId().toString();
            firstAddresses.putIfAbsent(id, peer.getAddress());
            addresses.put(id, configuredAddresses.getOrDefault(id, peer.getAddress()));
        }
        return addresses;
    }
}
