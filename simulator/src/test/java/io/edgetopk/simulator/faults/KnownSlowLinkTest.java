package io.edgetopk.simulator.faults;

import static io.edgetopk.simulator.check.AnswerChecker.FRESHNESS_BOUND_US;
import static io.edgetopk.simulator.core.Scheduler.MILLISECOND_US;
import static io.edgetopk.simulator.core.Scheduler.SECOND_US;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.simulator.cluster.SiteNode;
import io.edgetopk.simulator.network.LinkProfile;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** An open bug: on a slow link, a ranking that has recovered from a burst of tied keys is blocked again. The test asserts that symptom. */
final class KnownSlowLinkTest {
    private static final int SITE_COUNT = 2;
    private static final int LINK_BYTES_PER_SECOND = 8_000;
    private static final int STEADY_KEY_COUNT = 20;

    /** Four ranks more than there are steady keys, so that the burst's ties decide them. */
    private static final int K = STEADY_KEY_COUNT + 4;

    /** 3 s of live answers, in steps of {@link ScriptedCluster#runStep}. */
    private static final int RECOVERY_STEP_COUNT = 30;

    /** Most streams show it, so the search ends at the first. */
    @Test
    void knownBugRankingIsBlockedAgainAfterRecoveryFromBurst() throws IOException {
        long delayUs = 0;
        for (int seed = 1; seed <= 60 && delayUs <= FRESHNESS_BOUND_US; seed++) {
            delayUs = measureMaxDelayAfterRecoveryUs(seed);
        }
        assertThat(delayUs).isGreaterThan(FRESHNESS_BOUND_US);
    }

    /** Returns the largest delay of a blocked answer after the recovery, or 0. */
    private static long measureMaxDelayAfterRecoveryUs(int seed) throws IOException {
        var random = new Random(seed);
        var cluster = new ScriptedCluster(seed, SITE_COUNT, 2, K);
        for (int siteIndex = 0; siteIndex < SITE_COUNT; siteIndex++) {
            SiteNode site = cluster.getSite(siteIndex);
            site.getHost().setProfile(new LinkProfile(MILLISECOND_US, 0, LINK_BYTES_PER_SECOND, 0));
            site.setLinkBytesPerSecond(LINK_BYTES_PER_SECOND);
            cluster.restartSite(siteIndex, cluster.copyDisk(siteIndex));
        }
        IntFunction<List<KeyCount>> traffic = siteIndex ->
                Stream.generate(() -> drawSteadyEvent(random)).limit(150).toList();
        cluster.runTraffic("default", 5 * SECOND_US, traffic);
        runBurstWithRestart(cluster, random, traffic, 1);
        cluster.runTraffic("default", 40 * SECOND_US, traffic);
        runBurstWithRestart(cluster, random, traffic, 2);
        int liveStepCount = 0;
        long maxDelayUs = 0;
        for (int step = 0; step < 300; step++) {
            Answer answer = cluster.runStep("default", traffic);
            if (liveStepCount < RECOVERY_STEP_COUNT) {
                liveStepCount = answer.status() == Answer.Status.LIVE ? liveStepCount + 1 : 0;
            } else if (answer.status() == Answer.Status.BLOCKED) {
                maxDelayUs = Math.max(maxDelayUs, cluster.getDelayUs(answer, 1));
            }
        }
        return maxDelayUs;
    }

    /** Gives each site its own new keys, each with {@code eventCount} events, and restarts one site during the resolution. */
    private static void runBurstWithRestart(
            ScriptedCluster cluster, Random random, IntFunction<List<KeyCount>> traffic, int eventCount)
            throws IOException {
        for (int siteIndex = 0; siteIndex < SITE_COUNT; siteIndex++) {
            List<KeyCount> events =
                    Stream.generate(() -> drawBurstEvent(random)).limit(200).toList();
            for (int index = 0; index < eventCount; index++) {
                cluster.appendBatch(siteIndex, events);
            }
        }
        cluster.runTraffic("default", random.nextLong(SECOND_US / 2, 2 * SECOND_US), traffic);
        cluster.getSite(0).kill(/* powerLoss= */ false);
        cluster.runTraffic(
                "default",
                random.nextLong(SECOND_US, 4 * SECOND_US),
                siteIndex -> siteIndex == 0 ? List.of() : traffic.apply(siteIndex));
        cluster.restartSite(0, cluster.copyDisk(0));
    }

    /** The keys follow Zipf's law. */
    private static KeyCount drawSteadyEvent(Random random) {
        return new KeyCount(Key.of("k" + (int) Math.pow(STEADY_KEY_COUNT + 1, random.nextDouble())), 1);
    }

    private static KeyCount drawBurstEvent(Random random) {
        byte[] bytes = new byte[100];
        random.nextBytes(bytes);
        return new KeyCount(Key.of(HexFormat.of().formatHex(bytes)), 1);
    }
}
