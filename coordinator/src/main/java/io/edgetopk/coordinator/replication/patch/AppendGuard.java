package io.edgetopk.coordinator.replication.patch;

import io.edgetopk.coordinator.replication.MonotonicClock;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;

/**
 * Restores four rules of Raft that a Ratis 3.3.1 follower can break. journal/ratis-guards.md has the analysis.
 *
 * <ul>
 *   <li>An append's term check and its change of the log are atomic (RATIS-2644). Ratis releases its lock between them,
 *       so a vote can overlook an entry that is then acknowledged. Here, Raft requests run one at a time, and {@code
 *       RatisConfiguration} keeps the append on the request's thread.
 *   <li>An acknowledged entry is synced (RATIS-2906). Ratis acknowledges early after a truncation.
 *   <li>A snapshot's installation drops no queued write (RATIS-2902), whose request would stay open and block elections.
 *   <li>Every installed snapshot is loaded. Ratis overlooks one that it installs while it loads the previous one, and then
 *       waits for entries that it has purged.
 * </ul>
 */
public final class AppendGuard implements ServerInterceptor {
    /** Ratis has no notification of a flush or a load. A wait is rare, and lasts one of them. */
    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private final Lock requestLock = new ReentrantLock(true);
    private final SnapshotLoadMonitor snapshotLoads = new SnapshotLoadMonitor();
    private final Supplier<RaftServer.Division> division;
    private final long flushTimeoutMs;

    public AppendGuard(Supplier<RaftServer.Division> division, long flushTimeoutMs) {
        this.division = division;
        this.flushTimeoutMs = flushTimeoutMs;
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        if (!RaftServerProtocolServiceGrpc.SERVICE_NAME.equals(
                call.getMethodDescriptor().getServiceName())) {
            return next.startCall(call, headers);
        }
        var leaderTerm = new AtomicLong(); // A stream of appends belongs to one term.
        ServerCall<Q, R> guardedCall = new SimpleForwardingServerCall<>(call) {
            @Override
            @SuppressWarnings("unchecked") // R is AppendEntriesReplyProto.
            public void sendMessage(R reply) {
                super.sendMessage(
                        reply instanceof AppendEntriesReplyProto append
                                ? (R) confirmReply(append, leaderTerm.get())
                                : reply);
            }
        };
        return new SimpleForwardingServerCallListener<>(next.startCall(guardedCall, headers)) {
            @Override
            public void onMessage(Q request) {
                runExclusively(() -> {
                    if (request instanceof AppendEntriesRequestProto append) {
                        leaderTerm.set(append.getLeaderTerm());
                    } else if (request instanceof InstallSnapshotRequestProto snapshot) {
                        awaitFlush(division.get().getRaftLog().getNextIndex() - 1, snapshot.getLeaderTerm());
                        while (snapshot.getSnapshotChunk().getDone() && snapshotLoads.isLoadPending(division.get())) {
                            LockSupport.parkNanos(POLL_NANOS);
                        }
                    }
                    super.onMessage(request);
                });
            }

            /** gRPC runs a unary method, such as a vote, here. */
            @Override
            public void onHalfClose() {
                runExclusively(super::onHalfClose);
            }
        };
    }

    /** Returns {@code reply}, or a refusal if it acknowledges entries that are unsynced or from a past term. */
    private AppendEntriesReplyProto confirmReply(AppendEntriesReplyProto reply, long leaderTerm) {
        if (reply.getResult() != AppendResult.SUCCESS) {
            return reply;
        }
        boolean isSynced = awaitFlush(reply.getMatchIndex(), leaderTerm);
        long term = division.get().getInfo().getCurrentTerm();
        return isSynced && term == leaderTerm
                ? reply
                : reply.toBuilder()
                        .setResult(AppendResult.NOT_LEADER)
                        .setTerm(term)
                        .setMatchIndex(RaftLog.INVALID_LOG_INDEX)
                        .build();
    }

    /** Returns whether the log is synced up to {@code logIndex}, or false at the timeout or after {@code term}. */
    private boolean awaitFlush(long logIndex, long term) {
        long deadlineMs = MonotonicClock.getNowMs() + flushTimeoutMs;
        while (division.get().getRaftLog().getFlushIndex() < logIndex) {
            if (MonotonicClock.getNowMs() >= deadlineMs
                    || division.get().getInfo().getCurrentTerm() > term) {
                return false;
            }
            LockSupport.parkNanos(POLL_NANOS);
        }
        return true;
    }

    private void runExclusively(Runnable task) {
        requestLock.lock();
        try {
            task.run();
        } finally {
            requestLock.unlock();
        }
    }
}
