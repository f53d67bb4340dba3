package io.edgetopk.coordinator.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.node.NullNode;
import io.edgetopk.coordinator.FreePorts;
import io.edgetopk.files.SharedMemoryRecord;
import io.edgetopk.transport.Addresses;
import io.edgetopk.transport.tls.CertificateAuthority;
import io.edgetopk.transport.tls.NodeCredentials;
import io.edgetopk.transport.tls.NodeIdentity;
import io.edgetopk.transport.tls.NodeRole;
import java.io.IOException;
import java.net.SocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import org.apache.ratis.thirdparty.io.grpc.Grpc;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.util.FileUtils;

/** Real replicas in one process, on loopback, with partitions and disks that a test can copy or delete. */
final class TestGroup implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final Path root;
    private final CertificateAuthority authority;
    private final Map<String, String> addresses = new TreeMap<>();
    private final Map<String, RaftReplica> replicas = new ConcurrentHashMap<>();
    private final Map<String, ListStateMachine> stateMachines = new ConcurrentHashMap<>();
    private final Set<List<String>> blockedDirections = ConcurrentHashMap.newKeySet();
    private final Set<String> appendBlockedIds = ConcurrentHashMap.newKeySet();
    private final Set<String> changeBlockedIds = ConcurrentHashMap.newKeySet();
    private final Set<String> snapshotBlockedIds = ConcurrentHashMap.newKeySet();
    private final Set<String> snapshotStalledIds = ConcurrentHashMap.newKeySet();
    private final Set<String> entryDroppingIds = ConcurrentHashMap.newKeySet();
    private final AtomicInteger stalledSnapshotCount = new AtomicInteger();
    private final AtomicInteger refusedSnapshotCount = new AtomicInteger();
    private final Map<String, Long> freeBytes = new ConcurrentHashMap<>();
    private final Map<List<String>, Connection> voteConnections = new ConcurrentHashMap<>();
    private final Set<Connection> droppedConnections = ConcurrentHashMap.newKeySet();
    private volatile BiConsumer<String, AppendEntriesRequestProto> appendListener = (targetId, append) -> {};
    private volatile boolean refusesTransfers;
    private int electionTimeoutMs = ReplicaSettings.DEFAULT_ELECTION_TIMEOUT_MS;
    private long snapshotThresholdBytes = ReplicaSettings.DEFAULT_SNAPSHOT_THRESHOLD_BYTES;
    private List<String> peerIds = List.of();

    TestGroup(Path root) throws IOException {
        this.root = root;
        authority = CertificateAuthority.openOrCreate(root.resolve("ca"));
    }

    void setSnapshotThresholdBytes(long thresholdBytes) {
        snapshotThresholdBytes = thresholdBytes;
    }

    void setElectionTimeoutMs(int timeoutMs) {
        electionTimeoutMs = timeoutMs;
    }

    void setFreeBytes(String id, long byteCount) {
        freeBytes.put(id, byteCount);
    }

    /** Sets the peers that replicas are started with from now on. */
    void setPeers(List<String> ids) {
        peerIds = ids;
    }

    /** Starts a new group, and waits until every replica serves reads. */
    void startGroup(String... ids) throws IOException {
        setPeers(List.of(ids));
        for (String id : ids) {
            startReplica(id);
        }
        peerIds.forEach(this::readValues);
    }

    void startReplica(String id) throws IOException {
        var stateMachine = new ListStateMachine();
        var replica = new RaftReplica(
                createSettings(id, NodeRole.COORDINATOR),
                stateMachine,
                NullNode::getInstance,
                List.of(new Partition(id)),
                () -> freeBytes.getOrDefault(id, Long.MAX_VALUE));
        stateMachines.put(id, stateMachine);
        replicas.put(id, replica);
        replica.start();
    }

    ReplicaSettings createSettings(String id, NodeRole role) throws IOException {
        var identity = new NodeIdentity(role, id);
        Path tlsDirectory = Files.createTempDirectory(root, "tls");
        authority.issueCertificate(identity, tlsDirectory);
        var credentials = NodeCredentials.load(tlsDirectory, identity);
        Map<String, String> peers = getAddresses(peerIds);
        return new ReplicaSettings(
                id,
                getDataDirectory(id),
                Addresses.parse(peers.get(id)),
                peers,
                electionTimeoutMs,
                snapshotThresholdBytes,
                credentials.createKeyManager(),
                credentials.createTrustManager(NodeRole.COORDINATOR));
    }

    Map<String, String> getAddresses(List<String> ids) {
        var result = new TreeMap<String, String>();
        ids.forEach(id -> result.put(id, addresses.computeIfAbsent(id, key -> "127.0.0.1:" + FreePorts.findPort())));
        return result;
    }

    /** Starts {@code id} with {@code members} as its peers, and waits until its restart gate is open. */
    void startJoiningReplica(String id, List<String> members) throws IOException {
        setPeers(members);
        startReplica(id);
        await().atMost(TIMEOUT).until(() -> getReplica(id).createReport().fence() != null);
    }

    /** Gives every replica a new port at its next start. */
    void forgetAddresses() {
        addresses.clear();
    }

    void forgetAddress(String id) {
        addresses.remove(id);
    }

    void stopReplica(String id) throws IOException {
        replicas.remove(id).close();
    }

    /** Deletes what a reboot would of a stopped replica. */
    void simulateReboot(String id) throws IOException {
        SharedMemoryRecord.delete(getDataDirectory(id));
    }

    RaftReplica getReplica(String id) {
        return replicas.get(id);
    }

    ListStateMachine getStateMachine(String id) {
        return stateMachines.get(id);
    }

    Path getDataDirectory(String id) {
        return root.resolve(id);
    }

    List<Path> findSnapshots(String id) throws IOException {
        try (var files = Files.walk(getDataDirectory(id))) {
            return files.filter(file -> file.getFileName().toString().matches("snapshot\\.\\d+_\\d+"))
                    .toList();
        }
    }

    /** Copies the directory of a stopped replica. */
    void backUpDisk(String id) throws IOException {
        Path source = getDataDirectory(id);
        try (var files = Files.walk(source)) {
            for (Path file : files.toList()) {
                Files.copy(file, root.resolve(id + ".backup").resolve(source.relativize(file)));
            }
        }
    }

    void restoreDisk(String id) throws IOException {
        deleteDisk(id);
        Files.move(root.resolve(id + ".backup"), getDataDirectory(id));
    }

    void deleteDisk(String id) throws IOException {
        FileUtils.deleteFully(getDataDirectory(id));
    }

    void partitionReplicas(String first, String second) {
        blockRequests(first, second);
        blockRequests(second, first);
    }

    void blockRequests(String source, String target) {
        blockedDirections.add(List.of(source, target));
    }

    void reconnectReplicas(String first, String second) {
        blockedDirections.removeAll(Set.of(List.of(first, second), List.of(second, first)));
    }

    /** Fails the entries and heartbeats sent to {@code target}. Snapshots still arrive. */
    void blockAppends(String target) {
        appendBlockedIds.add(target);
    }

    /** Calls {@link #blockAppends} when an uncommitted joint membership is sent to {@code target}, which does not receive it. */
    void blockAppendsAtChange(String target) {
        changeBlockedIds.add(target);
    }

    /** Fails the requests with which a leader tells its successor to start an election. */
    void refuseTransfers() {
        refusesTransfers = true;
    }

    void blockSnapshots(String target) {
        snapshotBlockedIds.add(target);
    }

    /** A snapshot for {@code target} gets no reply, and neither does any later call on its connection. */
    void stallSnapshots(String target) {
        snapshotStalledIds.add(target);
    }

    /** The connections that have stalled stay so. */
    void unstallSnapshots(String target) {
        snapshotStalledIds.remove(target);
    }

    /** Makes the current transfer from {@code source} to {@code target} count as active until its next reply. */
    void disableSnapshotReplyTimeout(String source, String target) throws ReflectiveOperationException {
        var transfers = (Map<?, ?>) readField(getNode(source), "snapshotTransfers");
        ((AtomicLong) readField(transfers.get(target), "replyDeadlineMs")).set(Long.MAX_VALUE);
    }

    int getStalledSnapshotCount() {
        return stalledSnapshotCount.get();
    }

    /** Discards the appends of {@code source} that carry entries. Its heartbeats still arrive. */
    void dropEntriesFrom(String source) {
        entryDroppingIds.add(source);
    }

    /** {@code listener} gets each append with its target's id. While it blocks, that stream reads nothing. */
    void setAppendListener(BiConsumer<String, AppendEntriesRequestProto> listener) {
        appendListener = listener;
    }

    int getRefusedSnapshotCount() {
        return refusedSnapshotCount.get();
    }

    void unblockAppends(String target) {
        appendBlockedIds.remove(target);
    }

    /** Discards all further calls and entries on the connection that carries the vote requests of {@code source} to {@code target}. */
    void dropVoteConnection(String source, String target) {
        droppedConnections.add(retryUntilSuccess(() -> {
            getNode(source).warmUpVotePath(target);
            return voteConnections.get(List.of(source, target));
        }));
    }

    /** Returns the monitor that the log's thread of {@code id} takes at each write. Holding it stalls the log. */
    Object getLogWriteMonitor(String id) throws ReflectiveOperationException {
        return getLogWriteMonitor(getNode(id));
    }

    static Object getLogWriteMonitor(RaftNode node) throws ReflectiveOperationException {
        return readField(readField(node.getDivision().getRaftLog(), "fileLogWorker"), "writeTasks");
    }

    /** Returns the variable in which Ratis keeps the current term of {@code id}. */
    AtomicLong getTermVariable(String id) throws ReflectiveOperationException {
        return (AtomicLong) readField(readField(getNode(id).getDivision(), "state"), "currentTerm");
    }

    RaftNode getNode(String id) throws ReflectiveOperationException {
        return (RaftNode) readField(getReplica(id), "node");
    }

    private static Object readField(Object owner, String name) throws ReflectiveOperationException {
        var field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field.get(owner);
    }

    void healPartitions() {
        changeBlockedIds.clear();
        snapshotBlockedIds.clear();
        appendBlockedIds.clear();
        blockedDirections.clear();
    }

    String awaitLeader() {
        return retryUntilSuccess(() -> replicas.entrySet().stream()
                .filter(entry -> entry.getValue().getLeadership().isSelf())
                .map(Map.Entry::getKey)
                .findAny()
                .orElseThrow());
    }

    List<String> getOtherPeers(String id) {
        return peerIds.stream().filter(peer -> !peer.equals(id)).toList();
    }

    /** Commits {@code value} through replica {@code id}, with retries. */
    CommitResult writeValue(String id, String value) {
        return retryUntilSuccess(
                () -> replicas.get(id).submitCommand(value.getBytes(UTF_8)).get());
    }

    /** Returns the values on replica {@code id} after its first successful read. */
    List<String> readValues(String id) {
        return retryUntilSuccess(() -> {
            confirmCurrent(id);
            return List.copyOf(stateMachines.get(id).values);
        });
    }

    /** Does what a read does, once: a read index, or a barrier if there is none. */
    void confirmCurrent(String id) throws ExecutionException, InterruptedException {
        if (replicas.get(id).awaitReadPoint().get().isEmpty()) {
            replicas.get(id).awaitBarrier().get();
        }
    }

    static <T> T retryUntilSuccess(Callable<T> operation) {
        return await().atMost(TIMEOUT)
                .pollDelay(Duration.ZERO)
                .pollInterval(Duration.ofMillis(20))
                .ignoreExceptions()
                .until(operation, Objects::nonNull);
    }

    @Override
    public void close() throws IOException {
        for (String id : List.copyOf(replicas.keySet())) {
            stopReplica(id);
        }
    }

    private record Connection(SocketAddress clientAddress, String targetId) {}

    /** Fails every request to one replica that comes from a blocked peer. */
    private final class Partition implements ServerInterceptor {
        private final String targetId;

        Partition(String targetId) {
            this.targetId = targetId;
        }

        @Override
        public <Q, R> ServerCall.Listener<Q> interceptCall(
                ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
            List<String> direction = List.of(getCallerId(call), targetId);
            var connection = new Connection(call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR), targetId);
            if (call.getMethodDescriptor().getBareMethodName().equals("installSnapshot")
                    && snapshotStalledIds.contains(targetId)) {
                droppedConnections.add(connection);
                stalledSnapshotCount.incrementAndGet();
            }
            if (droppedConnections.contains(connection)) {
                return new ServerCall.Listener<>() {};
            }
            if (call.getMethodDescriptor().getBareMethodName().equals("requestVote")) {
                voteConnections.put(direction, connection);
            }
            var filter = new RequestFilter(request -> findRefusal(request, direction));
            return new SimpleForwardingServerCallListener<>(filter.interceptCall(call, headers, next)) {
                @Override
                public void onMessage(Q request) {
                    if (request instanceof AppendEntriesRequestProto append) {
                        appendListener.accept(targetId, append);
                    }
                    boolean hasEntries =
                            request instanceof AppendEntriesRequestProto append && append.getEntriesCount() > 0;
                    if (hasEntries
                            && (entryDroppingIds.contains(direction.get(0))
                                    || droppedConnections.contains(connection))) {
                        call.request(1);
                    } else {
                        super.onMessage(request);
                    }
                }
            };
        }

        private Optional<String> findRefusal(Object request, List<String> direction) {
            if (containsUncommittedChange(request) && changeBlockedIds.remove(targetId)) {
                blockAppends(targetId);
            }
            if (request instanceof InstallSnapshotRequestProto && snapshotBlockedIds.contains(targetId)) {
                refusedSnapshotCount.incrementAndGet();
                return Optional.of("snapshots are blocked");
            }
            if (request instanceof StartLeaderElectionRequestProto && refusesTransfers) {
                return Optional.of("transfers are refused");
            }
            boolean isBlockedAppend =
                    request instanceof AppendEntriesRequestProto && appendBlockedIds.contains(targetId);
            return isBlockedAppend || blockedDirections.contains(direction)
                    ? Optional.of("partitioned")
                    : Optional.empty();
        }

        private static boolean containsUncommittedChange(Object request) {
            return request instanceof AppendEntriesRequestProto append
                    && append.getEntriesList().stream()
                            .anyMatch(entry -> entry.getConfigurationEntry().getOldPeersCount() > 0
                                    && entry.getIndex() > append.getLeaderCommit());
        }

        private static String getCallerId(ServerCall<?, ?> call) {
            try {
                var session = call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION);
                return NodeIdentity.fromCertificate((X509Certificate) session.getPeerCertificates()[0])
                        .id();
            } catch (CertificateException | SSLPeerUnverifiedException e) {
                throw new IllegalStateException(e);
            }
        }
    }
}
