package io.edgetopk.benchmarks.wan.baseline;

import io.edgetopk.benchmarks.wan.traffic.TrafficSpec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Each site sends the increase of every count in every tick, ideally compressed.
 *
 * <p>The size is the entropy of the tick's Poisson increments, given the rate of every key. No real encoder is smaller:
 * it would also have to send new keys and to learn their rates. Rates are those of the Zipf catalogue without regional
 * factors, and it pays only for the ranking that counts the most events. Weights and expiry are free.
 */
final class TickDeltas {
    private static final double EVENT_COUNT_RESOLUTION = 1.01;
    private static final double RANK_GROUP_GROWTH = 0.01;
    private static final double MIN_NORMAL_MEAN = 50;

    private final Links links;
    private final TrafficSpec spec;
    private final double weightSum;
    private final Map<Long, Double> bytesByLogEventCount = new HashMap<>();

    TickDeltas(Links links, TrafficSpec spec) {
        this.links = links;
        this.spec = spec;
        weightSum = IntStream.rangeClosed(1, spec.keyCount)
                .mapToDouble(rank -> Math.pow(rank, -spec.zipfExponent))
                .sum();
    }

    void runTick(List<RankingCounts> rankings) {
        links.startRanking();
        for (int site = 0; site < spec.siteCount; site++) {
            long eventCount = 0;
            for (RankingCounts ranking : rankings) {
                eventCount = Math.max(eventCount, ranking.getAddedEventCount(site));
            }
            long logEventCount = Math.round(Math.log1p((double) eventCount) / Math.log(EVENT_COUNT_RESOLUTION));
            links.sendUp(
                    site,
                    Math.round(bytesByLogEventCount.computeIfAbsent(
                            logEventCount,
                            exponent -> computeEntropyBytes(Math.pow(EVENT_COUNT_RESOLUTION, exponent)))));
        }
    }

    private double computeEntropyBytes(double eventCount) {
        double nats = 0;
        for (int rank = 1; rank <= spec.keyCount; ) {
            int groupSize = Math.min(1 + (int) (rank * RANK_GROUP_GROWTH), spec.keyCount - rank + 1);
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
