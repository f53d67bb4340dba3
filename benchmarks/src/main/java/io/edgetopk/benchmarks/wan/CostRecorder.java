package io.edgetopk.benchmarks.wan;

import io.edgetopk.benchmarks.wan.baseline.CostTotals;
import java.util.ArrayList;
import java.util.List;

/** Turns samples of cumulative totals into a {@link Cost}. The first sample starts the measurement. */
final class CostRecorder {
    private static final double WINDOW_SECONDS = 60;

    private record Sample(double seconds, CostTotals totals) {}

    private final int siteCount;
    private final List<Sample> samples = new ArrayList<>();

    CostRecorder(int siteCount) {
        this.siteCount = siteCount;
    }

    void addSample(double seconds, CostTotals totals) {
        samples.add(new Sample(seconds, totals));
    }

    Cost getCost() {
        Sample first = samples.get(0);
        Sample last = samples.get(samples.size() - 1);
        double siteSeconds = siteCount * (last.seconds() - first.seconds());
        double peakWireBytes = getWireByteRate(first, last);
        int start = 0;
        for (Sample end : samples) {
            for (; end.seconds() - samples.get(start).seconds() >= WINDOW_SECONDS; start++) {
                peakWireBytes = Math.max(peakWireBytes, getWireByteRate(samples.get(start), end));
            }
        }
        return new Cost(
                (last.totals().messages() - first.totals().messages()) / siteSeconds,
                getWireByteRate(first, last),
                (last.totals().upPayloadBytes() - first.totals().upPayloadBytes()) / siteSeconds,
                (last.totals().downPayloadBytes() - first.totals().downPayloadBytes()) / siteSeconds,
                peakWireBytes);
    }

    private double getWireByteRate(Sample start, Sample end) {
        return (end.totals().wireBytes() - start.totals().wireBytes())
                / (siteCount * (end.seconds() - start.seconds()));
    }
}
