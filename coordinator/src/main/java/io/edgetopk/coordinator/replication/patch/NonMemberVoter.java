package io.edgetopk.coordinator.replication.patch;

import io.edgetopk.coordinator.replication.LogPosition;
import java.lang.reflect.Method;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.util.LifeCycle;

/**
 * Votes for a candidate whose addition this replica's log lacks. Raft requires that, and Ratis refuses it, although such a
 * candidate can have the only log that may win. Ratis answers every request that gets no vote here.
 */
public final class NonMemberVoter implements ServerInterceptor {
    private final Supplier<RaftServer.Division> division;
    private final Supplier<LogPosition> lastEntry;
    private final long minElectionTimeoutMs;
    private final Method changeToFollower;
    private final Method getState;
    private final Method grantVote;
    private final Method persistMetadata;

    /** Resolves the private methods, so that another version of Ratis fails the start and not a later election. */
    public NonMemberVoter(
            Supplier<RaftServer.Division> division, Supplier<LogPosition> lastEntry, long minElectionTimeoutMs) {
        this.division = division;
        this.lastEntry = lastEntry;
        this.minElectionTimeoutMs = minElectionTimeoutMs;
        try {
            Class<?> server = Class.forName("org.apache.ratis.server.impl.RaftServerImpl");
            changeToFollower = server.getDeclaredMethod(
                    "changeToFollowerAndPersistMetadata", long.class, boolean.class, Object.class);
            getState = server.getDeclaredMethod("getState");
            grantVote = getState.getReturnType().getDeclaredMethod("grantVote", RaftPeerId.class);
            persistMetadata = getState.getReturnType().getDeclaredMethod("persistMetadata");
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this version of Ratis records its votes in another way", e);
        }
        Method.setAccessible(new Method[] {changeToFollower, getState, grantVote, persistMetadata}, true);
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        return new SimpleForwardingServerCallListener<>(next.startCall(call, headers)) {
            private boolean isAnswered;

            @Override
            @SuppressWarnings("unchecked") // R is RequestVoteReplyProto.
            public void onMessage(Q request) {
                Optional<RequestVoteReplyProto> reply =
                        request instanceof RequestVoteRequestProto vote ? tryGrantVote(vote) : Optional.empty();
                if (reply.isEmpty()) {
                    super.onMessage(request);
                    return;
                }
                isAnswered = true;
                call.sendHeaders(new Metadata());
                call.sendMessage((R) reply.get());
                call.close(Status.OK, new Metadata());
            }

            @Override
            public void onHalfClose() {
                if (!isAnswered) {
                    super.onHalfClose();
                }
            }
        };
    }

    /** A vote only in a later term than this replica's is its first in that term. */
    private Optional<RequestVoteReplyProto> tryGrantVote(RequestVoteRequestProto vote) {
        RaftServer.Division server = division.get();
        RaftRpcRequestProto header = vote.getServerRequest();
        RaftPeerId candidateId = RaftPeerId.valueOf(header.getRequestorId());
        synchronized (server) {
            DivisionInfo info = server.getInfo();
            if (info.getLifeCycleState() != LifeCycle.State.RUNNING
                    || server.getRaftConf().getPeer(candidateId) != null) {
                return Optional.empty();
            }
            LogPosition own = lastEntry.get();
            LogPosition candidate = LogPosition.of(TermIndex.valueOf(vote.getCandidateLastEntry()));
            if (candidate.compareTo(own) <= 0
                    || (vote.getPreVote() ? hasLeader(info) : vote.getCandidateTerm() <= info.getCurrentTerm())) {
                return Optional.empty();
            }
            if (!vote.getPreVote()) {
                saveVote(server, candidateId, vote.getCandidateTerm());
            }
            return Optional.of(RequestVoteReplyProto.newBuilder()
                    .setServerReply(RaftRpcReplyProto.newBuilder()
                            .setRequestorId(header.getRequestorId())
                            .setReplyId(server.getId().toByteString())
                            .setRaftGroupId(header.getRaftGroupId())
                            .setCallId(header.getCallId())
                            .setSuccess(true))
                    .setTerm(info.getCurrentTerm())
                    .setLastEntry(TermIndex.valueOf(own.term(), own.index()).toProto())
                    .build());
        }
    }

    private boolean hasLeader(DivisionInfo info) {
        long silenceMs =
                info.getRoleInfoProto().getFollowerInfo().getLeaderInfo().getLastRpcElapsedTimeMs();
        return info.isLeader() || (info.getLeaderId() != null && silenceMs < minElectionTimeoutMs);
    }

    private void saveVote(RaftServer.Division server, RaftPeerId candidateId, long term) {
        try {
            changeToFollower.invoke(server, term, false, "candidate:" + candidateId);
            Object state = getState.invoke(server);
            grantVote.invoke(state, candidateId);
            persistMetadata.invoke(state);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("cannot save the vote for " + candidateId + " in term=" + term, e);
        }
    }
}
