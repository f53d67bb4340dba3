package io.edgetopk.coordinator.replication;

import java.util.Collection;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a replica from starting an election while its log's membership lacks it, because Ratis closes such a
 * candidate. The group can need its vote: it may be joining, or its removal may never commit.
 *
 * <p>It also holds no election without a {@link Fence} or with a log behind it. Voters would refuse it, but a log whose
 * membership is this replica alone needs no voter.
 */
final class CandidacyGuard {
    private final RaftNode node;
    private final RestartGate gate;
    private final String selfId;

    /** While the replica joins, the end of a peer's log whose membership lacks it. */
    private @Nullable LogPosition excludedAt;

    /** Whether a peer that was a member before this replica's addition has a log at least as up-to-date. */
    private boolean hasBetterCandidate;

    CandidacyGuard(RaftNode node, RestartGate gate, String selfId) {
        this.node = node;
        this.gate = gate;
        this.selfId = selfId;
    }

    /** Call it before the restart gate opens, which is when the old membership can arrive. */
    synchronized void handleReports(ReplicaReport self, Collection<ReplicaReport> peers) {
        Map<String, String> previous = self.membership().previous();
        hasBetterCandidate = peers.stream()
                .anyMatch(peer ->
                        previous.containsKey(peer.id()) && peer.lastEntry().compareTo(self.lastEntry()) >= 0);
        ReplicaReport newest = Fence.findNewest(self, peers);
        if (excludedAt == null
                && !self.isRecovered()
                && !newest.collectMembers().containsKey(selfId)) {
            excludedAt = newest.lastEntry();
            node.setElectionsPaused(true);
        }
    }

    /** An empty log has the configured peers as its membership, so the log must have passed the exclusion too. */
    synchronized void updateElections(boolean canWrite) {
        Membership membership = node.getMembership();
        boolean isMember = membership.current().containsKey(selfId);
        if (excludedAt != null && isMember && node.getLastEntry().compareTo(excludedAt) > 0) {
            excludedAt = null;
        }
        // Members that lack the addition refuse this replica, while each pre-vote resets the timers of the others.
        boolean isBeingAdded = !membership.previous().containsKey(selfId);
        Fence fence = gate.getFence();
        boolean isWithinFence = fence != null && node.getLastEntry().compareTo(fence.lastEntry()) >= 0;
        node.setElectionsPaused(
                !canWrite || !isWithinFence || !isMember || excludedAt != null || (isBeingAdded && hasBetterCandidate));
    }
}
