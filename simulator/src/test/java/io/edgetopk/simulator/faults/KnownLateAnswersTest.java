package io.edgetopk.simulator.faults;

import static io.edgetopk.simulator.check.AnswerChecker.FRESHNESS_BOUND_US;
import static io.edgetopk.simulator.core.Scheduler.MILLISECOND_US;
import static io.edgetopk.simulator.core.Scheduler.SECOND_US;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.simulator.network.Socket;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Open bugs: delays beyond 2 s that {@link Liveness} allows. Each test asserts its bug's symptom,
 * so a fix must replace it with one that expects the promise, and remove the allowance.
 */
final class KnownLateAnswersTest {
    private static final KeyCount A = new KeyCount(Key.of("a"), 1);
    private static final int TIED_SITE_COUNT = 4;
    private static final int TIED_KEY_COUNT = 301;

    @Test
    void knownBugBulkFrameOnSilentlyDroppedConnectionIsLate() throws IOException {
        assertThat(measureDelayOfBulkReportUs(/* dropsConnection= */ false)).isLessThan(FRESHNESS_BOUND_US);
        assertThat(measureDelayOfBulkReportUs(/* dropsConnection= */ true)).isGreaterThan(FRESHNESS_BOUND_US);
    }

    /** The view leaves the blocked answer with the entry that is proposed at 2 s. Only a read waits for that entry. */
    @Test
    void knownBugStreamOfCurrentViewIsLateByOneCommitWhenSiteIsLost() throws IOException {
        var cluster = new ScriptedCluster(1, 2, 2, 1);
        cluster.setCommitLatencyUs(50 * MILLISECOND_US);
        cluster.runTraffic("default", 30 * SECOND_US, siteIndex -> List.of(A, A, A));
        cluster.appendBatch(1, Collections.nCopies(5, new KeyCount(Key.of("below the border"), 1)));
        assertThat(measureMaxViewDelayUs(cluster)).isLessThan(FRESHNESS_BOUND_US);

        cluster.getSite(1).kill(/* powerLoss= */ true);
        cluster.appendBatch(0, Collections.nCopies(10_001, new KeyCount(Key.of("p"), 1)));
        cluster.appendBatch(0, Collections.nCopies(10_000, new KeyCount(Key.of("q"), 1)));

        assertThat(measureMaxViewDelayUs(cluster)).isGreaterThan(FRESHNESS_BOUND_US);
        assertThat(cluster.getRanking("default").currentAnswer().scope()).isEqualTo(Answer.Scope.REACHABLE);
    }

    /** The order depends on dormant keys, and the answer names the lost site that holds some, not the limit. */
    @Test
    void knownBugLostSiteBlocksRankingOverReachableSitesAtLowEntryLimit() throws IOException {
        int entryCount = TIED_SITE_COUNT * TIED_KEY_COUNT;
        assertThat(listReachableAnswersWhileSiteIsLost(2 * entryCount))
                .allMatch(answer -> answer.status() != Answer.Status.BLOCKED);
        assertThat(listReachableAnswersWhileSiteIsLost(entryCount / 2))
                .anyMatch(answer -> answer.blockedReason() == Answer.BlockedReason.UNREACHABLE_SITES);
    }

    /** The keys take turns across the sites, so nearly all are tied. Returns the answers from 5 to 20 s after the loss. */
    private static List<Answer> listReachableAnswersWhileSiteIsLost(int maxTrackedEntries) throws IOException {
        var settings = new CoordinatorSettings(1, false, maxTrackedEntries);
        var cluster = new ScriptedCluster(1, TIED_SITE_COUNT, 20, settings);
        var eventCount = new AtomicInteger();
        IntFunction<List<KeyCount>> traffic = siteIndex -> Stream.generate(
                        () -> new KeyCount(Key.of("k" + eventCount.getAndIncrement() % TIED_KEY_COUNT), 1))
                .limit(siteIndex + 1L)
                .toList();
        cluster.runTraffic("default", 40 * SECOND_US, traffic);
        int lostIndex = TIED_SITE_COUNT - 1;
        cluster.getSite(lostIndex).kill(/* powerLoss= */ true);
        List<Answer> answers = new ArrayList<>();
        for (int step = 0; step < 200; step++) {
            cluster.runStep("default", siteIndex -> siteIndex == lostIndex ? List.of() : traffic.apply(siteIndex));
            answers.add(cluster.getRanking("default").reachableAnswer());
        }
        return answers.subList(50, answers.size());
    }

    private static long measureDelayOfBulkReportUs(boolean dropsConnection) throws IOException {
        var random = new Random(1);
        var cluster = new ScriptedCluster(1, 2, 290, 200);
        cluster.runTraffic("default", 5 * SECOND_US, siteIndex -> List.of(A));
        cluster.appendBatch(0, ScriptedCluster.createLongKeys(random, 20));
        cluster.runTraffic("default", 10 * SECOND_US, siteIndex -> List.of(A));
        if (dropsConnection) {
            cluster.getSite(0).getHost().getSockets().forEach(Socket::dropSilently);
        }
        assertThat(cluster.getSite(0).getHost().hasUsedBulkLane()).isFalse();

        cluster.appendBatch(0, ScriptedCluster.createLongKeys(random, 150));
        long maxDelayUs = 0;
        for (int step = 0; step < 100; step++) {
            Answer answer = cluster.runStep("default", siteIndex -> List.of(A));
            maxDelayUs = Math.max(maxDelayUs, cluster.getDelayUs(answer, 0));
        }

        assertThat(cluster.getSite(0).getHost().hasUsedBulkLane()).isTrue();
        assertThat(cluster.getRanking("default").answer().status()).isEqualTo(Answer.Status.LIVE);
        return maxDelayUs;
    }

    /** Gives the first site a batch every 5 ms for 6 s. */
    private static long measureMaxViewDelayUs(ScriptedCluster cluster) {
        long maxDelayUs = 0;
        for (int step = 0; step < 1200; step++) {
            cluster.appendBatch(0, List.of(A));
            cluster.runFor(5 * MILLISECOND_US);
            maxDelayUs = Math.max(
                    maxDelayUs, cluster.getDelayUs(cluster.getRanking("default").currentAnswer(), 0));
        }
        return maxDelayUs;
    }
}
