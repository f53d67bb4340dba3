package io.edgetopk.coordinator.replication;

/**
 * Keeps a replica that is behind with applying its log from leading. Raft elects by the log alone, and an elected replica serves
 * nothing until it has applied every entry, while its heartbeats prevent another election.
 *
 * <p>Its log can be the only one that may win. So it campaigns once the others have had their turn, and steps down as soon
 * as they have its entries.
 */
final class ApplyBacklog {
    /** A leader that has been ready is replaced only if it applies nothing for this long. */
    private static final long STALL_TIMEOUT_MS = 10_000;

    /** The rate of applying is averaged over about this much time with a backlog. */
    private static final double RATE_WINDOW_MS = 10_000;

    enum Role {
        /** A reachable peer leads. */
        FOLLOWER,
        LEADERLESS,
        /** It is elected, and no entry of its term is committed yet. */
        REPLICATING,
        /** It is elected, and has yet to apply the first entry of its term. */
        ELECTED,
        READY
    }

    private final long turnMs;
    private final StallTimer stall = new StallTimer();
    private double busyMs;
    private double appliedCount = 1;
    private long lastAppliedIndex;
    private long lastCheckMs;
    private boolean hadBacklog;
    private long lastLeaderMs;

    /** {@code turnMs} is longer than any follower's election timeout. A shorter backlog is not worth another election. */
    ApplyBacklog(long turnMs, long nowMs) {
        this.turnMs = turnMs;
        lastLeaderMs = nowMs;
    }

    /** Returns true if the replica must step down and start no election. Call it at intervals of some milliseconds. */
    boolean checkMustNotLead(Role role, long appliedIndex, long commitIndex, long nowMs) {
        boolean isStalled = stall.measureStallMs(appliedIndex, commitIndex, nowMs) >= STALL_TIMEOUT_MS;
        boolean isBehind = estimateBacklogMs(appliedIndex, commitIndex, nowMs) > turnMs || isStalled;
        lastLeaderMs = role == Role.LEADERLESS ? lastLeaderMs : nowMs;
        return switch (role) {
            case FOLLOWER, ELECTED -> isBehind;
            case LEADERLESS -> isBehind && nowMs - lastLeaderMs < 2 * turnMs;
            case REPLICATING -> false;
            case READY -> isStalled;
        };
    }

    private double estimateBacklogMs(long appliedIndex, long commitIndex, long nowMs) {
        if (hadBacklog) {
            long elapsedMs = Math.min(nowMs - lastCheckMs, turnMs);
            double decay = Math.exp(-elapsedMs / RATE_WINDOW_MS);
            busyMs = busyMs * decay + elapsedMs;
            appliedCount = Math.max(1, appliedCount * decay + (double) (appliedIndex - lastAppliedIndex));
        }
        hadBacklog = appliedIndex < commitIndex;
        lastAppliedIndex = appliedIndex;
        lastCheckMs = nowMs;
        return (commitIndex - appliedIndex) * busyMs / appliedCount;
    }
}
