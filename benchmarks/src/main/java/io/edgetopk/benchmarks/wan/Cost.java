package io.edgetopk.benchmarks.wan;

/**
 * The mean traffic between one site and the coordinators, in both directions, per second.
 *
 * @param peakMinuteWireBytes the value of {@code wireBytes} in the most expensive window of 60 s
 */
record Cost(
        double messages,
        double wireBytes,
        double upPayloadBytes,
        double downPayloadBytes,
        double peakMinuteWireBytes) {}
