package io.edgetopk.protocol.site;

/** A token bucket that keeps bursts of new keys from queueing on the link. Counts that a rule demands are never held. */
final class LinkPacer {
    /** The part of the link that reports may take. The rest is for headers. */
    private static final double LINK_UTILIZATION = 0.85;

    private static final long BURST_MS = 500;
    private static final long MAX_BURST_BYTES = 1 << 20;

    private final long burstBytes;
    private long budget;
    private long updatedAtMs;

    LinkPacer(int linkBytesPerSecond, long nowMs) {
        burstBytes = Math.min(MAX_BURST_BYTES, (long) (linkBytesPerSecond * LINK_UTILIZATION * BURST_MS / 1000));
        budget = burstBytes;
        updatedAtMs = nowMs;
    }

    /** Returns the bytes that the link can take now; negative while it is still sending earlier ones. */
    long refillBudget(long nowMs) {
        budget = Math.min(burstBytes, budget + (nowMs - updatedAtMs) * burstBytes / BURST_MS);
        updatedAtMs = nowMs;
        return budget;
    }

    void consume(int byteCount) {
        budget -= byteCount;
    }

    /** Returns when the budget is full again. */
    long getRefilledAtMs() {
        return updatedAtMs + 1 + (burstBytes - budget) * BURST_MS / burstBytes;
    }
}
