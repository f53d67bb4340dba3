package io.edgetopk.protocol.site;

/**
 * A token bucket that keeps new keys from queueing on the link or at the leader. Counts that a rule demands are never
 * held, but a site that is over its budget seals no new cut.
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
    private double budget;
    private long updatedAtMs;

    LinkPacer(int linkBytesPerSecond, long nowMs) {
        this.linkBytesPerSecond = linkBytesPerSecond * LINK_UTILIZATION;
        bytesPerSecond = this.linkBytesPerSecond;
        budget = getBurstBytes();
        updatedAtMs = nowMs;
    }

    void limitRate(int maxBytesPerSecond) {
        bytesPerSecond = Math.min(linkBytesPerSecond, maxBytesPerSecond);
    }

    /** Returns the bytes that may be sent now; negative while earlier ones are still being sent. */
    long refillBudget(long nowMs) {
        budget = Math.min(getBurstBytes(), budget + (nowMs - updatedAtMs) * bytesPerSecond / 1000);
        updatedAtMs = nowMs;
        return (long) budget;
    }

    void consume(int byteCount) {
        budget -= byteCount;
    }

    /** Returns when the budget is full again. */
    long getRefilledAtMs() {
        return updatedAtMs + 1 + (long) ((getBurstBytes() - budget) * 1000 / bytesPerSecond);
    }

    private double getBurstBytes() {
        return Math.min(
                MAX_BURST_BYTES,
                Math.min(linkBytesPerSecond * LINK_BURST_SECONDS, bytesPerSecond * LIMITED_BURST_SECONDS));
    }
}
