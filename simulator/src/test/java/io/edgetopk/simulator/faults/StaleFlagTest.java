package io.edgetopk.simulator.faults;

import static io.edgetopk.simulator.check.AnswerChecker.FRESHNESS_BOUND_US;
import static io.edgetopk.simulator.core.Scheduler.MILLISECOND_US;
import static io.edgetopk.simulator.core.Scheduler.SECOND_US;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.coordinator.Answer;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A delayed frame makes a site neither fresh nor stale for longer than it is. */
final class StaleFlagTest {
    private static final List<KeyCount> STEADY_EVENTS = List.of(new KeyCount(Key.of("steady"), 1));

    /** The tick changes in the first 30 s, so some of these pauses delay a schedule. The longest ends the session. */
    @ParameterizedTest
    @ValueSource(ints = {3000, 4500, 13_000})
    void siteIsFreshAndReachableWithinTwoSecondsOfItsPause(int pauseMs) throws IOException {
        for (long startUs = SECOND_US; startUs < 30 * SECOND_US; startUs += 1700 * MILLISECOND_US) {
            var cluster = new ScriptedCluster(1, 2, 80, 10);
            cluster.runTraffic("default", startUs, siteIndex -> STEADY_EVENTS);
            cluster.getSite(0).getProcess().pause();
            cluster.runFor(pauseMs * MILLISECOND_US);
            cluster.getSite(0).getProcess().resume();
            cluster.runTraffic("default", FRESHNESS_BOUND_US, siteIndex -> STEADY_EVENTS);

            assertThat(cluster.runTraffic("default", 8 * SECOND_US, siteIndex -> STEADY_EVENTS))
                    .as("startUs=%d", startUs)
                    .flatExtracting(Answer::sites)
                    .allMatch(site -> site.reachable() && !site.stale());
        }
    }

    /** Datagrams of later ticks overtake the report, whose age must still refer to its own tick. */
    @Test
    void bulkReportThatLaterTicksOvertakeIsStaleInTime() throws IOException {
        var random = new Random(1);
        var cluster = new ScriptedCluster(1, 1, 20, 200);
        cluster.runTraffic("default", 5 * SECOND_US, siteIndex -> STEADY_EVENTS);
        cluster.appendBatch(0, ScriptedCluster.createLongKeys(random, 20));
        cluster.runTraffic("default", 30 * SECOND_US, siteIndex -> STEADY_EVENTS);
        cluster.getSite(0).getHost().getSockets().forEach(socket -> socket.setStreamDelayUs(2 * SECOND_US));

        cluster.appendBatch(0, ScriptedCluster.createLongKeys(random, 150));

        for (int step = 0; step < 100; step++) {
            Answer answer = cluster.runStep("default", siteIndex -> STEADY_EVENTS);
            if (!answer.sites().get(0).stale()) {
                assertThat(cluster.getDelayUs(answer, 0)).isLessThanOrEqualTo(FRESHNESS_BOUND_US);
            }
        }
        assertThat(cluster.getSite(0).getHost().hasUsedBulkLane()).isTrue();
        assertThat(cluster.getRanking("default").answer().ranking()).hasSize(171);
    }
}
