package io.edgetopk.coordinator.replication;

import io.edgetopk.coordinator.replication.SnapshotStore.Snapshot;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.thirdparty.io.netty.util.concurrent.DefaultThreadFactory;
import org.apache.ratis.util.ConcurrentUtils;
import org.apache.ratis.util.LifeCycle;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adapts a {@link ReplicatedStateMachine} to Ratis, and owns the format of entries.
 *
 * <p>An entry is a format version (1 byte), the leader's monotonic and wall clocks (8 bytes each) and the command.
 */
final class RatisStateMachine extends BaseStateMachine {
    private static final byte FORMAT_VERSION = 1;
    private static final int ENTRY_HEADER_BYTES = 1 + 2 * Long.BYTES;

    private static final Logger SNAPSHOT_LOG = LoggerFactory.getLogger(SnapshotStore.class);

    private final SnapshotStore storage = new SnapshotStore();
    private final ExecutorService snapshotThread =
            Executors.newSingleThreadExecutor(new DefaultThreadFactory("snapshot", true));
    private final NavigableMap<Long, CompletableFuture<Void>> indexWaiters = new ConcurrentSkipListMap<>();
    private final ReplicatedStateMachine delegate;
    private final SnapshotSchedule schedule;
    private final Runnable requestSnapshot;
    private final LongConsumer markCommitted;
    private Future<?> pendingSnapshot = CompletableFuture.completedFuture(null);
    private volatile long scheduledSnapshotIndex = Long.MAX_VALUE;
    private volatile long lastCommandIndex = -1;
    private volatile long originEpochMs;
    private volatile boolean isPaused;

    /** @param markCommitted takes the index of each command, before the command has any effect */
    RatisStateMachine(
            ReplicatedStateMachine delegate,
            long snapshotThresholdBytes,
            Runnable requestSnapshot,
            LongConsumer markCommitted) {
        this.markCommitted = markCommitted;
        this.delegate = delegate;
        schedule = new SnapshotSchedule(snapshotThresholdBytes);
        this.requestSnapshot = requestSnapshot;
    }

    static Message createEntry(long monotonicMs, long epochMs, byte[] command) {
        ByteBuffer entry = ByteBuffer.allocate(ENTRY_HEADER_BYTES + command.length)
                .put(FORMAT_VERSION)
                .putLong(monotonicMs)
                .putLong(epochMs)
                .put(command);
        return Message.valueOf(UnsafeByteOperations.unsafeWrap(entry.array()));
    }

    /** Returns a future that completes when the entry at {@code logIndex} has been applied on this replica. */
    CompletableFuture<Void> awaitApplied(long logIndex) {
        CompletableFuture<Void> waiter = indexWaiters.computeIfAbsent(logIndex, index -> new CompletableFuture<>());
        completeIndexWaiters();
        return waiter;
    }

    /** Returns the stamp of the log's first command, which tells one group's history from another's, or 0. */
    long getOriginEpochMs() {
        return originEpochMs;
    }

    /** Returns the index of the last applied command, or of a snapshot that follows it. */
    long getLastCommandIndex() {
        return lastCommandIndex;
    }

    /** Takes a snapshot at the first command from {@code logIndex} on, however little has been applied since the last. */
    void scheduleSnapshot(long logIndex) {
        scheduledSnapshotIndex = logIndex;
    }

