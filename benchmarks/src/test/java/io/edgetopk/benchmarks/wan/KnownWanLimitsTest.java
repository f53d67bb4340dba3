package io.edgetopk.benchmarks.wan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Open bugs: late answers and too many messages, in simulated time. Each test asserts its bug's symptom, so a fix must
 * replace it with one that expects the promise.
 */
@Tag("system")
final class KnownWanLimitsTest {
    private static final double PROMISED_DELAY_SECONDS = 2;

    @Test
    void knownBugStartFromEmptyIsLate() {
        Scenario scenario = createScenario("six", 10, 0, 10);
        scenario.traffic.ageSeconds = 0;
        assertThat(measureMaxDelaySeconds(scenario)).isGreaterThan(PROMISED_DELAY_SECONDS);
    }

    @Test
    void knownBugNewRankingsAreLate() {
        assertThat(measureMaxDelaySeconds(createScenario("create-five", 10, 30, 10)))
                .isGreaterThan(PROMISED_DELAY_SECONDS);
    }

    @Test
    void knownBugPacketLossOnLongRoundTripsMakesAnswersLate() {
        Scenario scenario = createScenario("drifting-600ms-loss", 10, 20, 60);
        scenario.lossRate = 0.05;
        assertThat(measureMaxDelaySeconds(scenario)).isGreaterThan(PROMISED_DELAY_SECONDS);
    }

    @Test
    void knownBugAnswersAreLateAfterSitesRestart() {
        Scenario scenario = createScenario("sites-power-loss", 10, 40, 15);
        scenario.roundTripsMs = List.of(300);
        assertThat(measureMaxDelaySeconds(scenario)).isGreaterThan(PROMISED_DELAY_SECONDS);
    }

    @Test
    void knownBugSixRankingsSendOverOneMessageASecond() {
        Scenario scenario = createScenario("six", 5, 90, 30);
        scenario.traffic.ageSeconds = 0;
        scenario.traffic.eventsPerSecond = 15_000;
        assertThat(run(scenario, 1).getSiteRate(Totals.MESSAGES)).isGreaterThan(1.2);
    }

    @Test
    void knownBugMessagesOfASmallSiteExceedOnePercentOfItsEvents() {
        Scenario scenario = createScenario("regional", 3, 60, 30);
        scenario.traffic.eventsPerSecond = 10;
        assertThat(run(scenario, 1).getSiteRate(Totals.MESSAGES))
                .isGreaterThan(0.01 * scenario.traffic.eventsPerSecond);
    }

    private static Scenario createScenario(String name, int siteCount, int warmUpSeconds, int durationSeconds) {
        Scenario scenario = Scenarios.select(name).get(0);
        scenario.traffic.siteCount = siteCount;
        scenario.warmUpSeconds = warmUpSeconds;
        scenario.durationSeconds = durationSeconds;
        return scenario;
    }

    private static RunResult run(Scenario scenario, int seed) {
        return new ProtocolRun(scenario, seed, line -> {}).run();
    }

    private static double measureMaxDelaySeconds(Scenario scenario) {
        return measureMaxDelaySeconds(scenario, 1);
    }

    private static double measureMaxDelaySeconds(Scenario scenario, int seed) {
        return run(scenario, seed).rankings().stream()
                .mapToDouble(ranking -> ranking.delays().getMaxSeconds(scenario.warmUpSeconds, scenario.getEndSecond()))
                .max()
                .orElseThrow();
    }
}
