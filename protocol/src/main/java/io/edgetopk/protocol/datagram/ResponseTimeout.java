package io.edgetopk.protocol.datagram;

import java.util.Arrays;

/**
 * How long after a request, or after a tick, the peer's frame is overdue. Both take one round trip and the peer's
 * processing. A needless request costs as much as six reports, so the timeout covers the recent maximum.
 */
final class ResponseTimeout {
    /** Exceeds the round trip of a geostationary satellite link. */
    static final long INITIAL_MS = 700;

    private static final int SAMPLE_COUNT = 16;
    private static final long MARGIN_MS = 30;

    /** A sample further above the median is a pause of a process, which must not delay the next repairs. */
    private static final long MAX_VARIATION_MS = 100;

    private final long[] samples = new long[SAMPLE_COUNT];
    private long sampleCount;
    private long timeoutMs = INITIAL_MS;
    private long roundTripMs = INITIAL_MS;

    long getMs() {
        return timeoutMs;
    }

    boolean hasSample() {
        return sampleCount > 0;
    }

    /** Returns the timeout of the round trip alone, without the time in which a site builds a report. */
    long getRoundTripMs() {
        return roundTripMs;
    }

    void addSample(long delayMs) {
        samples[(int) (sampleCount++ % SAMPLE_COUNT)] = delayMs;
        long[] sorted = Arrays.copyOf(samples, (int) Math.min(sampleCount, SAMPLE_COUNT));
        Arrays.sort(sorted);
        roundTripMs = sorted[0] + MARGIN_MS;
        timeoutMs = Math.min(sorted[sorted.length - 1], sorted[sorted.length / 2] + MAX_VARIATION_MS) + MARGIN_MS;
    }
}
