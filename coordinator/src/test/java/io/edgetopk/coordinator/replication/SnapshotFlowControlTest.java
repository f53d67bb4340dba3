package io.edgetopk.coordinator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.Channel;
import org.apache.ratis.thirdparty.io.grpc.ClientCall;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.junit.jupiter.api.Test;

class SnapshotFlowControlTest {
    private long nowMs;
    private final SnapshotFlowControl control = new SnapshotFlowControl(() -> nowMs);
    private ClientCall.Listener<InstallSnapshotReplyProto> listener;

    @Test
    void slowTransferIsActiveUntilItEnds() {
        assertThat(control.isTransferActive()).isFalse();
        startTransfer();
        for (int count = 0; count < 5; count++) {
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

    private void startTransfer() {
        control.interceptCall(
                        RaftServerProtocolServiceGrpc.getInstallSnapshotMethod(),
                        CallOptions.DEFAULT,
                        new RecordingChannel())
                .start(new ClientCall.Listener<>() {}, new Metadata());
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
                public void sendMessage(Q message) {}
            };
        }

        @Override
        public String authority() {
            return "test";
        }
    }
}
