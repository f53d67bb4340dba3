package io.edgetopk.benchmarks.wan.baseline;

/** Cumulative traffic of all sites. Up is from a site to the coordinator. Wire bytes include both directions. */
public record CostTotals(long messages, long wireBytes, long upPayloadBytes, long downPayloadBytes) {
    public static final CostTotals ZERO = new CostTotals(0, 0, 0, 0);

    public CostTotals add(CostTotals other) {
        return new CostTotals(
                messages + other.messages,
                wireBytes + other.wireBytes,
                upPayloadBytes + other.upPayloadBytes,
                downPayloadBytes + other.downPayloadBytes);
    }
}
