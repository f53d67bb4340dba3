package io.edgetopk.protocol.site;

import static io.edgetopk.protocol.ClockOffsets.TOLERANCE_MS;

import io.edgetopk.protocol.ranking.Window;
import java.util.OptionalLong;

/**
 * What a site knows of the present time. Whatever it deletes by age goes through one of these methods, so that one wrong wall clock
 * deletes nothing. Their {@code loggedTimeMs} is the latest time that the site's log showed to have passed when the process started.
 *
 * @param eventTimeMs the time that a batch would get now
 * @param passedTimeMs a lower bound on the true time if the site's clock or the leader's was right. Absent until they have been compared.
 * @param isConfirmed true once those clocks have agreed
 * @param steadyMs how long {@code eventTimeMs} has followed the monotonic clock without a step
 */
public record SiteTime(long eventTimeMs, OptionalLong passedTimeMs, boolean isConfirmed, long steadyMs) {
    /** Without a leader, the windows stay this far behind those that one would set, which covers days of clock drift. */
    private static final long WINDOW_MARGIN_MS = 10_000;

    /**
     * Returns the time by which retained records expire. Once the event time has been steady for a whole retention, any record that it
     * makes expired is that old by the monotonic clock. So records expire even if the wall clock is never checked.
     */
    public long getRecordExpiryTimeMs(Window.Retention retention, long loggedTimeMs) {
        return steadyMs >= retention.durationMs() ? eventTimeMs : getLowerBoundMs(loggedTimeMs);
    }

    /** Returns where {@code window} may start without a leader. */
    public long getWindowStartMs(Window window, long loggedTimeMs) {
        return window.getStartMs(getLowerBoundMs(loggedTimeMs) - WINDOW_MARGIN_MS);
    }

    /** Returns true if a cut of {@code window} from {@code startMs} on is known to cover the times that it should, within the margin. */
    public boolean isWindowCurrent(Window window, long startMs) {
        return window.isAllTime()
                || (isConfirmed
                        && startMs >= window.getStartMs(eventTimeMs - WINDOW_MARGIN_MS - TOLERANCE_MS)
                        && startMs <= window.getStartMs(eventTimeMs + 2 * TOLERANCE_MS));
    }

    /** Before any comparison the event time has made no step, so {@code steadyMs} is the uptime. The downtime is unknown. */
    private long getLowerBoundMs(long loggedTimeMs) {
        return Math.min(eventTimeMs, passedTimeMs.orElse(loggedTimeMs + steadyMs));
    }
}
