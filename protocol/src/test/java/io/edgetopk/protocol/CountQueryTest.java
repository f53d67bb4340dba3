package io.edgetopk.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.certificate.Limits;
import io.edgetopk.protocol.certificate.PlanCodec;
import io.edgetopk.protocol.codec.Payload;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.coordinator.SiteCount;
import io.edgetopk.protocol.message.Message;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CountQueryTest {
    private final TestCluster cluster = new TestCluster(3, new CoordinatorSettings(1, false, 100_000));

    @BeforeEach
    void addEvents() {
        cluster.sites.forEach(site -> site.add("top", 100_000));
        cluster.runFor(5_000);
        // The borders are now far above these counts.
        for (int index = 0; index < cluster.sites.size(); index++) {
            cluster.sites.get(index).add("rare", 103L + index);
        }
        cluster.runFor(5_000);
    }

    @Test
    void countsAnUntrackedKeyExactlyWithOneExchangeASite() {
        cluster.sent.clear();
        assertThat(cluster.queryCounts("rare"))
                .containsExactly(countExactly(0, 103), countExactly(1, 104), countExactly(2, 105));
        assertThat(cluster.sent)
                .filteredOn(sent ->
                        sent.message() instanceof Message.CountQuery || sent.message() instanceof Message.CountReply)
                .hasSize(6);
        assertThat(cluster.queryCounts("absent"))
                .containsExactly(countExactly(0, 0), countExactly(1, 0), countExactly(2, 0));
    }

    @Test
    void siteThatDoesNotReplyContributesBoundsOnItsTrueCount() {
        cluster.extraDelayMs =
                (site, message) -> site.id.equals("s2") && message instanceof Message.CountQuery ? 60_000 : 0;
        for (var expected : List.of(Map.entry("rare", 105L), Map.entry("top", 100_000L))) {
            List<SiteCount> counts = cluster.queryCounts(expected.getKey());
            assertThat(counts.get(0).countMin()).isEqualTo(counts.get(0).countMax());
            assertThat(expected.getValue())
                    .isBetween(counts.get(2).countMin(), counts.get(2).countMax());
            assertThat(counts).extracting(SiteCount::stale).containsExactly(false, false, true);
            assertThat(counts.get(2).total()).isEqualTo(100_105);
            assertThat(counts.get(2).countMin() > 0).isEqualTo(expected.getKey().equals("top"));
        }
    }

    @Test
    void queriesWithLongKeysTakeAQuarterOfASlowLink() {
        TestSite slowSite = cluster.sites.get(2);
        slowSite.linkBytesPerSecond = 8000;
        cluster.restart(slowSite);
        cluster.runFor(5000);
        cluster.sent.clear();
        long startMs = cluster.getNowMs();

        List<SiteCount> lastCounts = List.of();
        for (int index = 0; index < 8; index++) {
            lastCounts = cluster.queryCounts("x".repeat(1000) + index);
        }

        int byteCount = cluster.sent.stream()
                .filter(sent -> sent.site() == slowSite && sent.message() instanceof Message.CountQuery)
                .mapToInt(TestCluster.Sent::byteCount)
                .sum();
        assertThat(byteCount).isBetween(2000, (int) (2 * (cluster.getNowMs() - startMs + 1000) + 1010));
        assertThat(lastCounts.get(0).stale()).isFalse();
        cluster.runFor(3000);
        assertThat(cluster.queryCounts("rare")).contains(countExactly(2, 105));
    }

    private SiteCount countExactly(int siteIndex, long count) {
        TestSite site = cluster.sites.get(siteIndex);
        return new SiteCount(site.id, count, count, site.getWatermark(), Map.of(), site.getWatermark(), false, null);
    }

    @Test
    void countOfAHeldCutIsStale() {
        TestSite slowSite = cluster.sites.get(2);
        // The ranking soon goes on without slowSite, so the plans after the one that holds the cut are late too.
        Set<TestSite> delayedSites = new HashSet<>(Set.of(slowSite));
        cluster.extraDelayMs = (site, message) -> {
            boolean isDelayed = message instanceof Message.PlanUpdate && delayedSites.contains(site);
            if (message instanceof Message.PlanUpdate update && holdsCut(update)) {
                delayedSites.add(site);
            }
            return isDelayed ? 5000 : 0;
        };
        // Each of these keys needs slowSite's count, so no round ends with a proof.
        for (int index = 0; index < 100 && !isCutHeld("s0"); index++) {
            cluster.sites.get(0).add("rival" + index, 299_999);
            cluster.runFor(200);
        }
        assertThat(isCutHeld("s0")).isTrue();
        cluster.sites.get(0).add("rare", 1000);
        cluster.runFor(2500);

        SiteCount count = cluster.queryCounts("rare").get(0);

        assertThat(count.watermark()).isLessThan(cluster.sites.get(0).getWatermark());
        assertThat(count.stale()).isTrue();
    }

    private static boolean holdsCut(Message.PlanUpdate update) {
        return PlanCodec.readLimits(new Payload(update.plans().get(0).plan(), List.of()))
                .filter(Limits::holdCut)
                .isPresent();
    }

    private boolean isCutHeld(String siteId) {
        return cluster.coordinator
                .getCertificate("default", siteId)
                .orElseThrow()
                .limits()
                .holdCut();
    }
}
