package io.edgetopk.simulator.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.Answer.BlockedReason;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.simulator.check.Event;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The last rounds of a block at the limit on entries must not hide that the limit has caused its delay. */
final class BlockedReasonTest {
    private static final int KEY_COUNT = 637;
    private static final int MAX_TRACKED_ENTRIES = 600;

    /** About one stream in four ends a block with rounds at sites that have room again. */
    @Test
    void answerThatEntryLimitHasDelayedNamesItUntilTheProof() throws IOException {
        int blockCount = 0;
        for (int seed = 1; seed <= 16; seed++) {
            List<BlockedReason> reasons = listReasonsAfterStateLimit(seed);
            assertThat(reasons).as("seed=%d", seed).doesNotContain(BlockedReason.RESOLVING);
            blockCount += reasons.isEmpty() ? 0 : 1;
        }
        assertThat(blockCount).isPositive();
    }

    /** Returns the reason of each blocked answer that follows one with {@code state_limit}. */
    private static List<BlockedReason> listReasonsAfterStateLimit(int seed) throws IOException {
        var random = new Random(seed);
        var cluster = new ScriptedCluster(seed, 3, 200, new CoordinatorSettings(2, false, MAX_TRACKED_ENTRIES));
        var hourly = RankingDefinition.fromFields(Map.of("window", "hour"));
        cluster.createRanking("hourly", new RankingDefinition(Event.WEIGHTED, hourly.window(), 2, false));
        var eventCount = new AtomicInteger();
        IntFunction<List<KeyCount>> traffic = siteIndex -> Stream.generate(() -> new KeyCount(
                        Key.of("k" + eventCount.getAndIncrement() % KEY_COUNT), 1 + random.nextInt(1 << 20)))
                .limit(2L * (siteIndex + 1))
                .toList();
        List<BlockedReason> reasons = new ArrayList<>();
        boolean wasAtLimit = false;
        for (int step = 0; step < 400; step++) {
            Answer answer = cluster.runStep("hourly", traffic);
            if (wasAtLimit && answer.blockedReason() != null) {
                reasons.add(answer.blockedReason());
            }
            wasAtLimit = answer != null && answer.blockedReason() == BlockedReason.STATE_LIMIT;
        }
        return reasons;
    }
}
