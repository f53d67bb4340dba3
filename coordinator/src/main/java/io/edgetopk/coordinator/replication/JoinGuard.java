package io.edgetopk.coordinator.replication;

import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a new replica from standing for election until it is a member. While it catches up, its log holds the old
 * membership, and Ratis closes a candidate that is no member: one late heartbeat would end the process.
 */
final class JoinGuard {
    private final RaftNode node;

    /** While elections are paused, the end of a log whose membership lacks this replica. */
    private @Nullable LogPosition excludedAt;

    JoinGuard(RaftNode node) {
        this.node = node;
    }

    /** Call it before the restart gate opens, which is when the old membership can arrive. */
    synchronized void pauseIfJoining(ReplicaReport self, Collection<ReplicaReport> peers) {
        ReplicaReport newest = Fence.findNewest(self, peers);
        if (excludedAt == null
                && !self.isRecovered()
                && !newest.collectMembers().containsKey(self.id())) {
            node.setElectionsPaused(true);
            excludedAt = newest.lastEntry();
        }
    }

    /** An empty log has the configured peers as its membership, so the log must have passed the exclusion too. */
    synchronized void resumeIfJoined(String selfId) {
        if (excludedAt != null
                && node.getLastEntry().compareTo(excludedAt) > 0
                && node.getMemberships().get(0).containsKey(selfId)) {
            node.setElectionsPaused(false);
            excludedAt = null;
        }
    }
}
