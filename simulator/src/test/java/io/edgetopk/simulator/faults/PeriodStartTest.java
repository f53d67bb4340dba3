package io.edgetopk.simulator.faults;

import static io.edgetopk.simulator.core.Scheduler.SECOND_US;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.simulator.check.Event;
import io.edgetopk.simulator.core.Clock;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A calendar ranking loses all its counts at the start of a period, and the tick leaves time for two rounds. */
final class PeriodStartTest {
    private static final long HOUR_MS = 3_600_000;

    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void hourlyRankingByWeightIsLiveAtStartOfHour(long seed) throws IOException {
        var cluster = new ScriptedCluster(seed, 5, 260, 1);
        var hourly = RankingDefinition.fromFields(Map.of("window", "hour"));
        cluster.createRanking("hourly", new RankingDefinition(Event.WEIGHTED, hourly.window(), 29, false));
        IntFunction<List<KeyCount>> traffic = siteIndex -> IntStream.rangeClosed(0, siteIndex)
                .mapToObj(unused -> new KeyCount(Key.of("key" + random.nextInt(94)), random.nextInt(1, 1 << 20)))
                .toList();
        long untilHourUs = (HOUR_MS - Clock.toTrueEpochMs(cluster.getNowUs()) % HOUR_MS) * 1000;
        cluster.runTraffic("hourly", untilHourUs - 5 * SECOND_US, traffic);
        assertAllLive(cluster.runTraffic("hourly", 5 * SECOND_US, traffic));

        assertAllLive(cluster.runTraffic("hourly", 10 * SECOND_US, traffic));
    }

    private static void assertAllLive(List<Answer> answers) {
        assertThat(answers).extracting(Answer::status).containsOnly(Answer.Status.LIVE);
    }
}
