package io.edgetopk.protocol.coordinator.leader;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.coordinator.log.Command.Certify;
import io.edgetopk.protocol.coordinator.log.Command.Update;
import java.util.List;

/**
 * Limits the rate of all sites' reports while the replicated log is saturated, to what it has been measured to take. Thousands
 * of links together are faster than the log, and without a limit a flood of new keys queues for many seconds
 * (journal/flow-control.md). A burst that the log takes within {@link #SATURATION_MS} is not limited.
 *
 * <p>Each change costs one message a site, so the throughput is rounded down to a power of two, and the number of sites up by at most an eighth.
 */
final class FlowController {
    /** The log is saturated once each batch has followed the last at once for this long. */
    private static final long SATURATION_MS = 1000;
    /** A limit ends this long after the last saturation. */
    private static final long LIMIT_DURATION_MS = 3000;
    /** A lower throughput is that of a stalled disk, and such a limit would outlast the stall. */
    private static final long MIN_BYTES_PER_SECOND = 8_000_000;
    /** A name on a link takes its length divided by about this. */
    private static final int KEY_COMPRESSION_DIVISOR = 2;

    private static final int SITE_COUNT_STEPS_PER_DOUBLING = 8;

    private long busySinceMs;
    private long busyByteCount;
    private long publishedAtMs = Long.MIN_VALUE;
    private long bytesPerSecond;
    private long limitedUntilMs = Long.MIN_VALUE;

    void handleCommitted(List<Update> updates, long proposedAtMs) {
        if (proposedAtMs - 1 > publishedAtMs) {
            busySinceMs = proposedAtMs;
            busyByteCount = 0;
        }
        for (Update update : updates) {
            if (update instanceof Certify certify) {
                busyByteCount += certify.diffs().bytes().length;
                for (Key key : certify.diffs().keys()) {
                    busyByteCount += key.isLocator() ? key.getLength() : key.getLength() / KEY_COMPRESSION_DIVISOR;
                }
            }
        }
    }

    /** Call when the last committed batch has been applied and verified. */
    void handlePublished(long nowMs) {
        publishedAtMs = nowMs;
        if (nowMs - busySinceMs >= SATURATION_MS) {
            bytesPerSecond =
                    Math.max(MIN_BYTES_PER_SECOND, Long.highestOneBit(1000 * busyByteCount / (nowMs - busySinceMs)));
            limitedUntilMs = nowMs + LIMIT_DURATION_MS;
            busySinceMs = nowMs;
            busyByteCount = 0;
        }
    }

    /** Returns {@link Integer#MAX_VALUE} if there is no limit. */
    int getSiteBytesPerSecond(int siteCount, long nowMs) {
        if (nowMs >= limitedUntilMs) {
            return Integer.MAX_VALUE;
        }
        int step = Math.max(1, Integer.highestOneBit(siteCount) / SITE_COUNT_STEPS_PER_DOUBLING);
        int shareCount = Math.max(1, (siteCount + step - 1) / step * step);
        return (int) Math.min(Integer.MAX_VALUE, bytesPerSecond / shareCount);
    }
}
