package io.edgetopk.benchmarks.wan.baseline;

import io.edgetopk.benchmarks.wan.traffic.Catalogue;
import io.edgetopk.benchmarks.wan.traffic.Traffic;
import io.edgetopk.benchmarks.wan.traffic.TrafficSpec;
import java.util.HashMap;
import java.util.Map;

/**
 * Each site sends the increase of every count in every tick, ideally compressed.
 *
 * <p>The size is the entropy of the tick's Poisson increments, given the rate of every key. No real encoder is smaller:
 * it would also have to send new keys and to learn their rates. Rates are those of the Zipf catalogue without regional
 * factors, and the extra keys are free.
 */
final class TickDeltas extends AbstractBaseline {
    private static final double EVENT_COUNT_RESOLUTION = 1.01;
    private static final double RANK_GROUP_GROWTH = 0.01;
    private static final double MIN_NORMAL_MEAN = 50;

    private final double weightSum;
    private final long[] sentWatermarks;
    private final Map<Long, Double> bytesByLogEventCount = new HashMap<>();

    TickDeltas(Traffic traffic) {
        super(traffic);
        weightSum = Catalogue.sumZipfWeights(traffic.getSpec());
        sentWatermarks = new long[siteCount];
    }

    @Override
    public String getName() {
        return "per-tick deltas";
    }

    @Override
    public int[] runTick() {
        for (int site = 0; site < siteCount; site++) {
            long eventCount = traffic.getWatermark(site) - sentWatermarks[site];
            sentWatermarks[site] = traffic.getWatermark(site);
            long logEventCount = Math.round(Math.log(eventCount + 1.0) / Math.log(EVENT_COUNT_RESOLUTION));
            sendUp(Math.round(bytesByLogEventCount.computeIfAbsent(
                    logEventCount, exponent -> computeEntropyBytes(Math.pow(EVENT_COUNT_RESOLUTION, exponent)))));
        }
        return rankAllCounts();
    }

    private double computeEntropyBytes(double eventCount) {
        TrafficSpec spec = traffic.getSpec();
        double nats = 0;
        for (int rank = 1; rank <= spec.catalogueSize; ) {
            int groupSize = Math.min(1 + (int) (rank * RANK_GROUP_GROWTH), spec.catalogueSize - rank + 1);
            double share = Math.pow(rank + (groupSize - 1) / 2.0, -spec.zipfExponent) / weightSum;
            nats += groupSize * computePoissonEntropyNats(eventCount * share);
            rank += groupSize;
        }
        return nats / Math.log(2) / Byte.SIZE;
    }

    private static double computePoissonEntropyNats(double mean) {
        if (mean >= MIN_NORMAL_MEAN) {
            return 0.5 * Math.log(2 * Math.PI * Math.E * mean);
        }
        double entropy = 0;
        double probability = Math.exp(-mean);
        for (int value = 1; probability > 1e-15 || value < mean; value++) {
            entropy -= probability * Math.log(probability);
            probability *= mean / value;
        }
        return entropy;
    }
}
