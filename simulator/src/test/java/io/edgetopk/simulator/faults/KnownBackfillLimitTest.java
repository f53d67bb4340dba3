package io.edgetopk.simulator.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

/** Asserts the symptoms of known issues. */
@Tag("system")
class KnownBackfillLimitTest {
    private static final String NO_PROGRESS = "liveness: expected a backfill that ends without a gap";

    /** The new ranking has k=5, and each site has 3 keys and a capacity of 3 entries. */
    @Test
    void knownBugNewRankingStaysBlockedWhileItsKeysFillItsShareExactly() {
        assertThat(findLastAnswer(2294)).contains("k=5 BLOCKED STATE_LIMIT");
    }

    /** The site has a pending spill at nearly every attempt of a step. */
    @Test
    void knownBugContinuousSpillsStarveABackfill() {
        assertThat(findLastAnswer(7618)).contains("k=5 LIVE");
    }

    /** Returns the last answer of the backfilled ranking, in a run that must fail for its lack of progress. */
    private static String findLastAnswer(int seed) {
        var output = new StringWriter();
        new CommandLine(new Simulator()).setOut(new PrintWriter(output)).execute("--seed=" + seed, "--trace");
        List<String> lines = output.toString().lines().toList();
        assertThat(lines.stream().filter(line -> line.startsWith("seed ")))
                .singleElement()
                .asString()
                .contains(NO_PROGRESS);
        return lines.stream().filter(line -> line.contains(" ANSWER filled: ")).reduce("", (earlier, later) -> later);
    }
}
