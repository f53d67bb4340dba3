package io.edgetopk.protocol;

import io.edgetopk.protocol.message.Message.SiteStatus;

/**
 * The difference between a site's wall clock and the leader's.
 *
 * <p>A site knows only a lower bound on the leader's clock, and reports its difference from that. The age of the report on arrival
 * bounds the bound's lag, so the true offset is between the difference minus that age and the difference. Within {@link
 * #TOLERANCE_MS}, answers show the value of that interval which is nearest to 0, so a link's delay never looks like a wrong clock.
 */
public final class ClockOffsets {
    /** Wall clocks agree while they differ by no more than this, which is also how old a fresh answer may be. */
    public static final long TOLERANCE_MS = 2000;

    /** A smaller offset counts as 0. It exceeds the errors of a schedule: 100 ms of the leader's wall clock, and 40 ms of drift. */
    private static final long MIN_OFFSET_MS = 250;

    /** A smaller change is not worth a status. */
    private static final long MIN_CHANGE_MS = 100;

    private ClockOffsets() {}

    /** Returns the offset for a site's next status, which is {@code reportedMs} again unless the difference has changed. */
    public static long selectReported(long differenceMs, long reportedMs) {
        long magnitudeMs = Math.abs(differenceMs);
        if (magnitudeMs > TOLERANCE_MS) {
            return Long.signum(differenceMs) * Math.max(TOLERANCE_MS + 1, 1000 * Math.round(magnitudeMs / 1000.0));
        } else if (Math.abs(reportedMs) <= TOLERANCE_MS && Math.abs(differenceMs - reportedMs) < MIN_CHANGE_MS) {
            return reportedMs;
        }
        return magnitudeMs > MIN_OFFSET_MS ? differenceMs : 0;
    }

    /** Returns {@code status} without the part of an offset within the tolerance that {@code reportAgeMs} can explain. */
    public static SiteStatus removeDelay(SiteStatus status, long reportAgeMs) {
        long offsetMs = status.clockOffsetMs();
        if (offsetMs <= 0 || offsetMs > TOLERANCE_MS) {
            return status;
        }
        long certainMs = offsetMs - Math.max(0, reportAgeMs);
        return new SiteStatus(
                certainMs > MIN_OFFSET_MS ? certainMs : 0,
                status.laggingSenders(),
                status.eventCounts(),
                status.retainedBytes(),
                status.labels());
    }
}
