package io.edgetopk.coordinator.replication;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * An upper bound on all that a replica can have promised before it restarted, learned from its peers because its own
 * disk may be empty or old. A replica that obeys the bound breaks none of those promises. docs/internals/replication.md has the
 * argument.
 *
 * @param term the replica voted in no later term
 * @param lastEntry a log that ends here or later holds each committed entry that the replica acknowledged
 */
public record Fence(long term, LogPosition lastEntry) {

    /**
     * Returns the fence that the reports prove, or empty if too few peers have answered.
     *
     * @param mayOmitPeers whether every election that began before the restart has ended
     */
    static Optional<Fence> derive(ReplicaReport self, Collection<ReplicaReport> peers, boolean mayOmitPeers) {
        Fence fence = cover(self, peers);
        List<Map<String, String>> memberships = findNewest(self, peers).memberships();
        // A group of two can grow to three in a term that one member only voted in, and then commit without that
        // member.
        boolean mayHaveUnknownMember =
                memberships.size() == 1 && memberships.get(0).size() == 2 && fence.lastEntry.term() < fence.term;
        boolean isProved = !mayHaveUnknownMember
                && memberships.stream()
                        .allMatch(membership -> includesAllMembers(membership.keySet(), self, peers)
                                || (mayOmitPeers && intersectsEveryQuorum(membership.keySet(), peers, fence.term())));
        return isProved ? Optional.of(fence) : Optional.empty();
    }

    /** Returns the lowest fence that covers the reports, however few they are. */
    static Fence cover(ReplicaReport self, Collection<ReplicaReport> peers) {
        long term = peers.stream().mapToLong(ReplicaReport::term).reduce(self.term(), Math::max);
        return new Fence(term, findNewest(self, peers).lastEntry());
    }

    /** Returns the report with the most up-to-date log, which also has the newest membership. */
    static ReplicaReport findNewest(ReplicaReport self, Collection<ReplicaReport> peers) {
        return Stream.concat(Stream.of(self), peers.stream())
                .max(Comparator.comparing(ReplicaReport::lastEntry))
                .orElseThrow();
    }

    boolean allowsLeader(long leaderTerm) {
        return leaderTerm >= term;
    }

    /** A pre-vote binds nobody and carries the candidate's old term, so only its log is checked. */
    boolean allowsCandidate(boolean isPreVote, long candidateTerm, LogPosition candidateLastEntry) {
        return (isPreVote || candidateTerm > term) && candidateLastEntry.compareTo(lastEntry) >= 0;
    }

    private static boolean includesAllMembers(
            Set<String> members, ReplicaReport self, Collection<ReplicaReport> peers) {
        return Stream.concat(Stream.of(self), peers.stream())
                .map(ReplicaReport::id)
                .toList()
                .containsAll(members);
    }

    /** Peers that are recovering themselves do not count, because their disks may be old too. */
    private static boolean intersectsEveryQuorum(Set<String> members, Collection<ReplicaReport> peers, long term) {
        List<ReplicaReport> recovered = peers.stream()
                .filter(peer -> peer.isRecovered() && members.contains(peer.id()))
                .toList();
        int quorumSize = members.size() / 2 + 1;
        return recovered.size() > members.size() - quorumSize
                && recovered.stream().anyMatch(peer -> peer.isLeader() && peer.term() == term);
    }
}
