package io.edgetopk.simulator.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

final class SimulationTest {
    /** Open bugs: a query that blocks at a low entry limit, and a round in each idle tick with locators of 4 bits. */
    private static final List<String> KNOWN_BUG_FAILURES = List.of(
            "seed 319 failed: PromiseViolation: liveness: expected the result of a query within 20000 ms: [Optional[version=10596093203224 k=13 LIVE s1@1:0 s2@3:3166 s3@1:4720 s4@1:41441 s5@2:0], Optional[version=10596093187206 k=34 BLOCKED STATE_LIMIT [s3, s4] s3@1:4186,since 170,stale s4@1:37438,since 170,stale]]",
            "seed 892 failed: PromiseViolation: P5: idle site=s4 has 10 reports in 6 s, above limit=5");

    @Test
    void everyPromiseHoldsForTheFirstSeeds() {
        checkSeeds(1, 10);
    }

    @Test
    void siteWhoseLogIsRestoredFromBeforeAMergeStartsANewStream() {
        checkSeeds(2843, 1);
    }

    @Test
    @Tag("system")
    void windowIsMergedOnceTheReceiversClockIsCorrected() {
        checkSeeds(2469, 1);
    }

    @Test
    @Tag("system")
    void siteLeavesItsRelayAtTheNextConnectionAttempt() {
        checkSeeds(3619, 1);
    }

    @Test
    @Tag("system")
    void mergeIsSeenWhileAnotherSiteBlocksTheRanking() {
        checkSeeds(10356, 1);
    }

    @Test
    @Tag("system")
    void siteFindsTheNewLeaderAfterASlowLink() {
        checkSeeds(6639, 1);
    }

    @ParameterizedTest
    @Tag("system")
    @ValueSource(ints = {4394, 7618})
    void backfillEndsAtASiteThatSpillsWithoutAPause(int seed) {
        checkSeeds(seed, 1);
    }

    @Test
    @Tag("system")
    void everyPromiseHoldsOnLinksWithShortQueues() {
        checkSeeds(1, 100, "--short-queues");
    }

    /** At a low limit on entries, a site whose NAT has dropped its links connects 7 s or more after a rebuild. */
    @ParameterizedTest
    @Tag("system")
    @ValueSource(ints = {120, 138, 689, 910})
    void operatorWaitsForEverySiteAfterARebuild(int seed) {
        checkSeeds(seed, 1, "--faults=NAT_RESTART");
    }

    /** With the first seeds, these have over 1,000 runs besides the combined ones. */
    @Test
    @Tag("system")
    void everyPromiseHoldsInManySeedsThatCombineTheFeatures() {
        int seedCount = 1590;
        String output = checkSeeds(11, seedCount, KNOWN_BUG_FAILURES);
        for (Feature feature : Feature.values()) {
            Matcher count = Pattern.compile("\\b" + feature + "=(\\d+)").matcher(output);
            assertThat(count.find()).as(output).isTrue();
            assertThat(Integer.parseInt(count.group(1)))
                    .as("seeds with %s", feature)
                    .isGreaterThan(seedCount / 25);
        }
    }

    private static void checkSeeds(int firstSeed, int seedCount, String... options) {
        checkSeeds(firstSeed, seedCount, List.of(), options);
    }

    /** Returns the simulator's output. It must have each line of {@code expectedFailures}, and every other seed must pass. */
    private static String checkSeeds(int firstSeed, int seedCount, List<String> expectedFailures, String... options) {
        List<String> arguments = new ArrayList<>(List.of(options));
        arguments.addAll(List.of("--seed=" + firstSeed, "--count=" + seedCount));
        var output = new StringWriter();
        int exitCode = new CommandLine(new Simulator())
                .setOut(new PrintWriter(output))
                .execute(arguments.toArray(String[]::new));
        List<String> lines = output.toString().lines().toList();
        assertThat(lines.stream().filter(line -> line.startsWith("seed ")))
                .as(output.toString())
                .containsExactlyInAnyOrderElementsOf(expectedFailures);
        assertThat(exitCode).as(output.toString()).isEqualTo(expectedFailures.isEmpty() ? 0 : 1);
        assertThat(lines).anyMatch(line -> line.startsWith((seedCount - expectedFailures.size()) + " seeds passed"));
        return output.toString();
    }

    @ParameterizedTest
    @Tag("system")
    @ValueSource(longs = {1, 2, 4, 5, 6, 7, 8, 309_488})
    void moreSeedsDetermineTheirRuns(long seed) {
        seedDeterminesTheRunAndTracingDoesNotChangeIt(seed);
    }

    @ParameterizedTest
    @ValueSource(longs = 3)
    void seedDeterminesTheRunAndTracingDoesNotChangeIt(long seed) {
        List<String> first = new ArrayList<>();
        List<String> second = new ArrayList<>();
        Simulation.Summary summary = new Simulation(seed, first::add).run();
        new Simulation(seed, second::add).run();
        assertThat(second).isNotEmpty().isEqualTo(first);
        assertThat(new Simulation(seed, null).run()).isEqualTo(summary);
    }
}
