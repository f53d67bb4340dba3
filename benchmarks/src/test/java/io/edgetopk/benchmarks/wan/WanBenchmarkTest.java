package io.edgetopk.benchmarks.wan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

final class WanBenchmarkTest {
    private final StringWriter output = new StringWriter();

    @ParameterizedTest
    @ValueSource(strings = {"create-five", "flash-crowd", "leader-killed", "flood-4"})
    void protocolAnswersExactly(String scenario) {
        int exitCode = execute(scenario, "--sites", "3", "--warm-up", "40", "--seconds", "10", "--interval", "25");
        assertThat(exitCode).as(output.toString()).isZero();
        assertThat(output.toString()).contains("IP B/s", "25-50", "default");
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
