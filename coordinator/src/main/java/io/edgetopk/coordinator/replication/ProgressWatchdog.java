package io.edgetopk.coordinator.replication;

/** Fails a replica that stays behind a known leader without applying an entry, so that its supervisor restarts it. */
final class ProgressWatchdog {
    /** Longer than the transfer and restoration of the largest snapshot. */
    static final long STALL_TIMEOUT_MS = 60_000;

    /** A longer gap between checks is a pause of this process, which is no stall. */
    private static final long MAX_CHECK_GAP_MS = 2_000;

    private long lastAppliedIndex;
    private long lastCheckMs;
    private long stalledMs;

    /**
     * Throws {@link IllegalStateException} at the timeout.
     *
     * @param leaderLastIndex the end of the leader's log, or -1 if this replica follows none
     */
    void checkProgress(long appliedIndex, long leaderLastIndex, long nowMs) {
        boolean isStalled = appliedIndex == lastAppliedIndex && appliedIndex < leaderLastIndex;
        stalledMs = isStalled ? stalledMs + Math.min(nowMs - lastCheckMs, MAX_CHECK_GAP_MS) : 0;
        lastAppliedIndex = appliedIndex;
        lastCheckMs = nowMs;
        if (stalledMs >= STALL_TIMEOUT_MS) {
            throw new IllegalStateException(
                    "the replica has stayed at appliedIndex=" + appliedIndex + " for " + stalledMs
                            + " ms while the leader's log ends at " + leaderLastIndex
                            + ": restart it, with an empty data directory if this repeats");
        }
    }
}
