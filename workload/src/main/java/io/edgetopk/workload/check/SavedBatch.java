package io.edgetopk.workload.check;

/**
 * A batch that a site saved at the one-based positions {@code first..watermark}.
 *
 * @param acknowledgedAtMs when the producer received the acknowledgement, or {@link #NOT_ACKNOWLEDGED}
 */
public record SavedBatch(LogId log, long first, long watermark, long acknowledgedAtMs) {
    /** For a batch that is known to be saved although no retry can be acknowledged, as after the loss of the log. */
    public static final long NOT_ACKNOWLEDGED = Long.MAX_VALUE;
}
