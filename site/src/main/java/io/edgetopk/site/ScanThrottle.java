package io.edgetopk.site;

/**
 * Keeps repeated scans of the cold keys from starving ingest.
 *
 * <p>On flat traffic every new cut can need a scan, which takes seconds on the writer thread. The protocol then pauses
 * between scans, so the site's reports are late and flagged stale while its events are still saved. A single scan
 * causes no pause.
 */
final class ScanThrottle {
    /** Repeated scans take at most a quarter of the writer's time. */
    private static final int PAUSE_PER_SCAN_TIME = 3;
    /** A scan that starts within this time after the previous one's pause counts as repeated. Longer than a tick. */
    private static final long REPEAT_WINDOW_MS = 3000;

    private long scanCount;
    private long repeatDeadlineMs = Long.MIN_VALUE;
    private long resumeMs = Long.MIN_VALUE;

    /** Returns the time before which the protocol must not run. */
    long getResumeMs() {
        return resumeMs;
    }

    /** Records one run of the protocol, after which the store has scanned {@code totalScanCount} times in all. */
    void recordStep(long startMs, long endMs, long totalScanCount) {
        if (totalScanCount != scanCount) {
            scanCount = totalScanCount;
            long pauseEndMs = endMs + PAUSE_PER_SCAN_TIME * (endMs - startMs);
            resumeMs = startMs < repeatDeadlineMs ? pauseEndMs : endMs;
            repeatDeadlineMs = pauseEndMs + REPEAT_WINDOW_MS;
        }
    }
}
