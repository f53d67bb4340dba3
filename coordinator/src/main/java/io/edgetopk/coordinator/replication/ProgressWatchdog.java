package io.edgetopk.coordinator.replication;

/** Fails a replica that stays behind a known leader without applying an entry, so that its supervisor restarts it. */
final class ProgressWatchdog {
    /** Longer than the restoration of the largest snapshot, or the transfer of one chunk. */
    static final long STALL_TIMEOUT_MS = 60_000;

    private final StallTimer timer = new StallTimer();
    private long lastAppliedIndex = -1;

    /** The highest at {@link #lastAppliedIndex}, so that a transfer which keeps starting again is no progress. */
    private long maxReceivedBytes;

    /**
     * Throws {@link IllegalStateException} at the timeout.
     *
     * @param receivedBytes how much of the leader's snapshot, or of one append, has arrived
     * @param expectedIndex an index that a healthy replica will apply, or -1 if none is known
     */
    void checkProgress(long appliedIndex, long receivedBytes, long expectedIndex, long nowMs) {
        boolean isReceiving = receivedBytes > maxReceivedBytes;
        maxReceivedBytes = appliedIndex == lastAppliedIndex ? Math.max(maxReceivedBytes, receivedBytes) : 0;
        lastAppliedIndex = appliedIndex;
        long stalledMs = timer.measureStallMs(appliedIndex, isReceiving ? -1 : expectedIndex, nowMs);
        if (stalledMs >= STALL_TIMEOUT_MS) {
            throw new IllegalStateException(
                    "the replica has stayed at appliedIndex=" + appliedIndex + " for " + stalledMs
                            + " ms while the leader is at index " + expectedIndex
                            + ": restart it, with an empty data directory if this repeats");
        }
    }
}
