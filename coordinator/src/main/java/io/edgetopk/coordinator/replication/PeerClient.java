package io.edgetopk.coordinator.replication;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.netty.GrpcSslContexts;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.apache.ratis.thirdparty.io.grpc.stub.ClientCalls;
import org.apache.ratis.thirdparty.io.grpc.stub.StreamObserver;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.SslContext;

/** Calls {@link PeerMethods} on other replicas, over one connection for each address. */
final class PeerClient implements AutoCloseable {
    private final SslContext sslContext;
    private final Map<String, ManagedChannel> channels = new HashMap<>();
    private boolean isClosed;

    PeerClient(ReplicaSettings settings) throws SSLException {
        sslContext = GrpcSslContexts.forClient()
                .keyManager(settings.keyManager())
                .trustManager(settings.trustManager())
                .build();
    }

    /** The result fails with {@link UnavailableException}. It completes on an I/O thread, which must not block. */
    synchronized <Q, R> CompletableFuture<R> callPeer(
            String address, MethodDescriptor<Q, R> method, Q request, long timeoutMs) {
        if (isClosed) {
            return Futures.failAsUnavailable("the replica is closed");
        } else if (address.isEmpty()) {
            // A replica that is being added can hear from a leader before its log has that leader's address.
            return Futures.failAsUnavailable("the peer's address is not known yet");
        }
        ManagedChannel channel = getChannel(address);
        if (method.equals(PeerMethods.PROBE)) {
            // gRPC would wait up to two minutes between connection attempts; the probes set the pace instead.
            channel.resetConnectBackoff();
        }
        var result = new CompletableFuture<R>();
        CallOptions options = CallOptions.DEFAULT.withDeadlineAfter(timeoutMs, TimeUnit.MILLISECONDS);
        ClientCalls.asyncUnaryCall(channel.newCall(method, options), request, new StreamObserver<>() {
            @Override
            public void onNext(R response) {
                result.complete(response);
            }

            @Override
            public void onError(Throwable error) {
                Status status = Status.fromThrowable(error);
                String cause = status.getCause() == null ? "" : ": " + status.getCause();
                result.completeExceptionally(
                        new UnavailableException("replica at " + address + ": " + status.getDescription() + cause));
            }

            @Override
            public void onCompleted() {}
        });
        return result;
    }

    synchronized ManagedChannel getChannel(String address) {
        return channels.computeIfAbsent(address, this::openChannel);
    }

    /** Makes the next call use a new connection, because the current one may be dead without a reset. */
    synchronized void dropConnection(String address) {
        ManagedChannel channel = channels.get(address);
        if (channel != null) {
            channel.enterIdle();
        }
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        channels.values().forEach(ManagedChannel::shutdownNow);
    }

    private ManagedChannel openChannel(String address) {
        return NettyChannelBuilder.forTarget(address)
                .proxyDetector(target -> null)
                .sslContext(sslContext)
                .maxInboundMessageSize(Integer.MAX_VALUE) // Peers are authenticated, and a history file grows with k.
                .disableRetry()
                .directExecutor()
                .build();
    }
}
