package io.edgetopk.coordinator.replication;

/** Fails a replica that stays behind a known leader, or its own commit index, without applying an entry, so that its supervisor restarts it. */
final class ProgressWatchdog {
    /** Longer than the restoration of the largest snapshot, or the transfer of one chunk. */
    static final long STALL_TIMEOUT_MS = 60_000;

    /** Four of the largest appends. {@code AppendBuffer} lets a leader queue fewer copies than that on a stream. */
    static final long MAX_REPEATED_BYTES = 32 << 20;

    private final StallTimer timer = new StallTimer();
    private long lastAppliedIndex = -1;

    /** The highest at {@link #lastAppliedIndex}, so that a transfer which keeps starting again is no progress. */
    private long maxReceivedBytes;

    /** What has arrived since the last progress. */
    private long repeatedBytes;

    /** The time that the timer omits, because repeated bytes were arriving. */
    private long suspendedMs;

    private long suspensionEndMs = Long.MIN_VALUE;
    private long lastLogIndex = -1;
    private long lastTotalBytes;
    private long lastTrafficCheckMs;

    /**
     * Suspends the timeout while bytes arrive and the log is unchanged. On a slow link, the leader's copies of an append or a
     * restarted snapshot delay the next entry by minutes. Call it before each {@link #checkProgress}.
     *
     * @param totalBytes {@link AppendProgress#getReceivedBytes}, which grows by whole TLS records and so not at every call
     */
    void recordTraffic(long logIndex, long totalBytes, long nowMs) {
        repeatedBytes += totalBytes - lastTotalBytes;
        if (logIndex != lastLogIndex || repeatedBytes > MAX_REPEATED_BYTES) {
            suspensionEndMs = Long.MIN_VALUE;
        } else if (totalBytes > lastTotalBytes) {
            suspensionEndMs = nowMs + AppendActivity.IDLE_TIMEOUT_MS;
        }
        if (nowMs < suspensionEndMs) {
            suspendedMs += nowMs - lastTrafficCheckMs;
        }
        lastLogIndex = logIndex;
        lastTotalBytes = totalBytes;
        lastTrafficCheckMs = nowMs;
    }

    /**
     * Throws {@link IllegalStateException} at the timeout.
     *
     * @param receivedBytes how much of the leader's snapshot, or of one append, has arrived
     * @param expectedIndex an index that a healthy replica will apply, or -1 if none is known
     */
    void checkProgress(long appliedIndex, long receivedBytes, long expectedIndex, long nowMs) {
        boolean isReceiving = receivedBytes > maxReceivedBytes;
        if (isReceiving || appliedIndex != lastAppliedIndex) {
            repeatedBytes = 0;
        }
        maxReceivedBytes = appliedIndex == lastAppliedIndex ? Math.max(maxReceivedBytes, receivedBytes) : 0;
        lastAppliedIndex = appliedIndex;
        long stalledMs = timer.measureStallMs(appliedIndex, isReceiving ? -1 : expectedIndex, nowMs - suspendedMs);
        if (stalledMs >= STALL_TIMEOUT_MS) {
            throw new IllegalStateException(
                    "the replica has stayed at appliedIndex=" + appliedIndex + " for " + stalledMs
                            + " ms while the group has committed index " + expectedIndex
                            + ": restart it, with an empty data directory if this repeats");
        }
    }
}
