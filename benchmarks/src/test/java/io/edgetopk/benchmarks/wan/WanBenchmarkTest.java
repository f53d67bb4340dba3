package io.edgetopk.benchmarks.wan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

final class WanBenchmarkTest {
    private final StringWriter output = new StringWriter();

    @ParameterizedTest
    @ValueSource(strings = {"regional-young", "flash-crowd", "live-segments", "lost-8", "flat-2000"})
    void protocolAndBaselinesAnswerExactly(String scenario, @TempDir Path directory) throws IOException {
        Path chart = directory.resolve("cost.svg");
        int exitCode =
                execute(scenario, "--sites", "16", "--seconds", "45", "--baselines", "--chart", chart.toString());
        assertThat(exitCode).as(output.toString()).isZero();
        assertThat(output.toString()).contains("wire B/tick", "textbook offsets");
        assertThat(Files.readString(chart)).contains(scenario, "TPUT", "edgetopk");
    }

    @Test
    void stableTrafficIsFreshAndCostsLittleMoreThanTheKeepalive() {
        Scenario scenario = Scenarios.select("regional").get(0);
        scenario.traffic.siteCount = 16;
        scenario.durationSeconds = 60;
        ProtocolResult result = new ProtocolRun(scenario, 1, line -> {}).run();
        assertThat(result.delay().maxSeconds()).isBetween(result.tickSeconds(), 2.0);
        assertThat(result.provedShare()).isGreaterThan(0.97);
        assertThat(result.cost().wireBytes() * result.tickSeconds()).isBetween(50.0, 90.0);
    }

    @Test
    void unknownScenarioIsNamed() {
        assertThat(execute("regoinal")).isEqualTo(CommandLine.ExitCode.USAGE);
        assertThat(output.toString()).contains("unknown scenario=regoinal", "regional");
    }

    @Test
    void delayQuantilesWeighEventsEqually() {
        var delays = new DelayHistogram();
        delays.addUniform(0, 1);
        delays.addUniform(1, 4);
        assertThat(delays.getQuantileSeconds(0.5)).isCloseTo(2, within(0.01));
        assertThat(delays.getMaxSeconds()).isEqualTo(4);
    }

    private int execute(String... arguments) {
        var writer = new PrintWriter(output, true);
        return new CommandLine(new WanBenchmark()).setOut(writer).setErr(writer).execute(arguments);
    }
}
