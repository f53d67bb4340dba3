package io.edgetopk.protocol.site;

/**
 * A token bucket that keeps one ranking's new keys from queueing on the link or at the leader. Counts that a rule
 * demands are never held, but a ranking that is over its budget seals no new cut.
 */
final class LinkPacer {
    /** The part of the link that reports may take. The rest is for headers. */
    private static final double LINK_UTILIZATION = 0.85;

    /** A burst occupies the link for at most this long. */
    private static final double LINK_BURST_SECONDS = 0.5;

    /** Under the leader's limit bursts last longer, because each report has a fixed cost there. */
    private static final double LIMITED_BURST_SECONDS = 2;

    private static final long MAX_BURST_BYTES = 1 << 20;

    private final double linkBytesPerSecond;
    private double bytesPerSecond;
    private double burstBytes;
    private double budget = MAX_BURST_BYTES;
    private long updatedAtMs;

    LinkPacer(int linkBytesPerSecond, long nowMs) {
        this.linkBytesPerSecond = linkBytesPerSecond * LINK_UTILIZATION;
        updatedAtMs = nowMs;
    }

    /**
     * Returns the bytes that may be sent now; negative while earlier ones are still being sent.
     *
     * @param rateLimit the leader's limit for the site, in bytes per second
     * @param shareCount the number of rankings that divide the rate
     */
    long refillBudget(int rateLimit, int shareCount, long nowMs) {
        bytesPerSecond = Math.min(linkBytesPerSecond, rateLimit) / shareCount;
        burstBytes = Math.min(
                Math.min(MAX_BURST_BYTES, linkBytesPerSecond * LINK_BURST_SECONDS) / shareCount,
                bytesPerSecond * LIMITED_BURST_SECONDS);
        budget = Math.min(burstBytes, budget + (nowMs - updatedAtMs) * bytesPerSecond / 1000);
        updatedAtMs = nowMs;
        return (long) budget;
    }

    void consume(int byteCount) {
        budget -= byteCount;
    }

    /** Returns when the budget is full again. */
    long getRefilledAtMs() {
        return updatedAtMs + 1 + (long) ((burstBytes - budget) * 1000 / bytesPerSecond);
    }
}
