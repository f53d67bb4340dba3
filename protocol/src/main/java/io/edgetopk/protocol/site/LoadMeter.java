package io.edgetopk.protocol.site;

/** Chooses a certificate's {@code eventsPerTick}. It changes rarely, because a change moves every guard. */
final class LoadMeter {
    private static final double SMOOTHING = 0.3;
    private static final double MAX_ERROR_RATIO = 1.35;

    private double average;

    /** Returns the value to certify after {@code eventCount} events in {@code tickCount} ticks. */
    long update(long certified, long eventCount, double tickCount) {
        if (eventCount == 0) {
            return 0;
        }
        double sample = eventCount / Math.max(tickCount, 0.25);
        average = average == 0 ? sample : average + SMOOTHING * (sample - average);
        boolean close = average < certified * MAX_ERROR_RATIO && certified < average * MAX_ERROR_RATIO;
        return close ? certified : (long) Math.ceil(average);
    }
}
