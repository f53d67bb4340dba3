package io.edgetopk.simulator.faults;

import static io.edgetopk.simulator.core.Scheduler.SECOND_US;
import static io.edgetopk.simulator.faults.IdleMessageCheck.MAX_RECEIVED_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A site is lost at a low limit on entries, and the events end. Watch lists with dormant keys must not alternate. */
final class IdleRoundsTest {
    /** Without {@code ReactivationHistory}, the first stream alternates complete watch lists, and the second truncated ones too. */
    @ParameterizedTest
    @CsvSource({"189627, 3, 1, true, 23, 9, 3, 2", "4795, 4, 2, false, 25, 14, 5, 10"})
    void resolutionRoundsEndWithoutEvents(
            long streamSeed,
            int siteCount,
            int k,
            boolean exactCounts,
            int maxTrackedEntries,
            int keyCount,
            long minBatchSize,
            long secondsBeforeLoss)
            throws IOException {
        var random = new Random(streamSeed);
        var cluster = new ScriptedCluster(1, siteCount, 20, new CoordinatorSettings(k, exactCounts, maxTrackedEntries));
        IntFunction<List<KeyCount>> traffic =
                siteIndex -> Stream.generate(() -> new KeyCount(Key.of("k" + random.nextInt(keyCount)), 1))
                        .limit(minBatchSize * (siteIndex + 1))
                        .toList();
        cluster.runTraffic("default", secondsBeforeLoss * SECOND_US, traffic);
        int lostIndex = siteCount - 1;
        cluster.getSite(lostIndex).kill(/* powerLoss= */ false);
        cluster.runTraffic(
                "default", 5 * SECOND_US, siteIndex -> siteIndex == lostIndex ? List.of() : traffic.apply(siteIndex));
        cluster.runFor(8 * SECOND_US);

        assertThat(cluster.countReceivedMessages(0, 6 * SECOND_US)).isLessThanOrEqualTo(MAX_RECEIVED_COUNT);
    }
}