    @Override
    public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage raftStorage) throws IOException {
        super.initialize(server, groupId, raftStorage);
        storage.init(raftStorage);
        storage.readLatest(this::restoreSnapshot);
    }

    /** Ratis calls this when it has received a whole snapshot, before it replaces the current one. */
    @Override
    public void pause() {
        try {
            storage.syncReceived();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot sync the leader's snapshot", e);
        }
        isPaused = true;
    }

    @Override
    public LifeCycle.State getLifeCycleState() {
        return isPaused ? LifeCycle.State.PAUSED : LifeCycle.State.RUNNING;
    }

    @Override
    public void reinitialize() throws IOException {
        try {
            storage.syncInstalled();
            storage.readLatest(this::restoreSnapshot);
        } catch (IOException | RuntimeException | Error e) {
            delegate.handleFatalError(new IOException("cannot load the leader's snapshot", e));
            throw e;
        }
        isPaused = false;
    }

    @Override
    public StateMachineStorage getStateMachineStorage() {
        return storage;
    }

    @Override
    public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        LogEntryProto entry = transaction.getLogEntry();
        try {
            markCommitted.accept(entry.getIndex());
            return CompletableFuture.completedFuture(applyEntry(entry));
        } catch (RuntimeException | Error e) {
            delegate.handleFatalError(e);
            throw e;
        }
    }

    @Override
    public long takeSnapshot() throws IOException {
        return storage.publishStaged();
    }

    @Override
    public void close() throws IOException {
        ConcurrentUtils.shutdownAndWait(snapshotThread);
        super.close();
    }

    @Override
    public void notifyTermIndexUpdated(long term, long index) {
        super.notifyTermIndexUpdated(term, index);
        completeIndexWaiters();
    }

    @Override
    public void notifyLogFailed(Throwable cause, LogEntryProto failedEntry) {
        delegate.handleFatalError(new IOException("cannot write the Raft log", cause));
    }

    private Message applyEntry(LogEntryProto entry) {
        long startNanos = System.nanoTime();
        ByteBuffer payload = entry.getStateMachineLogEntry().getLogData().asReadOnlyByteBuffer();
        byte version = payload.get();
        if (version != FORMAT_VERSION) {
            throw new IllegalStateException("the log entry at index=" + entry.getIndex() + " has format version="
                    + version + ", expected " + FORMAT_VERSION);
        }
        long monotonicMs = payload.getLong();
        long epochMs = payload.getLong();
        var command = new byte[payload.remaining()];
        payload.get(command);
        if (originEpochMs == 0) {
            originEpochMs = epochMs;
        }
        Message reply = delegate.applyCommand(entry.getIndex(), entry.getTerm(), monotonicMs, epochMs, command)
                .map(Message::valueOf)
                .orElse(Message.EMPTY);
        lastCommandIndex = entry.getIndex();
        updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
        completeIndexWaiters();

        schedule.addEntry(command.length, System.nanoTime() - startNanos);
        if ((schedule.isDue() || entry.getIndex() >= scheduledSnapshotIndex)
                && pendingSnapshot.isDone()
                && delegate.findImportReason().isEmpty()) {
            scheduledSnapshotIndex = Long.MAX_VALUE;
            schedule.handleCaptured();
            Stream<byte[]> state = delegate.captureSnapshot();
            pendingSnapshot = snapshotThread.submit(() -> writeSnapshot(TermIndex.valueOf(entry), state));
        }
        return reply;
    }

    private void writeSnapshot(TermIndex lastEntry, Stream<byte[]> capturedState) {
        try {
            schedule.handleWritten(storage.stageAndSync(lastEntry, originEpochMs, capturedState));
            requestSnapshot.run();
        } catch (IOException | UncheckedIOException e) {
            SNAPSHOT_LOG.error("Cannot write a snapshot, so the log is not purged: {}", e.toString());
        } catch (RuntimeException | Error e) {
            delegate.handleFatalError(e);
        }
    }

    private void restoreSnapshot(Snapshot snapshot) {
        long logIndex = snapshot.lastEntry().getIndex();
        originEpochMs = snapshot.originEpochMs();
        delegate.restoreSnapshot(logIndex, snapshot.state());
        lastCommandIndex = logIndex;
        setLastAppliedTermIndex(snapshot.lastEntry());
        completeIndexWaiters();
    }

    private void completeIndexWaiters() {
        var reached = indexWaiters.headMap(getLastAppliedTermIndex().getIndex(), true);
        for (var waiter = reached.pollFirstEntry(); waiter != null; waiter = reached.pollFirstEntry()) {
            waiter.getValue().complete(null);
        }
    }
}
