package io.edgetopk.benchmarks.wan.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class TrafficTest {
    private final TrafficSpec spec = new TrafficSpec();

    TrafficTest() {
        spec.siteCount = 24;
        spec.modelledKeyCount = 1_000;
    }

    @Test
    void sitesHaveTheMeanRate() {
        var traffic = new Traffic(spec, 1);
        advance(traffic, 0);
        double eventCount = IntStream.range(0, spec.siteCount)
                .mapToLong(traffic::getWatermark)
                .average()
                .orElseThrow();
        assertThat(eventCount).isCloseTo(spec.meanEventsPerSecond * spec.initialAgeSeconds, withinPercentage(0.1));
    }

    @Test
    void flashCrowdStaysWithinThreeCountsAcrossRankK() {
        spec.extraKeys = TrafficSpec.ExtraKeys.FLASH_CROWD;
        spec.extraKeysStartSeconds = 0;
        var traffic = new Traffic(spec, 1);
        for (int second = 0; second < 60; second++) {
            GroundTruth truth = advance(traffic, second);
            if (second > 30) {
                var crowd = IntStream.range(0, FlashCrowd.KEY_COUNT)
                        .mapToLong(i -> truth.getTotal(spec.modelledKeyCount + i))
                        .summaryStatistics();
                assertThat(crowd.getMax() - crowd.getMin()).isLessThanOrEqualTo(3);
                assertThat(rank(traffic, truth)[spec.k - 1]).isGreaterThanOrEqualTo(spec.modelledKeyCount);
            }
        }
    }

    @Test
    void groundTruthAcceptsOnlyTheTrueRanking() {
        var traffic = new Traffic(spec, 1);
        GroundTruth truth = advance(traffic, 0);
        int[] order = rank(traffic, truth);
        truth.checkRanking(Arrays.copyOf(order, spec.k));

        int[] swapped = Arrays.copyOf(order, spec.k);
        swapped[10] = order[11];
        swapped[11] = order[10];
        int[] replaced = Arrays.copyOf(order, spec.k);
        replaced[spec.k - 1] = order[spec.k];
        for (int[] wrong :
                new int[][] {swapped, replaced, Arrays.copyOf(order, spec.k - 1), Arrays.copyOf(order, spec.k + 1)}) {
            assertThatIllegalStateException().isThrownBy(() -> truth.checkRanking(wrong));
        }
    }

    private GroundTruth advance(Traffic traffic, double seconds) {
        var truth = new GroundTruth(traffic);
        for (int site = 0; site < spec.siteCount; site++) {
            traffic.advance(site, seconds);
            truth.setCounts(site, traffic.getCounts(site));
        }
        return truth;
    }

    private static int[] rank(Traffic traffic, GroundTruth truth) {
        return IntStream.range(0, traffic.getCatalogue().getKeyCount())
                .boxed()
                .sorted(Comparator.<Integer>comparingLong(key -> -truth.getTotal(key))
                        .thenComparing(traffic.getCatalogue()::getKey))
                .mapToInt(Integer::intValue)
                .toArray();
    }
}
