package io.edgetopk.simulator.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

@Tag("system")
final class StoppedSenderTest {
    @Test
    void periodsWaitForSendersThatOnlyTheLogKnows() {
        var output = new StringWriter();

        int exitCode = new CommandLine(new Simulator())
                .setOut(new PrintWriter(output))
                .execute("--stop-senders", "--count=30");

        assertThat(exitCode).as(output.toString()).isZero();
        assertThat(output.toString()).contains("30 seeds passed", "FINAL_ANSWER=");
    }
}
