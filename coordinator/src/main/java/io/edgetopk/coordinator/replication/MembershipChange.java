package io.edgetopk.coordinator.replication;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Takes the group, on its leader, to a requested membership by adding or removing one replica at a time.
 *
 * <p>Ratis offers joint consensus for larger steps, but a leader that is elected during one drops the old membership
 * before the joint entry is committed. A majority of the old and one of the new membership can then both commit.
 * Memberships that differ by one replica have no disjoint majorities.
 */
final class MembershipChange {
    /** How long an added replica may take to answer a probe, since its process may still be starting. */
    private static final long START_TIMEOUT_MS = 15_000;

    /** How long the successor of a leader that leaves may take to be elected and to accept the request. */
    private static final long SUCCESSOR_TIMEOUT_MS = 15_000;

    /** How long a replica that is said to run already may take to answer a probe. */
    private static final long ALIAS_TIMEOUT_MS = 3_000;

    /** Ends before the request's own timeout, so that the reply has the {@link RemovalCheck}'s reason. */
    private static final long REMOVAL_TIMEOUT_MS = RaftNode.STAGING_TIMEOUT_MS;

    private final long removalDeadlineMs = MonotonicClock.getNowMs() + REMOVAL_TIMEOUT_MS;
    private final RaftNode node;
    private final PeerMonitor monitor;
    private final Supplier<ReplicaReport> createReport;
    private final RemovalCheck removalCheck;
    private final ReplicaReport leader;
    private final Map<String, String> current;
    private final Map<String, String> requested;

    MembershipChange(
            RaftNode node,
            PeerMonitor monitor,
            Supplier<ReplicaReport> createReport,
            RemovalCheck removalCheck,
            Map<String, String> requested) {
        this.node = node;
        this.monitor = monitor;
        this.createReport = createReport;
        this.removalCheck = removalCheck;
        this.leader = createReport.get();
        this.current = leader.membership().current();
        this.requested = requested;
    }

    /**
     * A refusal changes nothing. A failure can leave any step in place, and the same request then continues from it.
     *
     * @param sendToLeader requests a membership from whichever replica leads
     */
    CompletableFuture<CommitResult> run(Function<Map<String, String>, CompletableFuture<CommitResult>> sendToLeader) {
        CompletableFuture<Optional<String>> refusal = CompletableFuture.completedFuture(Optional.empty());
        for (Map.Entry<String, String> replica : requested.entrySet()) {
            refusal = refusal.thenCombine(
                    checkAddress(replica.getKey(), replica.getValue()), (first, second) -> first.or(() -> second));
            if (!current.containsKey(replica.getKey())) {
                refusal = refusal.thenCombine(
                        checkAddedReplica(replica.getKey(), replica.getValue()),
                        (first, second) -> first.or(() -> second));
            }
        }
        return refusal.thenCompose(reason -> reason.isPresent()
                ? CompletableFuture.completedFuture(CommitResult.refuse(reason.get()))
                : awaitReachableIds()
                        .thenCompose(this::commitSteps)
                        .thenCompose(result -> requested.containsKey(leader.id())
                                ? CompletableFuture.completedFuture(result)
                                : awaitRemovalCheck(leader.id())
                                        .thenCompose(ignored -> leaveGroup(() -> sendToLeader.apply(requested)))));
    }

    /**
     * Returns the memberships that follow {@code current}, all with the leader. Unreachable replicas leave first, so that
     * no step depends on a new replica, and the others last, so that none tolerates fewer failures than it has to.
     */
    static List<Map<String, String>> planSteps(
            Map<String, String> current, Map<String, String> requested, String leaderId, Set<String> reachableIds) {
        Map<Boolean, List<String>> removedIdsByReachability = current.keySet().stream()
                .filter(id -> !requested.containsKey(id) && !id.equals(leaderId))
                .collect(Collectors.partitioningBy(reachableIds::contains));
        var changedIds = new ArrayList<>(removedIdsByReachability.getOrDefault(false, List.of()));
        requested.keySet().stream().filter(id -> !current.containsKey(id)).forEach(changedIds::add);
        changedIds.addAll(removedIdsByReachability.getOrDefault(true, List.of()));

        var steps = new ArrayList<Map<String, String>>();
        var members = new TreeMap<>(current);
        for (String id : changedIds) {
            members.compute(id, (key, address) -> requested.get(id));
            steps.add(new TreeMap<>(members));
        }
        return steps;
    }

