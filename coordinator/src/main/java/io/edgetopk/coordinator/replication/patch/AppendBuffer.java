package io.edgetopk.coordinator.replication.patch;

import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.Channel;
import org.apache.ratis.thirdparty.io.grpc.ClientCall;
import org.apache.ratis.thirdparty.io.grpc.ClientInterceptor;
import org.apache.ratis.thirdparty.io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;

/**
 * Lets appends queue behind a large one that is still being sent. Ratis waits until the stream is ready, on the thread
 * that also sends that follower's heartbeats.
 */
final class AppendBuffer implements ClientInterceptor {
    /** More than the one batch that a leader has in flight. It bounds the memory for a follower that reads nothing. */
    static final int MAX_QUEUED_BYTES = 4 << 20;

    @Override
    public <Q, R> ClientCall<Q, R> interceptCall(MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
        ClientCall<Q, R> call = next.newCall(method, options);
        if (!method.equals(RaftServerProtocolServiceGrpc.getAppendEntriesMethod())) {
            return call;
        }
        return new SimpleForwardingClientCall<>(call) {
            /** The bytes since the stream was last ready. Only the appender's thread uses it. */
            private long queuedBytes;

            @Override
            public boolean isReady() {
                if (super.isReady()) {
                    queuedBytes = 0;
                }
                return queuedBytes < MAX_QUEUED_BYTES;
            }

            @Override
            public void sendMessage(Q request) {
                queuedBytes += ((MessageLite) request).getSerializedSize();
                super.sendMessage(request);
            }
        };
    }
}
