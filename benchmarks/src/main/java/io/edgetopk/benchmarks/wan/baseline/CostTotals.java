package io.edgetopk.benchmarks.wan.baseline;

/** The traffic of all sites in both directions, without retransmissions, heartbeats and idle links. */
public record CostTotals(long messages, long ipBytes, long payloadBytes) {
    static final CostTotals ZERO = new CostTotals(0, 0, 0);

    CostTotals add(CostTotals other) {
        return new CostTotals(messages + other.messages, ipBytes + other.ipBytes, payloadBytes + other.payloadBytes);
    }

    CostTotals subtract(CostTotals other) {
        return new CostTotals(messages - other.messages, ipBytes - other.ipBytes, payloadBytes - other.payloadBytes);
    }
}
