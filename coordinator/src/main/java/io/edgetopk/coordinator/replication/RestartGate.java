package io.edgetopk.coordinator.replication;

import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * Refuses, before Ratis sees them, the Raft requests that this replica's {@link Fence} forbids, and all of them until
 * it has one.
 *
 * <p>A candidate votes for itself without a request, and Ratis has no hook that stops it. Each voter therefore asks
 * the candidate for its fence and enforces that one too.
 */
final class RestartGate {
    private final Function<String, Optional<Fence>> fetchCandidateFence;
    private final LongSupplier getTerm;
    private final Set<String> earlyLeaderIds = ConcurrentHashMap.newKeySet();
    private volatile @Nullable Fence fence;

    /** @param fetchCandidateFence blocks; returns empty if the candidate has no fence, is no member or is silent */
    RestartGate(Function<String, Optional<Fence>> fetchCandidateFence, LongSupplier getTerm) {
        this.getTerm = getTerm;
        this.fetchCandidateFence = fetchCandidateFence;
    }

    @Nullable
    Fence getFence() {
        return fence;
    }

    void setFence(Fence fence) {
        this.fence = fence;
    }

    /** Returns the leaders that sent a request before there was a fence, and so count this replica as a member. */
    Set<String> getEarlyLeaderIds() {
        return Set.copyOf(earlyLeaderIds);
    }

    /** Returns why Ratis must not see {@code request}, or empty. */
    Optional<String> findRefusal(Object request) {
        return allowsRequest(request) ? Optional.empty() : Optional.of("refused by the restart gate, fence=" + fence);
    }

    private boolean allowsRequest(Object request) {
        Fence current = fence;
        if (request instanceof AppendEntriesRequestProto append) {
            return allowsLeader(current, append.getServerRequest(), append.getLeaderTerm());
        }
        if (request instanceof InstallSnapshotRequestProto snapshot) {
            return allowsLeader(current, snapshot.getServerRequest(), snapshot.getLeaderTerm());
        }
        if (request instanceof RequestVoteRequestProto vote) {
            String candidateId = vote.getServerRequest().getRequestorId().toStringUtf8();
            return current != null
                    && allowsVote(current, vote)
                    && fetchCandidateFence
                            .apply(candidateId)
                            .filter(candidateFence -> allowsVote(candidateFence, vote))
                            .isPresent();
        }
        return current != null || !(request instanceof StartLeaderElectionRequestProto);
    }

    private boolean allowsLeader(@Nullable Fence current, RaftRpcRequestProto header, long leaderTerm) {
        if (current == null) {
            earlyLeaderIds.add(header.getRequestorId().toStringUtf8());
        }
        // Ratis refuses an earlier term than its own too, and its reply makes that leader step down.
        return current != null && (current.allowsLeader(leaderTerm) || leaderTerm < getTerm.getAsLong());
    }

    private static boolean allowsVote(Fence fence, RequestVoteRequestProto vote) {
        LogPosition lastEntry = LogPosition.of(TermIndex.valueOf(vote.getCandidateLastEntry()));
        return fence.allowsCandidate(vote.getPreVote(), vote.getCandidateTerm(), lastEntry);
    }
}
