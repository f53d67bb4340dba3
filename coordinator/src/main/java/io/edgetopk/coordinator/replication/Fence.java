package io.edgetopk.coordinator.replication;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * An upper bound on the votes and acknowledgements that a replica sent before it restarted, learned from its peers or
 * its {@link FenceRecord} because its own disk may be empty or old. A replica within the bound contradicts none of them.
 * docs/internals/replication.md has the argument.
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
        Fence fence = coverReports(self, peers);
        Membership membership = findNewest(self, peers).membership();
        // A group of two can grow to three in a term that one member only voted in, and then commit without that
        // member.
        boolean mayHaveUnknownMember =
                !membership.isChanging() && membership.current().size() == 2 && fence.lastEntry.term() < fence.term;
        boolean isProved = !mayHaveUnknownMember
                && membership.getConfigurations().stream()
                        .allMatch(members -> includesAllMembers(members.keySet(), self, peers)
                                || (mayOmitPeers && intersectsEveryQuorum(members.keySet(), peers, fence.term())));
        return isProved ? Optional.of(fence) : Optional.empty();
    }

    /** Returns true if every majority has one of the recovered {@code peers}, which have lost no entry since they caught up. */
    static boolean isWitnessedByRecoveredPeers(ReplicaReport self, Collection<ReplicaReport> peers) {
        return findNewest(self, peers).membership().getConfigurations().stream()
                .allMatch(members -> meetsEveryQuorum(listRecoveredMembers(members.keySet(), peers), members.keySet()));
    }

    /** Returns true if the replicas that have reported could elect a leader. */
    static boolean includesMajority(ReplicaReport self, Collection<ReplicaReport> peers) {
        Set<String> members = findNewest(self, peers).membership().current().keySet();
        return 2
                        * Stream.concat(Stream.of(self), peers.stream())
                                .filter(report -> members.contains(report.id()))
                                .count()
                > members.size();
    }

    /** Returns the lowest fence that covers the reports, however few they are. */
    static Fence coverReports(ReplicaReport self, Collection<ReplicaReport> peers) {
        long term = peers.stream().mapToLong(ReplicaReport::term).reduce(self.term(), Math::max);
        return new Fence(term, findNewest(self, peers).lastEntry());
    }

    /** Returns the report with the most up-to-date log, which also has the newest membership. */
    static ReplicaReport findNewest(ReplicaReport self, Collection<ReplicaReport> peers) {
        return Stream.concat(Stream.of(self), peers.stream())
                .max(Comparator.comparing(ReplicaReport::lastEntry))
                .orElseThrow();
    }

    /** Returns the lowest fence that covers this one and {@code other}. */
    Fence merge(Fence other) {
        return new Fence(
                Math.max(term, other.term), lastEntry.compareTo(other.lastEntry) >= 0 ? lastEntry : other.lastEntry);
    }

    boolean allowsLeader(long leaderTerm) {
        return leaderTerm >= term;
    }

    /** A pre-vote changes no state and carries the candidate's old term, so only its log is checked. */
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
        List<ReplicaReport> recovered = listRecoveredMembers(members, peers);
        return meetsEveryQuorum(recovered, members)
                && recovered.stream().anyMatch(peer -> peer.isLeader() && peer.term() == term);
    }

    private static List<ReplicaReport> listRecoveredMembers(Set<String> members, Collection<ReplicaReport> peers) {
        return peers.stream()
                .filter(peer -> peer.isRecovered() && members.contains(peer.id()))
                .toList();
    }

    private static boolean meetsEveryQuorum(List<ReplicaReport> reports, Set<String> members) {
        int quorumSize = members.size() / 2 + 1;
        return reports.size() > members.size() - quorumSize;
    }
}
