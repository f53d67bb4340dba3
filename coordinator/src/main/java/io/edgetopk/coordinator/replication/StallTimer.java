package io.edgetopk.coordinator.replication;

/** Measures how long a log index has stayed unchanged below its target. */
final class StallTimer {
    /** A longer gap between checks is a pause of this process, which is no stall. */
    private static final long MAX_CHECK_GAP_MS = 2_000;

    private long lastIndex;
    private long lastCheckMs;
    private long stalledMs;

    long measureStallMs(long index, long targetIndex, long nowMs) {
        boolean isStalled = index == lastIndex && index < targetIndex;
        stalledMs = isStalled ? stalledMs + Math.min(nowMs - lastCheckMs, MAX_CHECK_GAP_MS) : 0;
        lastIndex = index;
        lastCheckMs = nowMs;
        return stalledMs;
    }
}
