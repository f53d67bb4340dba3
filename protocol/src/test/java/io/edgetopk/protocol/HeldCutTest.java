package io.edgetopk.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.message.Message;
import org.junit.jupiter.api.Test;

class HeldCutTest {
    @Test
    void proofsDuringAnOpenRoundKeepTheSitesFromHoldingTheirCuts() {
        var cluster = new TestCluster(3, new CoordinatorSettings(1, false, 100_000));
        TestSite slowSite = cluster.sites.get(2);
        cluster.sites.forEach(site -> site.add("a", site == slowSite ? 100 : 10_000));
        for (int index = 0; index < 400; index++) { // With this total, later events do not change the border share.
            cluster.sites.get(index % 2).add("key" + index, 1000);
        }
        cluster.runFor(3000);

        // The round for this key stays open without slowSite, although the other replies prove the ranking.
        cluster.extraDelayMs =
                (site, message) -> site == slowSite && message instanceof Message.PlanUpdate ? 60_000 : 0;
        cluster.sites.get(0).add("b", 18_000);
        cluster.runFor(5000);
        cluster.sites.get(0).add("c", 18_000);
        cluster.runFor(1500);
        cluster.disconnect(slowSite);

        for (int step = 0; step < 300; step++) {
            cluster.runFor(10);
            assertThat(cluster.coordinator
                            .getCertificate("default", "s1")
                            .orElseThrow()
                            .limits()
                            .holdCut())
                    .as("holdCut at nowMs=%d", cluster.getNowMs())
                    .isFalse();
        }
    }
}
