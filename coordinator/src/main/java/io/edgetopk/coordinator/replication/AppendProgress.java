package io.edgetopk.coordinator.replication;

import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerStreamTracer;

/**
 * Measures how much of an append, or of a snapshot's chunk, has arrived. An append has up to 8 MiB, and nothing is applied
 * before its end. Thread-safe.
 */
final class AppendProgress extends ServerStreamTracer.Factory {
    /** Heartbeats use the same method, and a tracer sees only sizes. */
    private static final int MAX_HEARTBEAT_BYTES = 4 << 10;

    private static final Set<String> MEASURED_METHODS = Set.of(
            RaftServerProtocolServiceGrpc.getAppendEntriesMethod().getFullMethodName(),
            RaftServerProtocolServiceGrpc.getInstallSnapshotMethod().getFullMethodName());

    private final AtomicLong maxBytes = new AtomicLong();
    private final AtomicLong receivedBytes = new AtomicLong();

    /** Returns a count that grows while an append or chunk above {@link #MAX_HEARTBEAT_BYTES} arrives. */
    long getReceivedBytes() {
        return receivedBytes.get();
    }

    /** Returns the most bytes that one append or chunk has reached since the previous call. */
    long takeMaxBytes() {
        return maxBytes.getAndSet(0);
    }

    @Override
    public ServerStreamTracer newServerStreamTracer(String methodName, Metadata headers) {
        boolean isMeasured = MEASURED_METHODS.contains(methodName);
        return new ServerStreamTracer() {
            private final AtomicLong messageBytes = new AtomicLong();

            @Override
            public void inboundMessage(int sequence) {
                messageBytes.set(0);
            }

            @Override
            public void inboundWireSize(long byteCount) {
                if (isMeasured) {
                    long appendBytes = messageBytes.addAndGet(byteCount);
                    maxBytes.accumulateAndGet(appendBytes, Math::max);
                    if (appendBytes > MAX_HEARTBEAT_BYTES) {
                        receivedBytes.addAndGet(byteCount);
                    }
                }
            }
        };
    }
}
