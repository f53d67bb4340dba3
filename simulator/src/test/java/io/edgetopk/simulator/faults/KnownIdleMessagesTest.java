package io.edgetopk.simulator.faults;

import static io.edgetopk.simulator.core.Scheduler.SECOND_US;
import static io.edgetopk.simulator.faults.IdleMessageCheck.MAX_RECEIVED_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** An open bug: at a low limit on entries, plans continue after the events have ended. The tests assert that symptom. */
final class KnownIdleMessagesTest {
    /** The simulator's line for the one seed of the sweep in {@link SimulationTest} that shows the bug. */
    static final String LOCATOR_PAUSE_FAILURE =
            "seed 135 failed: PromiseViolation: P5: idle site=s4 has 3 received messages in 6 s, above limit=2";

    /**
     * One ranking pauses its locators 23 s after the last event. That plan also shortens the other rankings' watch lists, which
     * changes the shares of the limit on entries, and two more plans adjust the capacities (journal/locators.md).
     */
    @Test
    void knownBugLocatorPauseCausesThreePlansAtLowEntryLimit() {
        SimulationTest.checkSeeds(135, 1, List.of(LOCATOR_PAUSE_FAILURE));
    }

    /** About one stream in 30 shows it, so the search ends at the first. */
    @Test
    void knownBugIdleSiteReceivesPlansAtLowEntryLimit() throws IOException {
        long receivedCount = 0;
        for (int seed = 1; seed <= 500 && receivedCount <= MAX_RECEIVED_COUNT; seed++) {
            receivedCount = countReceivedMessagesAtRest(seed);
        }
        assertThat(receivedCount).isGreaterThan(MAX_RECEIVED_COUNT);
    }

    /** Counts from 5 to 11 s after the end of flat traffic over 200 keys. */
    private static long countReceivedMessagesAtRest(int seed) throws IOException {
        var random = new Random(seed);
        var cluster = new ScriptedCluster(seed, 3, 20, new CoordinatorSettings(146, false, 519));
        cluster.runTraffic(
                "default",
                20 * SECOND_US,
                siteIndex -> Stream.generate(() -> new KeyCount(Key.of("k" + random.nextInt(200)), 1))
                        .limit(1 + 2L * siteIndex)
                        .toList());
        cluster.runFor(5 * SECOND_US);
        return cluster.countReceivedMessages(0, 6 * SECOND_US);
    }
}