    /**
     * Lets a successor remove this replica. If a leader alone held its own removal, it could not be elected again, and
     * would refuse its vote to the others. The sites have links to an old member, so one of those is preferred.
     */
    private CompletableFuture<CommitResult> leaveGroup(Supplier<CompletableFuture<CommitResult>> sendRequest) {
        Set<String> reachableIds = monitor.getReports().keySet();
        String successorId = Collections.max(
                requested.keySet(),
                Comparator.<String, Boolean>comparing(id -> !current.containsKey(id) || reachableIds.contains(id))
                        .thenComparing(current::containsKey));
        // A transfer fails if the leader appends a commit marker after it has told the successor to start an election.
        return Futures.retryOnFailure(
                () -> node.getLeadership().isSelf()
                        ? node.transferLeadership(successorId).thenCompose(ignored -> sendRequest.get())
                        : sendRequest.get(),
                SUCCESSOR_TIMEOUT_MS);
    }

    /** A replica that is down leaves without the {@link RemovalCheck}, which one missed probe must not cause. */
    private CompletableFuture<Set<String>> awaitReachableIds() {
        var leavingIds = new TreeSet<>(current.keySet());
        leavingIds.removeAll(requested.keySet());
        return Futures.retryOnFailure(
                () -> {
                    Set<String> reachableIds = monitor.getReports().keySet();
                    return monitor.isReachabilityKnown(leavingIds, reachableIds)
                            ? CompletableFuture.completedFuture(reachableIds)
                            : Futures.failAsUnavailable("it is unknown which of replicas " + leavingIds + " run");
                },
                removalDeadlineMs - MonotonicClock.getNowMs());
    }

    private CompletableFuture<CommitResult> commitSteps(Set<String> reachableIds) {
        // This changes nothing, but fails unless the current membership is committed and this replica leads.
        CompletableFuture<CommitResult> result = node.compareAndSetMembers(current, current);
        Map<String, String> previous = current;
        for (Map<String, String> step : planSteps(current, requested, leader.id(), reachableIds)) {
            Map<String, String> expected = previous;
            for (String id : expected.keySet()) {
                if (!step.containsKey(id) && reachableIds.contains(id)) {
                    result = result.thenCompose(last -> awaitRemovalCheck(id).thenApply(ignored -> last));
                }
            }
            result = result.thenCompose(ignored -> node.compareAndSetMembers(expected, step));
            previous = step;
        }
        return result;
    }

    private CompletableFuture<Void> awaitRemovalCheck(String leavingId) {
        return Futures.retryOnFailure(
                () -> {
                    var reports = new TreeMap<>(monitor.getReports());
                    reports.put(leader.id(), createReport.get());
                    reports.keySet().retainAll(requested.keySet());
                    return removalCheck
                            .findWaitReason(leavingId, List.copyOf(reports.values()), requested.size())
                            .map(reason -> Futures.<Void>failAsUnavailable("replica " + leavingId
                                    + " is still a member: keep it running and repeat the command; " + reason))
                            .orElseGet(() -> CompletableFuture.completedFuture(null));
                },
                removalDeadlineMs - MonotonicClock.getNowMs());
    }

    /** Returns why {@code address} would have no effect, or empty. Another name of the same process is accepted. */
    private CompletableFuture<Optional<String>> checkAddress(String id, String address) {
        String firstAddress = node.findFirstAddress(id).orElse(address);
        if (firstAddress.equals(address)) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        return Futures.retryOnFailure(
                        () -> monitor.probePeer(id, firstAddress)
                                .thenCombine(
                                        monitor.probePeer(id, address),
                                        (first, second) -> first.isRecovered() == second.isRecovered()),
                        ALIAS_TIMEOUT_MS)
                .exceptionally(error -> false)
                .thenApply(isAlias -> isAlias
                        ? Optional.empty()
                        : Optional.of("replica " + id + " has address " + firstAddress + ", which cannot change to "
                                + address + " while the others run: give the new replica a new id"));
    }

    /** Returns why the replica cannot be added, or empty. */
    private CompletableFuture<Optional<String>> checkAddedReplica(String id, String address) {
        return Futures.retryOnFailure(() -> monitor.probePeer(id, address), START_TIMEOUT_MS)
                .thenApply(
                        added -> describeForeignGroup(added).or(() -> FeatureLevels.findIncompatibility(added, leader)))
                .exceptionally(error -> Optional.of("new replica " + id + " did not answer within " + START_TIMEOUT_MS
                        + " ms: " + Futures.unwrapError(error).getMessage()));
    }

    /** Raft would treat the logs of two groups as identical wherever their terms and indexes coincide. */
    private Optional<String> describeForeignGroup(ReplicaReport added) {
        boolean isForeign = added.originEpochMs() == 0
                ? Collections.disjoint(added.collectMembers().keySet(), current.keySet())
                : added.originEpochMs() != leader.originEpochMs();
        return isForeign
                ? Optional.of("new replica " + added.id() + " belongs to another group: restart it with an empty data"
                        + " directory, and list at least one of " + current.keySet() + " in its --peers")
                : Optional.empty();
    }
}
