package io.edgetopk.coordinator.replication;

import io.edgetopk.coordinator.replication.PeerMethods.ReadState;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Linearizable reads without a log entry: the read index of Ongaro's dissertation, section 6.4, driven by the replica
 * that serves the read. Ratis has its own, but it reuses earlier confirmations and so serves old state after a pause.
 *
 * <p>After the read has arrived, the replica learns the applied index of the leader of term t, and learns from a
 * majority that none of them is past t. No later leader can then have applied anything before the read arrived.
 * In a group of three this is one round trip: a follower and the leader are a majority.
 */
final class ReadIndex {
    private final ReplicaSettings settings;
    private final RaftNode node;
    private final RestartGate gate;
    private final PeerClient client;

    ReadIndex(ReplicaSettings settings, RaftNode node, RestartGate gate, PeerClient client) {
        this.settings = settings;
        this.node = node;
        this.gate = gate;
        this.client = client;
    }

    /** Returns this replica's part of a read. A vote that its disk has lost is covered by the term of its fence. */
    CompletableFuture<ReadState> describeSelf(String expectedId) {
        if (!expectedId.equals(settings.id())) {
            return Futures.failAsUnavailable("this is replica " + settings.id() + ", expected " + expectedId);
        }
        Fence fence = gate.getFence();
        if (fence == null) {
            return Futures.failAsUnavailable("replica " + settings.id() + " is recovering");
        }
        Leadership leadership = node.getLeadership();
        if (!leadership.isSelf() || leadership.term() < fence.term()) {
            return CompletableFuture.completedFuture(
                    new ReadState(Math.max(leadership.term(), fence.term()), null, 0, List.of()));
        }
        long nowMs = MonotonicClock.getNowMs();
        long lastCommandIndex = node.getLastCommandIndex();
        if (!node.getLeadership().equals(leadership)) {
            // As a follower, this replica may have applied a command that the new leader has not.
            return Futures.failAsUnavailable("replica " + settings.id() + " no longer leads");
        }
        Membership membership = node.getMembership();
        List<String> members = membership.isChanging()
                ? List.of()
                : List.copyOf(membership.current().keySet());
        return CompletableFuture.completedFuture(new ReadState(leadership.term(), lastCommandIndex, nowMs, members));
    }

    /**
     * Completes once this replica has applied every command that any leader had applied before the call.
     *
     * @return empty if the membership is changing, which proves nothing
     */
    CompletableFuture<Optional<ReadPoint>> awaitReadPoint(long term, String leaderId) {
        Map<String, String> members = node.getMembership().current();
        if (!members.containsKey(leaderId) || !members.containsKey(settings.id())) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        return confirmTerm(leaderId, members, term)
                .thenCombine(confirmMajority(leaderId, members, term), (leader, ignored) -> leader)
                .thenCompose(leader -> {
                    Long index = leader.lastCommandIndex();
                    if (index == null) {
                        return Futures.failAsUnavailable("replica " + leaderId + " no longer leads");
                    }
                    if (!leader.members().equals(List.copyOf(members.keySet()))) {
                        return CompletableFuture.completedFuture(Optional.empty());
                    }
                    return node.awaitApplied(index)
                            .thenApply(ignored ->
                                    Optional.of(new ReadPoint(index, new LeaderTime(term, leader.monotonicMs()))));
                });
    }

    /** Returns the index of the last command that {@code leaderId} has applied in {@code term}, or -1 if it does not say. Blocks. */
    long fetchLeaderIndex(long term, String leaderId) {
        return confirmTerm(leaderId, node.getMembership().collectMembers(), term)
                .thenApply(state -> Objects.requireNonNullElse(state.lastCommandIndex(), -1L))
                .exceptionally(error -> -1L)
                .join();
    }

    /** Completes once enough members, with the leader, are a majority that is not past {@code term}. */
    private CompletableFuture<Void> confirmMajority(String leaderId, Map<String, String> members, long term) {
        int neededCount = members.size() / 2;
        if (neededCount == 0) {
            return CompletableFuture.completedFuture(null);
        }
        boolean isSelfSufficient = neededCount == 1 && !leaderId.equals(settings.id());
        List<String> ids = isSelfSufficient
                ? List.of(settings.id())
                : members.keySet().stream().filter(id -> !id.equals(leaderId)).toList();

        var result = new CompletableFuture<Void>();
        var confirmationCount = new AtomicInteger();
        var failureCount = new AtomicInteger();
        for (String id : ids) {
            Futures.onCompletion(
                    confirmTerm(id, members, term),
                    state -> {
                        if (confirmationCount.incrementAndGet() == neededCount) {
                            result.complete(null);
                        }
                    },
                    error -> {
                        if (failureCount.incrementAndGet() > ids.size() - neededCount) {
                            result.completeExceptionally(error);
                        }
                    });
        }
        return result;
    }

    private CompletableFuture<ReadState> confirmTerm(String id, Map<String, String> members, long term) {
        CompletableFuture<ReadState> reply = id.equals(settings.id())
                ? describeSelf(id)
                : client.callPeer(members.getOrDefault(id, ""), PeerMethods.READ, id, settings.getRequestTimeoutMs());
        return reply.thenApply(state -> {
            boolean isLeaderOfOtherTerm = state.lastCommandIndex() != null && state.term() != term;
            if (state.term() > term || isLeaderOfOtherTerm) {
                throw new UnavailableException("replica " + id + " is in term " + state.term() + ", expected " + term);
            }
            return state;
        });
    }
}
