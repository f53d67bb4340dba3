package io.edgetopk.protocol.site;

/**
 * What a site has learned on finding that its wall clock agrees with the leader's. Events may have received wrong times
 * from {@code fromMs} to {@code untilMs}, a range that also has their true times. Both are 0 if none has.
 *
 * @param latestTimeMs no right clock has given a later time
 */
public record ClockCorrection(long latestTimeMs, long fromMs, long untilMs) {}
