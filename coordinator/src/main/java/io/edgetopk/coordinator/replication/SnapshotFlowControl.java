package io.edgetopk.coordinator.replication;

import java.io.IOException;
import java.lang.reflect.Field;
import java.util.concurrent.Semaphore;
import org.apache.ratis.grpc.GrpcConfigKeys;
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

/**
 * Limits a snapshot's unanswered chunks, and ends the transfer as soon as its call fails. At its own limit, Ratis waits
 * 24 s for a reply even on a failed call, and sends that follower nothing meanwhile.
 */
final class SnapshotFlowControl implements ClientInterceptor {
    /** Below Ratis's limit, so that Ratis never waits. */
    private static final int MAX_PENDING_CHUNKS =
            GrpcConfigKeys.Server.INSTALL_SNAPSHOT_REQUEST_ELEMENT_LIMIT_DEFAULT - 1;

    private SnapshotFlowControl() {}

    /** Applies to each client that {@code peerClients} creates after this call. Ratis has no hook for client interceptors. */
    @SuppressWarnings("unchecked") // The declared type of createProxy.
    static void installInterceptor(PeerProxyMap<?> peerClients) {
        try {
            Field factoryField = PeerProxyMap.class.getDeclaredField("createProxy");
            Field stubField = Class.forName("org.apache.ratis.grpc.server.GrpcServerProtocolClient")
                    .getDeclaredField("asyncStub");
            Field.setAccessible(new Field[] {factoryField, stubField}, true);
            var factory = (CheckedFunction<RaftPeer, Object, IOException>) factoryField.get(peerClients);
            CheckedFunction<RaftPeer, Object, IOException> interceptingFactory =
                    peer -> interceptStub(factory.apply(peer), stubField);
            factoryField.set(peerClients, interceptingFactory);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this version of Ratis creates its gRPC clients in another way", e);
        }
    }

    @Override
    public <Q, R> ClientCall<Q, R> interceptCall(MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
        ClientCall<Q, R> call = next.newCall(method, options);
        return method.equals(RaftServerProtocolServiceGrpc.getInstallSnapshotMethod()) ? new Transfer<>(call) : call;
    }

    private static Object interceptStub(Object peerClient, Field stubField) throws IOException {
        try {
            var stub = (AbstractStub<?>) stubField.get(peerClient);
            stubField.set(peerClient, stub.withInterceptors(new SnapshotFlowControl()));
            return peerClient;
        } catch (IllegalAccessException e) {
            throw new IOException("cannot replace " + stubField, e);
        }
    }

    /** Ratis cancels a call whose chunk gets no reply in time, which also ends the wait for a permit. */
    private static final class Transfer<Q, R> extends SimpleForwardingClientCall<Q, R> {
        private final Semaphore permits = new Semaphore(MAX_PENDING_CHUNKS);
        private volatile boolean isClosed;

        Transfer(ClientCall<Q, R> call) {
            super(call);
        }

        @Override
        public void start(Listener<R> listener, Metadata headers) {
            super.start(
                    new SimpleForwardingClientCallListener<>(listener) {
                        @Override
                        public void onMessage(R reply) {
                            permits.release();
                            super.onMessage(reply);
                        }

                        @Override
                        public void onClose(Status status, Metadata trailers) {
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
            try {
                permits.acquire();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new IllegalStateException("the snapshot transfer was interrupted", e);
            }
            if (isClosed) {
                throw new IllegalStateException("the call of the snapshot transfer is closed");
            }
            super.sendMessage(chunk);
        }
    }
}
