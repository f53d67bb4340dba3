package io.edgetopk.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.message.Message;
import java.util.List;
import org.junit.jupiter.api.Test;

class HeldCutTest {
    @Test
    void roundForOneSlowSiteDelaysNoRoundOfTheOthers() {
        var cluster = new TestCluster(20, new CoordinatorSettings(4, false, 100_000));
        cluster.checksRestoredReplica = false;
        TestSite slowSite = cluster.sites.get(19);
        cluster.sites.forEach(site -> List.of("a", "b", "c").forEach(key -> site.add(key, 1000)));
        cluster.sites.forEach(
                site -> site.add("top", 100_000)); // With this total, later events do not change the border share.
        cluster.runFor(8000);
        cluster.extraDelayMs =
                (site, message) -> site == slowSite && message instanceof Message.PlanUpdate ? 60_000 : 0;
        cluster.sent.clear();

        // The other sites report these keys exactly, so only the border of slowSite leaves their order open.
        cluster.sites.subList(0, 19).forEach(site -> List.of("d", "e").forEach(key -> site.add(key, 1100)));
        for (int step = 0; step < 20 && cluster.sent.stream().allMatch(TestCluster.Sent::isFromSite); step++) {
            cluster.runFor(100);
        }
        List.of("f", "g").forEach(key -> cluster.sites.get(0).add(key, 30_000));
        cluster.runFor(2000);

        assertThat(cluster.coordinator
                        .getCertificate("default", "s1")
                        .orElseThrow()
                        .getKeys())
                .contains(Key.of("f"));
    }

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
