package io.edgetopk.coordinator.replication.patch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.Channel;
import org.apache.ratis.thirdparty.io.grpc.ClientCall;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotFlowControlTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private long nowMs;
    private final SnapshotFlowControl control = new SnapshotFlowControl(() -> nowMs);
    private ClientCall.Listener<InstallSnapshotReplyProto> listener;
    private ClientCall<InstallSnapshotRequestProto, InstallSnapshotReplyProto> call;
    private final List<InstallSnapshotRequestProto> sentChunks = new ArrayList<>();
    private final AtomicInteger deliveredReplyCount = new AtomicInteger();

    @Test
    void slowTransferIsActiveUntilItEnds() {
        assertThat(control.isTransferActive()).isFalse();
        startTransfer();
        sendChunk(1, false);
        for (int count = 0; count < 5; count++) {
            sendChunk(1, false);
            nowMs += 59_000;
            assertThat(control.isTransferActive()).isTrue();
            listener.onMessage(InstallSnapshotReplyProto.getDefaultInstance());
        }
        listener.onClose(Status.OK, new Metadata());
        assertThat(control.isTransferActive()).isFalse();
    }

    @Test
    void repeatedTransfersWithoutAReplyTimeOut() {
        startTransfer();
        nowMs += 30_000;
        listener.onClose(Status.CANCELLED, new Metadata());
        startTransfer();
        assertThat(control.isTransferActive()).isTrue();
        nowMs += 30_000;
        assertThat(control.isTransferActive()).isFalse();
    }

    @Test
    void onlyTheFirstAndLastChunkAndAChangeHaveTheConfiguration() {
        startTransfer();
        List.of(5, 5, 5, 9, 9).forEach(configurationIndex -> sendChunk(configurationIndex, false));
        sendChunk(9, true);

        assertThat(sentChunks)
                .extracting(InstallSnapshotRequestProto::hasLastRaftConfigurationLogEntryProto)
                .containsExactly(true, false, false, true, false, true);
    }

    @ParameterizedTest
    @ValueSource(strings = {"sendMessage", "halfClose", "cancel"})
    void replyIsDeliveredOnlyAfterTheNextOperationOfTheSender(String operation) throws InterruptedException {
        startTransfer();
        sendChunk(1, false);
        var replyThread = new Thread(() -> listener.onMessage(InstallSnapshotReplyProto.getDefaultInstance()));
        replyThread.setDaemon(true);
        replyThread.start();
        await().atMost(TIMEOUT)
                .until(replyThread::getState, List.of(Thread.State.WAITING, Thread.State.TERMINATED)::contains);
        assertThat(deliveredReplyCount).hasValue(0);

        switch (operation) {
            case "sendMessage" -> sendChunk(1, false);
            case "halfClose" -> call.halfClose();
            default -> call.cancel("timeout", null);
        }

        replyThread.join(TIMEOUT.toMillis());
        assertThat(deliveredReplyCount).hasValue(1);
    }

    private void sendChunk(long configurationIndex, boolean isLast) {
        call.sendMessage(InstallSnapshotRequestProto.newBuilder()
                .setSnapshotChunk(InstallSnapshotRequestProto.SnapshotChunkProto.newBuilder()
                        .setDone(isLast))
                .setLastRaftConfigurationLogEntryProto(
                        LogEntryProto.newBuilder().setIndex(configurationIndex))
                .build());
    }

    private void startTransfer() {
        call = control.interceptCall(
                RaftServerProtocolServiceGrpc.getInstallSnapshotMethod(), CallOptions.DEFAULT, new RecordingChannel());
        call.start(
                new ClientCall.Listener<>() {
                    @Override
                    public void onMessage(InstallSnapshotReplyProto reply) {
                        deliveredReplyCount.incrementAndGet();
                    }
                },
                new Metadata());
    }

    private final class RecordingChannel extends Channel {
        @Override
        public <Q, R> ClientCall<Q, R> newCall(MethodDescriptor<Q, R> method, CallOptions options) {
            return new ClientCall<>() {
                @Override
                @SuppressWarnings("unchecked") // The only method is installSnapshot.
                public void start(Listener<R> replyListener, Metadata headers) {
                    listener = (Listener<InstallSnapshotReplyProto>) replyListener;
                }

                @Override
                public void request(int messageCount) {}

                @Override
                public void cancel(String message, Throwable cause) {}

                @Override
                public void halfClose() {}

                @Override
                public void sendMessage(Q message) {
                    sentChunks.add((InstallSnapshotRequestProto) message);
                }
            };
        }

        @Override
        public String authority() {
            return "test";
        }
    }
}
