package io.edgetopk.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.Answer.Status;
import io.edgetopk.protocol.coordinator.Commands;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A site with the offsets of more nearly equal keys than a site may track goes away. With 3 sites the coordinator keeps
 * every site's offsets, and with 12 it has dropped those of most keys.
 */
class DormantOffsetsScenarioTest {
    private static final int ENTRIES_PER_SITE = 200;

    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(ints = {3, 12})
    void resetOfASiteThatStaysAwayLeavesTheRankingLive(int siteCount) {
        TestCluster cluster = playSegmentsAndLoseFirstSite(siteCount);
        cluster.commit(Commands.reset("s0"));
        cluster.runFor(siteCount == 3 ? 1500 : 20_000);
        assertCountsNewEvent(cluster);
    }

    @Test
    void reachableRankingIsProvedWithoutReactivatingAllKeys() {
        TestCluster cluster = playSegmentsAndLoseFirstSite(3);
        cluster.failOver();
        cluster.runFor(3000);
        assertCountsNewEvent(cluster);
        Answer reachable = cluster.getReachableAnswer();
        assertThat(reachable.status()).isEqualTo(Status.LIVE);
        assertThat(reachable.excludedSites()).containsExactly("s0");
    }

    @Test
    void lostSiteWithDroppedOffsetsDelaysNoOtherAndCausesNoTraffic() {
        TestCluster cluster = playSegmentsAndLoseFirstSite(12);
        cluster.runFor(12_000);
        cluster.sent.clear();
        cluster.runFor(8000);
        assertCountsNewEvent(cluster);
        assertThat(cluster.getReachableAnswer().blockedBy()).containsExactly("s0");
        assertThat(cluster.sent).allMatch(sent -> sent.byteCount() < 100);
    }

    private TestCluster playSegmentsAndLoseFirstSite(int siteCount) {
        TestCluster cluster =
                new TestCluster(siteCount, new CoordinatorSettings(2, false, siteCount * ENTRIES_PER_SITE));
        for (int segment = 0; segment < 80 * siteCount + 60; segment++) {
            for (TestSite site : cluster.sites) {
                site.add("/live/segment-" + segment + ".m4s", 1000 + random.nextInt(50));
            }
            cluster.runFor(100);
        }
        cluster.runFor(3000);
        assertThat(cluster.getAnswer().status()).isEqualTo(Status.LIVE);
        cluster.disconnect(cluster.sites.get(0));
        cluster.runFor(3000);
        return cluster;
    }

    private static void assertCountsNewEvent(TestCluster cluster) {
        TestSite site = cluster.sites.get(1);
        site.add("small", 1);
        cluster.runFor(2000);
        assertThat(cluster.getAnswer().sites().get(1).watermark()).isEqualTo(site.getWatermark());
    }
}
