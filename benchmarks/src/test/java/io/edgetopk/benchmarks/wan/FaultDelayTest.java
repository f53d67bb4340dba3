package io.edgetopk.benchmarks.wan;

import static io.edgetopk.benchmarks.wan.DelayRecorder.PROMISED_SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The delay through failovers, a replica's return and packet loss, in simulated time. */
@Tag("system")
final class FaultDelayTest {
    private static final double MAX_FAILOVER_SECONDS = 2.4;

    @ParameterizedTest
    @ValueSource(strings = {"leader-killed-often", "leader-paused-often"})
    void nineOfTenFailoversAndEveryReturnAreInTime(String name) {
        DelayRecorder delays = measureDelays(name, 50);
        List<Double> failovers = listMaxSeconds(delays, 40);

        assertThat(failovers).allMatch(seconds -> seconds <= MAX_FAILOVER_SECONDS);
        assertThat(failovers).filteredOn(seconds -> seconds > PROMISED_SECONDS).hasSizeLessThanOrEqualTo(1);
        assertThat(listMaxSeconds(delays, 50)).allMatch(seconds -> seconds <= PROMISED_SECONDS);
    }

    @Test
    void fivePercentLossAtARoundTripOf300MsDelaysNoAnswer() {
        assertThat(measureDelays("six-300ms-loss-5", 100).getMaxSeconds(20, 240))
                .isLessThanOrEqualTo(PROMISED_SECONDS);
    }

    /** A tick's reports take the leader a third of a second, and its cold successor several times that. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void overloadedSuccessorCallsNoSiteUnreachable(int seed) {
        Scenario scenario = createScenario("leader-killed", 100);
        scenario.nanosPerEntry = 60_000;
        scenario.lossRate = 0; // At this load the repair of a lost report can itself exceed the timeout.

        assertThat(run(scenario, seed).unreachableSiteCount()).isZero();
    }

    /** Returns the longest delay in the first 10 s of each 20 s. */
    private static List<Double> listMaxSeconds(DelayRecorder delays, int startSecond) {
        return IntStream.range(0, 10)
                .mapToObj(index -> delays.getMaxSeconds(startSecond + 20 * index, startSecond + 20 * index + 10))
                .toList();
    }

    private static DelayRecorder measureDelays(String name, int siteCount) {
        return run(createScenario(name, siteCount), 1).delays();
    }

    private static RankingMonitor.Result run(Scenario scenario, int seed) {
        return new ProtocolRun(scenario, seed, line -> {}).run().rankings().get(0);
    }

    /** One small ranking, because sampling the traffic takes most of the time. */
    private static Scenario createScenario(String name, int siteCount) {
        Scenario scenario = Scenarios.select(name).get(0);
        scenario.rankings.removeIf(ranking -> !ranking.name().equals("default"));
        scenario.traffic.siteCount = siteCount;
        scenario.traffic.hasRecords = false;
        scenario.traffic.k = 20;
        scenario.traffic.modelledObjectCount = 500;
        return scenario;
    }
}
