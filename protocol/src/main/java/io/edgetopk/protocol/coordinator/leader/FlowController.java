package io.edgetopk.protocol.coordinator.leader;

/**
 * Limits the rate of all sites' reports to what the replicated log takes. Thousands of links together are faster than
 * the log, and without a limit a burst of new keys queues until every session is closed (journal/flow-control.md).
 *
 * <p>Each change costs one message a site, so the number of sites is rounded up, by at most an eighth.
 */
final class FlowController {
    /** About what one core decodes. */
    private static final int MAX_BYTES_PER_SECOND = 8_000_000;

    private static final int SITE_COUNT_STEPS_PER_DOUBLING = 8;

    private FlowController() {}

    static int getSiteBytesPerSecond(int siteCount) {
        int step = Math.max(1, Integer.highestOneBit(siteCount) / SITE_COUNT_STEPS_PER_DOUBLING);
        int shareCount = Math.max(1, (siteCount + step - 1) / step * step);
        return MAX_BYTES_PER_SECOND / shareCount;
    }
}
