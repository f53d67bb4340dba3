package io.edgetopk.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.LateSite.Cause;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.message.Message;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LateSiteTest {
    private final TestCluster cluster = new TestCluster(3, new CoordinatorSettings(1, false, 100_000));
    private final TestSite first = cluster.sites.get(0);

    @BeforeEach
    void runWithoutFaults() {
        cluster.checksRestoredReplica = false;
        runTraffic(30);
        assertThat(cluster.lateSites).isEmpty();
    }

    @Test
    void delayedReportIsDueToTheLink() {
        first.delayMs = 1100;
        runTraffic(4);

        assertThat(cluster.lateSites).isNotEmpty().allMatch(late -> isOfFirstSite(late, Cause.LINK));
    }

    @Test
    void slowReadIsDueToTheSite() {
        first.readDelayMs = 1100;
        runTraffic(4);

        assertThat(cluster.lateSites).isNotEmpty().allMatch(late -> isOfFirstSite(late, Cause.SITE));
    }

    @Test
    void slowLogIsDueToTheCommit() {
        cluster.commitDelayMs = 900;
        runTraffic(4);

        assertThat(cluster.lateSites).isNotEmpty().allMatch(late -> late.cause() == Cause.COMMIT);
    }

    @Test
    void unprovedOrderIsDueToTheRound() {
        cluster.extraDelayMs = (site, message) -> message instanceof Message.PlanUpdate ? 900 : 0;
        cluster.sites.forEach(site -> site.add("below the border", 1));
        first.add("c", 1_000_000);
        cluster.sites.get(1).add("below the border", 1_000_000);
        cluster.runFor(5000);

        assertThat(cluster.lateSites).isNotEmpty().allMatch(late -> late.cause() == Cause.ROUND);
    }

    private boolean isOfFirstSite(LateSite late, Cause cause) {
        return late.siteId().equals(first.id) && late.cause() == cause && late.delayMs() > 2000;
    }

    private void runTraffic(int seconds) {
        for (int second = 0; second < seconds; second++) {
            for (TestSite site : cluster.sites) {
                site.add("a", 3000);
                site.add("b", 1000);
            }
            cluster.runFor(1000);
        }
    }
}
