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
import org.junit.jupiter.api.Test;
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

    /** The two stale sites are a majority, but the planner must not treat the third as late for their period. */
    @Test
    void hourlyRankingIsProvedWhileWrongClocksKeepMostSitesInLaterHour() throws IOException {
        var cluster = new ScriptedCluster(1, 3, 20, 5);
        var hourly = RankingDefinition.fromFields(Map.of("window", "hour"));
        cluster.createRanking("hourly", new RankingDefinition(Event.WEIGHTED, hourly.window(), 5, false));
        IntFunction<List<KeyCount>> traffic = siteIndex -> IntStream.range(0, 10)
                .mapToObj(unused -> new KeyCount(Key.of(siteIndex + "/" + random.nextInt(20)), random.nextInt(1, 100)))
                .toList();
        cluster.runTraffic("hourly", 25 * SECOND_US, traffic);
        List<Clock> wrongClocks = List.of(
                cluster.getCoordinatorClock(),
                cluster.getSite(0).getClock(),
                cluster.getSite(1).getClock());
        wrongClocks.forEach(clock -> clock.stepEpoch(HOUR_MS));
        cluster.runTraffic("hourly", 5 * SECOND_US, traffic);
        wrongClocks.forEach(clock -> clock.stepEpoch(-HOUR_MS));
        cluster.runTraffic("hourly", 10 * SECOND_US, traffic);

        for (int step = 0; step < 200; step++) {
            Answer answer = cluster.runStep("hourly", traffic);
            assertThat(answer.sites()).extracting(Answer.Site::stale).containsExactly(true, true, false);
            assertThat(answer.status()).isEqualTo(Answer.Status.DEGRADED);
            assertThat(cluster.getDelayUs(answer, 2)).isLessThan(2 * SECOND_US);
        }
    }

    private static void assertAllLive(List<Answer> answers) {
        assertThat(answers).extracting(Answer::status).containsOnly(Answer.Status.LIVE);
    }
}
