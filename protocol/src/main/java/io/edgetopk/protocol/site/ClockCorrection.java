package io.edgetopk.protocol.site;

/**
 * What a site has learned on finding that its wall clock agrees with the leader's. Events may have received wrong times
 * from {@code fromMs} to {@code untilMs}, a range that also has their true times. Both are 0 if none has.
 *
 * @param latestTimeMs no right clock has given a later time
 * @param maxErrorMs no event's time is wrong by more
 */
public record ClockCorrection(long latestTimeMs, long fromMs, long untilMs, long maxErrorMs) {
    /** Creates a correction whose error only the range bounds. */
    public ClockCorrection(long latestTimeMs, long fromMs, long untilMs) {
        this(latestTimeMs, fromMs, untilMs, untilMs - fromMs);
    }
}
