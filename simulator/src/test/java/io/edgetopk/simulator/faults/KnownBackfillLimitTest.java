package io.edgetopk.simulator.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

/** Asserts the symptom of a known issue. */
@Tag("system")
class KnownBackfillLimitTest {
    /** The new ranking has k=5, and each site has 3 keys and a capacity of 3 entries. */
    @Test
    void knownBugNewRankingStaysBlockedWhileItsKeysFillItsShareExactly() {
        var output = new StringWriter();

        new CommandLine(new Simulator()).setOut(new PrintWriter(output)).execute("--seed=2294");

        assertThat(output.toString())
                .contains("seed 2294 failed: PromiseViolation: liveness: expected a backfill that ends without a gap")
                .contains("k=5 BLOCKED STATE_LIMIT");
    }
}
