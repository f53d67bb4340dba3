package io.edgetopk.coordinator.replication.patch;

import io.edgetopk.coordinator.replication.MonotonicClock;
import java.io.IOException;
import java.lang.reflect.Field;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.Channel;
import org.apache.ratis.thirdparty.io.grpc.ClientCall;
import org.apache.ratis.thirdparty.io.grpc.ClientInterceptor;
import org.apache.ratis.thirdparty.io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import org.apache.ratis.thirdparty.io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.stub.AbstractStub;
import org.apache.ratis.util.PeerProxyMap;
import org.apache.ratis.util.function.CheckedFunction;
import org.jspecify.annotations.Nullable;

/**
 * Limits a snapshot's unanswered chunks, and ends the transfer as soon as its call fails. At its own limit, Ratis waits
 * 24 s for a reply even on a failed call, and sends that follower nothing meanwhile.
 */
public final class SnapshotFlowControl implements ClientInterceptor {
    /** Below Ratis's limit, so that Ratis never waits. */
    private static final int MAX_PENDING_CHUNKS =
            GrpcConfigKeys.Server.INSTALL_SNAPSHOT_REQUEST_ELEMENT_LIMIT_DEFAULT - 1;

    /** Ratis has no timeout for the replies to a snapshot's last chunks. A follower without progress exits after as long. */
    private static final long REPLY_TIMEOUT_MS = 60_000;

    private static final long NO_TRANSFER = Long.MIN_VALUE;

    /** When the wait for a chunk's reply ends. A transfer that Ratis cancels and repeats does not extend it. */
    private final AtomicLong replyDeadlineMs = new AtomicLong(NO_TRANSFER);

    private final LongSupplier clock;

    SnapshotFlowControl(LongSupplier clock) {
        this.clock = clock;
    }

    /**
     * Applies this, {@link AppendBuffer} and {@code sendInterceptor} to each client that {@code peerClients} creates after this call. Only
     * the last one sees the heartbeats. Ratis has no hook for client interceptors.
     *
     * @return the interceptor of each peer's latest client, by peer id
     */
    @SuppressWarnings("unchecked") // The declared type of createProxy.
    public static Map<String, SnapshotFlowControl> installInterceptors(
            PeerProxyMap<?> peerClients, ClientInterceptor sendInterceptor) {
        var interceptors = new ConcurrentHashMap<String, SnapshotFlowControl>();
        try {
            Field factoryField = PeerProxyMap.class.getDeclaredField("createProxy");
            Class<?> clientType = Class.forName("org.apache.ratis.grpc.server.GrpcServerProtocolClient");
            Field stubField = clientType.getDeclaredField("asyncStub");
            Field heartbeatStubField = clientType.getDeclaredField("hbAsyncStub");
            Field.setAccessible(new Field[] {factoryField, stubField, heartbeatStubField}, true);
            var factory = (CheckedFunction<RaftPeer, Object, IOException>) factoryField.get(peerClients);
            CheckedFunction<RaftPeer, Object, IOException> interceptingFactory = peer -> {
                var interceptor = new SnapshotFlowControl(MonotonicClock::getNowMs);
                interceptors.put(peer.getId().toString(), interceptor);
                Object peerClient = factory.apply(peer);
                interceptStub(peerClient, stubField, interceptor, new AppendBuffer(), sendInterceptor);
                interceptStub(peerClient, heartbeatStubField, sendInterceptor);
                return peerClient;
            };
            factoryField.set(peerClients, interceptingFactory);
            return interceptors;
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this version of Ratis creates its gRPC clients in another way", e);
        }
    }

    @Override
    public <Q, R> ClientCall<Q, R> interceptCall(MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
        ClientCall<Q, R> call = next.newCall(method, options);
        return method.equals(RaftServerProtocolServiceGrpc.getInstallSnapshotMethod()) ? new Transfer<>(call) : call;
    }

    /** Returns whether a transfer is in progress, and began or had a reply within {@link #REPLY_TIMEOUT_MS}. */
    public boolean isTransferActive() {
        return clock.getAsLong() < replyDeadlineMs.get();
    }

    private static void interceptStub(Object peerClient, Field stubField, ClientInterceptor... interceptors)
            throws IOException {
        try {
            var stub = (AbstractStub<?>) stubField.get(peerClient);
            stubField.set(peerClient, stub.withInterceptors(interceptors));
        } catch (IllegalAccessException e) {
            throw new IOException("cannot replace " + stubField, e);
        }
    }

    /** Ratis cancels a call whose chunk gets no reply in time, which also ends the wait for a permit. */
    private final class Transfer<Q, R> extends SimpleForwardingClientCall<Q, R> {
        private final Semaphore permits = new Semaphore(MAX_PENDING_CHUNKS);

        /**
         * Ratis records a chunk as pending only after it has sent it, and fails the transfer on an earlier reply. Its next
         * operation on the call shows that it has recorded the chunk, and adds the permit for that reply.
         */
        private final Semaphore replyPermits = new Semaphore(-1);

        private @Nullable LogEntryProto sentConfiguration;
        private volatile boolean isClosed;

        Transfer(ClientCall<Q, R> call) {
            super(call);
        }

        @Override
        public void start(Listener<R> listener, Metadata headers) {
            replyDeadlineMs.compareAndSet(NO_TRANSFER, clock.getAsLong() + REPLY_TIMEOUT_MS);
            super.start(
                    new SimpleForwardingClientCallListener<>(listener) {
                        @Override
                        public void onMessage(R reply) {
                            replyDeadlineMs.set(clock.getAsLong() + REPLY_TIMEOUT_MS);
                            replyPermits.acquireUninterruptibly();
                            permits.release();
                            super.onMessage(reply);
                        }

                        @Override
                        public void onClose(Status status, Metadata trailers) {
                            if (status.getCode() != Status.Code.CANCELLED) {
                                replyDeadlineMs.set(NO_TRANSFER);
                            }
                            try {
                                super.onClose(status, trailers);
                            } finally {
                                isClosed = true;
                                permits.release();
                            }
                        }
                    },
                    headers);
        }

        @Override
        public void sendMessage(Q chunk) {
            replyPermits.release();
            try {
                permits.acquire();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new IllegalStateException("the snapshot transfer was interrupted", e);
            }
            if (isClosed) {
                throw new IllegalStateException("the call of the snapshot transfer is closed");
            }
            super.sendMessage(removeRepeatedConfiguration(chunk));
        }

        @Override
        public void halfClose() {
            replyPermits.release();
            super.halfClose();
        }

        @Override
        public void cancel(@Nullable String message, @Nullable Throwable cause) {
            replyPermits.release();
            super.cancel(message, cause);
        }

        /** A follower writes and syncs the configuration of each chunk that has one, even if it is unchanged. */
        @SuppressWarnings("unchecked") // Q is InstallSnapshotRequestProto.
        private Q removeRepeatedConfiguration(Q chunk) {
            if (!(chunk instanceof InstallSnapshotRequestProto request)) {
                return chunk;
            }
            boolean isRepeated = request.getLastRaftConfigurationLogEntryProto().equals(sentConfiguration);
            sentConfiguration = request.getLastRaftConfigurationLogEntryProto();
            return isRepeated && !request.getSnapshotChunk().getDone()
                    ? (Q) request.toBuilder()
                            .clearLastRaftConfigurationLogEntryProto()
                            .build()
                    : chunk;
        }
    }
}
