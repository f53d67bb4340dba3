package io.edgetopk.protocol.coordinator;

/**
 * Limits the rate of all sites' reports to what the replicated log takes. Thousands of links together are faster than
 * the log, and without a limit a burst of new keys queues until every session is closed (journal/flow-control.md).
 */
final class FlowController {
    private static final double MAX_BYTES_PER_SECOND = 8e6;
    private static final double MIN_BYTES_PER_SECOND = MAX_BYTES_PER_SECOND / 16;
    private static final double GROWTH_PER_TICK = 1.2;

    private double bytesPerSecond = MAX_BYTES_PER_SECOND;

    /** {@code hasBacklog} is true if the reports of the tick that has ended are still queued. */
    void handleTick(boolean hasBacklog) {
        bytesPerSecond = hasBacklog
                ? Math.max(MIN_BYTES_PER_SECOND, bytesPerSecond / 2)
                : Math.min(MAX_BYTES_PER_SECOND, bytesPerSecond * GROWTH_PER_TICK);
    }

    int getSiteBytesPerSecond(int siteCount) {
        return (int) (bytesPerSecond / Math.max(1, siteCount));
    }
}
