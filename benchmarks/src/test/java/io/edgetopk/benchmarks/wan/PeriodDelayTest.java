package io.edgetopk.benchmarks.wan;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The delay through the start of an hour and the closing of the last, in simulated time. */
@Tag("system")
final class PeriodDelayTest {
    private static final double PROMISED_DELAY_SECONDS = 2;

    @ParameterizedTest
    @ValueSource(strings = {"new-hour", "hour-closed"})
    void everyRankingIsInTime(String name) {
        Scenario scenario = Scenarios.select(name).get(0);
        scenario.traffic.siteCount = 20;

        assertThat(new ProtocolRun(scenario, 1, line -> {}).run().rankings())
                .hasSize(2)
                .allSatisfy(ranking -> assertThat(
                                ranking.delays().getMaxSeconds(scenario.warmUpSeconds, scenario.getEndSecond()))
                        .isLessThanOrEqualTo(PROMISED_DELAY_SECONDS));
    }
}
