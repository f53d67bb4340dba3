package io.edgetopk.coordinator.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.edgetopk.transport.tls.NodeRole;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.thirdparty.io.grpc.stub.StreamObserver;
import org.apache.ratis.util.MD5FileUtil;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Plays the leader and the candidate for one real follower. */
@Timeout(60)
class AppendGuardTest {
    private static final int CALL_TIMEOUT_MS = 30_000;

    private final List<Long> unsyncedAcknowledgements = new CopyOnWriteArrayList<>();
    private final Queue<CompletableFuture<AppendEntriesReplyProto>> pendingReplies = new ConcurrentLinkedQueue<>();
    private StreamObserver<AppendEntriesRequestProto> appendStream;
    private RaftNode follower;
    private PeerClient client;
    private String address;

    @BeforeEach
    void startFollower(@TempDir Path directory) throws IOException {
        var group = new TestGroup(directory);
        group.setPeers(List.of("a", "b", "c"));
        group.setElectionTimeoutMs(5_000);
        ReplicaSettings settings = group.createSettings("a", NodeRole.COORDINATOR);
        follower = new RaftNode(
                settings,
                directory.resolve("raft"),
                new ListStateMachine(),
                (builder, types) -> builder.intercept(new SyncChecker()));
        follower.start();
        client = new PeerClient(settings);
        address = settings.peers().get("a");
        appendStream = RaftServerProtocolServiceGrpc.newStub(client.getChannel(address))
                .appendEntries(createObserver(
                        reply -> pendingReplies.remove().complete(reply),
                        error -> pendingReplies.forEach(reply -> reply.completeExceptionally(error))));
    }

    @AfterEach
    void stopFollower() throws IOException {
        client.close();
        follower.close();
    }

    /** RATIS-2644. By default Ratis appends on the common pool, which this test occupies. */
    @Test
    void followerDoesNotBothAcknowledgeAnEntryAndElectALogWithoutIt() throws Exception {
        assertThat(sendEntries(1, -1, 1, 1).get().getResult()).isEqualTo(AppendResult.SUCCESS);
        var release = new Semaphore(0);
        int threadCount = ForkJoinPool.getCommonPoolParallelism();
        CompletableFuture<AppendEntriesReplyProto> append;
        RequestVoteReplyProto vote;
        try {
            for (int count = 0; count < threadCount; count++) {
                ForkJoinPool.commonPool().execute(release::acquireUninterruptibly);
            }
            await().until(() -> release.getQueueLength() == threadCount);
            append = sendEntries(1, 0, 1, 1);
            append.copy().completeOnTimeout(null, 1, TimeUnit.SECONDS).get();
            var request = RequestVoteRequestProto.newBuilder()
                    .setServerRequest(createHeader())
                    .setCandidateTerm(2)
                    .setCandidateLastEntry(TermIndex.valueOf(1, 0).toProto());
            vote = client.callPeer(
                            address,
                            RaftServerProtocolServiceGrpc.getRequestVoteMethod(),
                            request.build(),
                            CALL_TIMEOUT_MS)
                    .get();
        } finally {
            release.release(threadCount);
        }

        assertThat(vote.getTerm()).isEqualTo(2);
        assertThat(append.get().getResult() == AppendResult.SUCCESS)
                .as("acknowledged")
                .isNotEqualTo(vote.getServerReply().getSuccess());
    }

    /** RATIS-2906. Ratis treats the indexes that it synced before a truncation as still synced. */
    @Test
    void entriesThatReplaceOthersAreAcknowledgedOnlyOnceSynced() throws Exception {
        sendEntries(1, -1, 100, 1).get();
        CompletableFuture<AppendEntriesReplyProto> first;
        CompletableFuture<AppendEntriesReplyProto> second;
        // This monitor holds the log's thread at its next write, until a truncation and two appends are queued.
        synchronized (TestGroup.getLogWriteMonitor(follower)) {
            var unused = sendEntries(1, 99, 1, 1);
            first = sendEntries(2, -1, 1, 1);
            second = sendEntries(2, 0, 100, 70_000);
            await().until(() -> follower.getLastEntry().equals(new LogPosition(2, 100)));
        }

        assertThat(List.of(first.get().getResult(), second.get().getResult())).containsOnly(AppendResult.SUCCESS);
        assertThat(unsyncedAcknowledgements).isEmpty();
    }

