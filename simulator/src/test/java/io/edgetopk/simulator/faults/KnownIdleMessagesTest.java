package io.edgetopk.simulator.faults;

import static io.edgetopk.simulator.core.Scheduler.SECOND_US;
import static io.edgetopk.simulator.faults.IdleMessageCheck.MAX_RECEIVED_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import java.io.IOException;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** An open bug: at a low limit on entries, plans continue after the events have ended. The test asserts that symptom. */
final class KnownIdleMessagesTest {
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
