package io.edgetopk.benchmarks.wan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.edgetopk.protocol.codec.WireAccounting;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

final class WanBenchmarkTest {
    private final StringWriter output = new StringWriter();

    @Test
    void protocolAndBaselinesAnswerExactly(@TempDir Path directory) throws IOException {
        runWithBaselines("six", directory);
    }

    @Tag("system")
    @ParameterizedTest
    @ValueSource(strings = {"create-five", "flash-crowd", "leader-killed", "flood-4"})
    void answersAreExactThroughCreationsCrowdsFailoversAndFloods(String scenario, @TempDir Path directory)
            throws IOException {
        runWithBaselines(scenario, directory);
    }

    private void runWithBaselines(String scenario, Path directory) throws IOException {
        Path chart = directory.resolve("cost.svg");
        int exitCode = execute(
                scenario,
                "--sites=2",
                "--warm-up=40",
                "--seconds=10",
                "--interval=25",
                "--baselines",
                "--chart=" + chart);
        assertThat(exitCode).as(output.toString()).isZero();
        assertThat(output.toString()).contains("IP B/s", "25-50", "default", "shared zero slack", "floor");
        assertThat(Files.readString(chart)).contains(scenario, "TPUT", "edgetopk");
    }

    @Test
    void stableTrafficIsFreshAndCostsLittleMoreThanTheKeepalive() {
        RunResult result = run(createScenario("regional"));
        double tickSeconds = result.getTickMs() / 1000.0;
        assertThat(getMaxDelaySeconds(result)).isBetween(tickSeconds, 2.0);
        assertThat(result.getSiteRate(Totals.IP_BYTES) * tickSeconds).isBetween(50.0, 90.0);
    }

    @Test
    @Tag("system")
    void modelledComputationIsRepeatableAndDelaysAnswers() {
        Scenario scenario = createScenario("regional-young");
        RunResult first = run(scenario);
        RunResult second = run(scenario);
        assertThat(second.getSiteRate(Totals.IP_BYTES)).isEqualTo(first.getSiteRate(Totals.IP_BYTES));
        assertThat(getMaxDelaySeconds(second)).isEqualTo(getMaxDelaySeconds(first));

        scenario.nanosPerEntry = 200_000;
        scenario.traffic.retainedCutCount = 64; // So slow a leader publishes old cuts.
        assertThat(getMaxDelaySeconds(run(scenario))).isGreaterThan(getMaxDelaySeconds(first) + 0.1);
    }

    @Test
    void attributionCoversThePayloadExceptTheFrameHeaders() {
        Scenario scenario = createScenario("six");
        scenario.traffic.siteCount = 3;
        RunResult result = run(scenario);
        double attributedRate = 0;
        for (Scenario.Ranking ranking : scenario.rankings) {
            double rate = Stream.of(WireAccounting.Cause.values())
                    .mapToDouble(cause ->
                            result.getSiteRate(Attribution.Measure.BITS.getName(ranking.name(), cause.name())) / 8)
                    .sum();
            assertThat(rate).as(ranking.name()).isPositive();
            attributedRate += rate;
        }
        double payloadRate = result.getSiteRate(Totals.UP_BYTES) + result.getSiteRate(Totals.DOWN_BYTES);
        assertThat(attributedRate).isBetween(0.8 * payloadRate, 1.02 * payloadRate);
    }

    @Tag("system")
    @Test
    void rankingByBytesThatALostSiteBlocksHasNoRoundInEachTick() {
        Scenario scenario = createScenario("six-lost-1");
        scenario.lostSiteCount = 4;
        scenario.rankings.removeIf(ranking -> !ranking.name().equals("heavy"));
        RunResult result = run(scenario);
        assertThat(result.rankings().get(0).blockedShare()).isGreaterThan(0.2);
        assertThat(result.getSiteRate(Totals.MESSAGES)).isLessThan(1.5);
    }

    @Test
    void unknownScenarioIsNamed() {
        assertThat(execute("regoinal")).isEqualTo(CommandLine.ExitCode.USAGE);
        assertThat(output.toString()).contains("unknown scenario=regoinal", "regional");
    }

    @ParameterizedTest
    @CsvSource({
        "--workload=TIES, --workload=ties",
        "--loss=2, --loss=2",
        "--ranking=x@y, a whole second",
        "--ranking=x:key=host, key=host",
        "--ranking=hot, already has ranking=hot",
        "--only=cold, --only=[cold]"
    })
    void invalidOptionIsNamedBeforeTheRun(String option, String expectedMessage) {
        assertThat(execute("six", option)).isEqualTo(CommandLine.ExitCode.USAGE);
        assertThat(output.toString()).contains(expectedMessage);
    }

    @Test
    void delayQuantilesWeighEventsEqually() {
        var delays = new DelayHistogram();
        delays.addUniform(0, 1);
        delays.addUniform(1, 4);
        assertThat(delays.getQuantileSeconds(0.5)).isCloseTo(2, within(0.01));
        assertThat(delays.getMaxSeconds()).isEqualTo(4);
    }

    private static Scenario createScenario(String name) {
        Scenario scenario = Scenarios.select(name).get(0);
        scenario.traffic.siteCount = 16;
        scenario.warmUpSeconds = 60;
        scenario.durationSeconds = 60;
        return scenario;
    }

    private static RunResult run(Scenario scenario) {
        return new ProtocolRun(scenario, 1, line -> {}).run();
    }

    private static double getMaxDelaySeconds(RunResult result) {
        Scenario scenario = result.scenario();
        return result.rankings().get(0).delays().getMaxSeconds(scenario.warmUpSeconds, scenario.getEndSecond());
    }

    private int execute(String... arguments) {
        var writer = new PrintWriter(output, true);
        return new CommandLine(new WanBenchmark()).setOut(writer).setErr(writer).execute(arguments);
    }
}