    /** RATIS-2902. Ratis clears the queue of the log's thread when it installs a snapshot. */
    @Test
    void snapshotLeavesNoQueuedAppendUnanswered() throws Exception {
        sendEntries(1, -1, 1, 1).get();
        CompletableFuture<AppendEntriesReplyProto> queued;
        CompletableFuture<InstallSnapshotReplyProto> installation;
        synchronized (TestGroup.getLogWriteMonitor(follower)) {
            var unused = sendEntries(1, 0, 1, 1);
            queued = sendEntries(1, 1, 1, 1);
            await().until(() -> follower.getLastEntry().equals(new LogPosition(1, 2)));
            installation = sendSnapshot(TermIndex.valueOf(1, 10));
            installation.copy().completeOnTimeout(null, 2, TimeUnit.SECONDS).get();
        }

        assertThat(installation.get().getResult()).isEqualTo(InstallSnapshotResult.SUCCESS);
        assertThat(queued).succeedsWithin(Duration.ofMillis(CALL_TIMEOUT_MS));
        assertThat(sendEntries(1, 10, 1, 1).get().getResult()).isEqualTo(AppendResult.SUCCESS);
    }

    /** Sends the snapshot of an empty state, in one chunk. */
    private CompletableFuture<InstallSnapshotReplyProto> sendSnapshot(TermIndex lastEntry) {
        byte[] file = {1, 0, 0, 0, 0, 0, 0, 0, 0};
        var request = InstallSnapshotRequestProto.newBuilder()
                .setServerRequest(createHeader())
                .setLeaderTerm(lastEntry.getTerm());
        request.getSnapshotChunkBuilder()
                .setRequestId(UUID.randomUUID().toString())
                .setTermIndex(lastEntry.toProto())
                .setDone(true)
                .addFileChunksBuilder()
                .setFilename("sm/" + SnapshotStore.getSnapshotFileName(lastEntry.getTerm(), lastEntry.getIndex()))
                .setData(ByteString.copyFrom(file))
                .setFileDigest(ByteString.copyFrom(MD5FileUtil.newMD5().digest(file)))
                .setDone(true);
        var reply = new CompletableFuture<InstallSnapshotReplyProto>();
        RaftServerProtocolServiceGrpc.newStub(client.getChannel(address))
                .installSnapshot(createObserver(reply::complete, reply::completeExceptionally))
                .onNext(request.build());
        return reply;
    }

    private static <R> StreamObserver<R> createObserver(Consumer<R> replyHandler, Consumer<Throwable> errorHandler) {
        return new StreamObserver<>() {
            @Override
            public void onNext(R reply) {
                replyHandler.accept(reply);
            }

            @Override
            public void onError(Throwable error) {
                errorHandler.accept(error);
            }

            @Override
            public void onCompleted() {}
        };
    }

    private CompletableFuture<AppendEntriesReplyProto> sendEntries(
            long term, long previousIndex, int entryCount, int entryBytes) {
        var request = AppendEntriesRequestProto.newBuilder()
                .setServerRequest(createHeader())
                .setLeaderTerm(term)
                .setLeaderCommit(-1);
        if (previousIndex >= 0) {
            request.setPreviousLog(TermIndex.valueOf(term, previousIndex).toProto());
        }
        var payload = StateMachineLogEntryProto.newBuilder()
                .setClientId(ClientId.randomId().toByteString())
                .setLogData(ByteString.copyFrom(new byte[entryBytes]));
        for (int offset = 1; offset <= entryCount; offset++) {
            request.addEntriesBuilder()
                    .setTerm(term)
                    .setIndex(previousIndex + offset)
                    .setStateMachineLogEntry(payload);
        }
        var reply = new CompletableFuture<AppendEntriesReplyProto>();
        pendingReplies.add(reply);
        appendStream.onNext(request.build());
        return reply;
    }

    private RaftRpcRequestProto.Builder createHeader() {
        return RaftRpcRequestProto.newBuilder()
                .setRequestorId(ByteString.copyFromUtf8("b"))
                .setReplyId(ByteString.copyFromUtf8("a"))
                .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(
                        follower.getDivision().getGroup().getGroupId()));
    }

    /** Records an acknowledgement of the first entry that leaves before the entry is synced. */
    private final class SyncChecker implements ServerInterceptor {
        @Override
        public <Q, R> ServerCall.Listener<Q> interceptCall(
                ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
            return next.startCall(
                    new SimpleForwardingServerCall<>(call) {
                        @Override
                        public void sendMessage(R reply) {
                            if (reply instanceof AppendEntriesReplyProto append
                                    && append.getMatchIndex() == 0
                                    && follower.getDivision().getRaftLog().getFlushIndex() < 0) {
                                unsyncedAcknowledgements.add(append.getMatchIndex());
                            }
                            super.sendMessage(reply);
                        }
                    },
                    headers);
        }
    }
}
