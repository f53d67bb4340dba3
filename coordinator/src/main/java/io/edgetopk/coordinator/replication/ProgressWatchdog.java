package io.edgetopk.coordinator.replication;

/** Fails a replica that stays behind a known leader without applying an entry, so that its supervisor restarts it. */
final class ProgressWatchdog {
    /** Longer than the transfer and restoration of the largest snapshot. */
    static final long STALL_TIMEOUT_MS = 60_000;

    private final StallTimer timer = new StallTimer();

    /**
     * Throws {@link IllegalStateException} at the timeout.
     *
     * @param expectedIndex an index that a healthy replica will apply, or -1 if none is known
     */
    void checkProgress(long appliedIndex, long expectedIndex, long nowMs) {
        long stalledMs = timer.measureStallMs(appliedIndex, expectedIndex, nowMs);
        if (stalledMs >= STALL_TIMEOUT_MS) {
            throw new IllegalStateException(
                    "the replica has stayed at appliedIndex=" + appliedIndex + " for " + stalledMs
                            + " ms while the leader is at index " + expectedIndex
                            + ": restart it, with an empty data directory if this repeats");
        }
    }
}
