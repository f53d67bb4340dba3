package io.edgetopk.simulator.faults;

import static io.edgetopk.simulator.core.Scheduler.SECOND_US;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.simulator.check.Event;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * An open bug: in the last rounds of a block at the limit on entries, the answer names {@code resolving}, although the
 * limit has caused its delay. {@link Liveness} does not allow that. The test asserts the symptom.
 */
final class KnownBlockedReasonTest {
    private static final int KEY_COUNT = 637;
    private static final int MAX_TRACKED_ENTRIES = 600;

    /** What {@link Liveness} allows at a low limit for an answer that does not name it. */
    private static final long MAX_DELAY_US = 5 * SECOND_US;

    /** About one stream in four shows it, so the search ends at the first. */
    @Test
    void knownBugAnswerThatEntryLimitHasDelayedNamesResolving() throws IOException {
        long delayUs = 0;
        for (int seed = 1; seed <= 100 && delayUs <= MAX_DELAY_US; seed++) {
            delayUs = measureMaxDelayAfterStateLimitUs(seed);
        }
        assertThat(delayUs).isGreaterThan(MAX_DELAY_US);
    }

    /** Returns the largest delay of an answer whose reason has changed from {@code state_limit} to {@code resolving}, or 0. */
    private static long measureMaxDelayAfterStateLimitUs(int seed) throws IOException {
        var random = new Random(seed);
        var cluster = new ScriptedCluster(seed, 3, 200, new CoordinatorSettings(2, false, MAX_TRACKED_ENTRIES));
        var hourly = RankingDefinition.fromFields(Map.of("window", "hour"));
        cluster.createRanking("hourly", new RankingDefinition(Event.WEIGHTED, hourly.window(), 2, false));
        var eventCount = new AtomicInteger();
        IntFunction<List<KeyCount>> traffic = siteIndex -> Stream.generate(() -> new KeyCount(
                        Key.of("k" + eventCount.getAndIncrement() % KEY_COUNT), 1 + random.nextInt(1 << 20)))
                .limit(2L * (siteIndex + 1))
                .toList();
        long maxDelayUs = 0;
        boolean wasAtLimit = false;
        for (int step = 0; step < 400; step++) {
            Answer answer = cluster.runStep("hourly", traffic);
            if (wasAtLimit && answer.blockedReason() == Answer.BlockedReason.RESOLVING) {
                maxDelayUs = Math.max(maxDelayUs, cluster.getDelayUs(answer, 0));
            }
            wasAtLimit = answer != null && answer.blockedReason() == Answer.BlockedReason.STATE_LIMIT;
        }
        return maxDelayUs;
    }
}
