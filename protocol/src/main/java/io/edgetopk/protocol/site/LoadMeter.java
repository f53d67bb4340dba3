package io.edgetopk.protocol.site;

import io.edgetopk.protocol.certificate.Coverage;

/** Chooses a certificate's {@code progressPerTick}. It changes rarely, because a change moves every guard. */
public final class LoadMeter {
    /** The average follows about the last three ticks. */
    private static final double SMOOTHING = 0.3;

    /** A value that is off by this factor makes guards 16% too wide or narrow, less than one slack level. */
    private static final double MAX_ERROR_RATIO = 1.35;

    /** Cuts in quick succession count as this far apart, so that one batch does not look like a high rate. */
    private static final double MIN_TICK_COUNT = 0.25;

    private double average;

    /** Returns the value to certify after {@code progress} in {@code tickCount} ticks. */
    public long update(long certified, long progress, double tickCount) {
        if (progress <= 0) {
            return progress == 0 ? 0 : certified; // A window's progress has restarted.
        }
        double sample = progress / Math.max(tickCount, MIN_TICK_COUNT);
        average = average == 0 ? sample : average + SMOOTHING * (sample - average);
        boolean close = average < certified * MAX_ERROR_RATIO && certified < average * MAX_ERROR_RATIO;
        return close ? certified : Math.min(Coverage.MAX_PROGRESS, (long) Math.ceil(average));
    }
}
