package io.edgetopk.simulator.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

final class SimulationTest {
    @Test
    void everyPromiseHoldsForOneThousandSeeds() {
        var output = new StringWriter();
        int exitCode = new CommandLine(new Simulator())
                .setOut(new PrintWriter(output))
                .execute("--seed", "1", "--count", "1000");
        assertThat(exitCode).as(output.toString()).isZero();
        assertThat(output.toString()).startsWith("1000 seeds passed");
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 309_488})
    void seedDeterminesTheRunAndTracingDoesNotChangeIt(long seed) {
        List<String> first = new ArrayList<>();
        List<String> second = new ArrayList<>();
        Simulation.Summary summary = new Simulation(seed, first::add).run();
        new Simulation(seed, second::add).run();
        assertThat(second).isNotEmpty().isEqualTo(first);
        assertThat(new Simulation(seed, null).run()).isEqualTo(summary);
    }
}
