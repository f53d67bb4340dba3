package io.edgetopk.coordinator.replication;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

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

    private static final long PROBE_INTERVAL_MS = 100;

    private final RaftNode node;
    private final PeerMonitor monitor;
    private final ReplicaReport leader;
    private final Map<String, String> current;
    private final Map<String, String> requested;
    private final long startDeadlineMs = MonotonicClock.getNowMs() + START_TIMEOUT_MS;

    MembershipChange(RaftNode node, PeerMonitor monitor, ReplicaReport leader, Map<String, String> requested) {
        this.node = node;
        this.monitor = monitor;
        this.leader = leader;
        this.current = leader.memberships().get(0);
        this.requested = requested;
    }

    /** A refusal changes nothing. A failure can leave any step in place, and the same request then continues from it. */
    CompletableFuture<CommitResult> run() {
        CompletableFuture<Optional<String>> refusal = CompletableFuture.completedFuture(Optional.empty());
        for (Map.Entry<String, String> replica : requested.entrySet()) {
            if (!current.containsKey(replica.getKey())) {
                refusal = refusal.thenCombine(
                        checkAddedReplica(replica.getKey(), replica.getValue()),
                        (first, second) -> first.or(() -> second));
            }
        }
        return refusal.thenCompose(reason -> reason.isPresent()
                ? CompletableFuture.completedFuture(CommitResult.refuse(reason.get()))
                : commitSteps());
    }

    /**
     * Returns the memberships that follow {@code current}. Additions come first and unreachable replicas leave before
     * reachable ones, so each has a reachable majority if {@code requested} has. The leader leaves last, and then stops.
     */
    static List<Map<String, String>> planSteps(
            Map<String, String> current, Map<String, String> requested, String leaderId, Set<String> reachableIds) {
        var steps = new ArrayList<Map<String, String>>();
        var members = new TreeMap<>(current);
        new TreeMap<>(requested).forEach((id, address) -> {
            if (members.put(id, address) == null) {
                steps.add(new TreeMap<>(members));
            }
        });
        List<String> removedIds = members.keySet().stream()
                .filter(id -> !requested.containsKey(id))
                .sorted(Comparator.<String, Boolean>comparing(leaderId::equals).thenComparing(reachableIds::contains))
                .toList();
        for (String id : removedIds) {
            members.remove(id);
            steps.add(new TreeMap<>(members));
        }
        return steps;
    }

    private CompletableFuture<CommitResult> commitSteps() {
        // This changes nothing, but fails unless the current membership is committed and this replica leads.
        CompletableFuture<CommitResult> result = node.compareAndSetMembers(current, current);
        Map<String, String> previous = current;
        for (Map<String, String> step :
                planSteps(current, requested, leader.id(), monitor.getReports().keySet())) {
            Map<String, String> expected = previous;
            result = result.thenCompose(ignored -> node.compareAndSetMembers(expected, step));
            previous = step;
        }
        return result;
    }

    /** Returns why the replica cannot be added, or empty. */
    private CompletableFuture<Optional<String>> checkAddedReplica(String id, String address) {
        return monitor.probePeer(id, address)
                .thenApply(this::describeForeignGroup)
                .exceptionallyCompose(error -> MonotonicClock.getNowMs() < startDeadlineMs
                        ? CompletableFuture.runAsync(
                                        () -> {},
                                        CompletableFuture.delayedExecutor(PROBE_INTERVAL_MS, TimeUnit.MILLISECONDS))
                                .thenCompose(ignored -> checkAddedReplica(id, address))
                        : CompletableFuture.completedFuture(Optional.of("new replica " + id + " did not answer within "
                                + START_TIMEOUT_MS + " ms: "
                                + Futures.unwrapError(error).getMessage())));
    }

    /** Raft would take the logs of two groups for one wherever their terms and indexes coincide. */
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
