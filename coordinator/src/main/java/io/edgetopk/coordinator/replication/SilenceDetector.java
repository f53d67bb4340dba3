package io.edgetopk.coordinator.replication;

/**
 * Decides when a follower suspects its leader: once in a silence that is longer than any of the last minute or two. A leader
 * with regular pauses thus causes less than one false alarm a minute, each of which costs every site about 2 kB.
 */
final class SilenceDetector {
    private static final long WINDOW_MS = 60_000;

    /** Two intervals of polling. */
    private static final long MARGIN_MS = 2 * RoleMonitor.POLL_INTERVAL_MS;

    private final long minSilenceMs;
    private final long electionTimeoutMs;
    private long lastSilenceMs;
    private long windowMaxMs;
    private long previousWindowMaxMs;
    private long windowEndMs = Long.MIN_VALUE;
    private boolean isSuspected;

    /** The leader's heartbeats are a third of {@code electionTimeoutMs} apart. */
    SilenceDetector(long electionTimeoutMs) {
        this.electionTimeoutMs = electionTimeoutMs;
        minSilenceMs = electionTimeoutMs / 2;
    }

    /** Returns true if {@code silenceMs}, the time since the leader's last message, starts a suspicion. */
    boolean addSample(long silenceMs, long nowMs) {
        if (nowMs >= windowEndMs) {
            previousWindowMaxMs = windowMaxMs;
            windowMaxMs = 0;
            windowEndMs = nowMs + WINDOW_MS;
        }
        if (silenceMs < lastSilenceMs) {
            // A silence that has led to an election says nothing of a working leader's pauses.
            windowMaxMs = Math.max(windowMaxMs, lastSilenceMs < electionTimeoutMs - MARGIN_MS ? lastSilenceMs : 0);
            isSuspected = false;
        }
        lastSilenceMs = silenceMs;
        long thresholdMs = Math.max(minSilenceMs, Math.max(windowMaxMs, previousWindowMaxMs) + MARGIN_MS);
        boolean isNew = !isSuspected && silenceMs >= thresholdMs;
        isSuspected |= isNew;
        return isNew;
    }
}
