package io.edgetopk.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.message.Message;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** The leader's own delay is no fault of a site. */
class BusyLeaderTest {
    private static final CoordinatorSettings SETTINGS = new CoordinatorSettings(1, false, 100_000);

    @Test
    void reportsThatWaitForTheLeaderLeaveTheSitesReachableAndOnSchedule() {
        var cluster = new TestCluster(2, SETTINGS);
        cluster.runFor(30_000);
        cluster.sent.clear();

        cluster.uplinkDelayMs = frame -> 1500;
        cluster.coordinator.setQueueDelayMs(1500);

        assertSitesStayReachable(cluster, 10_000);
        // Each site is told once of the tick in which the leader can catch up, and no clock is corrected.
        assertThat(cluster.sent.stream()
                        .map(TestCluster.Sent::message)
                        .filter(Message.Schedule.class::isInstance)
                        .map(message -> ((Message.Schedule) message).tickMs()))
                .containsExactly(1750, 1750);
        assertThat(cluster.lateSites).isNotEmpty().allMatch(late -> late.cause() == LateSite.Cause.COMMIT);
    }

    @Test
    void timeoutOfAnInheritedSiteStartsWithItsSession() {
        var cluster = new TestCluster(1, SETTINGS);
        cluster.sites.get(0).delayMs = 300;
        cluster.runFor(5000);
        cluster.commitDelayMs = 300;

        cluster.failOver();
        cluster.runFor(300);
        cluster.commitDelayMs = 700;

        assertSitesStayReachable(cluster, 3000);
    }

    @Test
    void manySessionsOpenInSeveralSteps() {
        var cluster = new TestCluster(300, SETTINGS);
        cluster.checksRestoredReplica = false;
        cluster.sent.clear();

        cluster.reelectLeader();
        cluster.runFor(500);

        assertThat(cluster.sent.stream()
                        .filter(sent -> sent.message() instanceof Message.Resume)
                        .collect(Collectors.groupingBy(TestCluster.Sent::timeMs, Collectors.counting())))
                .hasSizeGreaterThan(1);
        assertThat(cluster.getAnswer().status()).isEqualTo(Answer.Status.LIVE);
    }

    private static void assertSitesStayReachable(TestCluster cluster, long durationMs) {
        for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 50) {
            cluster.runFor(50);
            assertThat(cluster.coordinator.getSites()).allMatch(site -> site.reachable());
        }
    }
}
