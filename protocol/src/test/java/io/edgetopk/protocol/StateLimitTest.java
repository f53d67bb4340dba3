package io.edgetopk.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.coordinator.Answer.BlockedReason;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** More tied keys than the entries and the dormant keys together may take. */
class StateLimitTest {
    @Test
    void reasonStaysWhileSitesRefillTheEntriesThatDormancyHasFreed() {
        assertThat(collectReasonsFromStateLimit(6600)).containsOnly(BlockedReason.STATE_LIMIT);
    }

    @Test
    void reasonStaysUntilTheEntriesThatDormancyHasFreedGiveAProof() {
        List<BlockedReason> reasons = collectReasonsFromStateLimit(6000);

        assertThat(reasons.stream().distinct()).containsExactly(BlockedReason.STATE_LIMIT, null);
        assertThat(reasons.subList(reasons.indexOf(null), reasons.size())).containsOnlyNulls();
    }

    /** Returns the blocked reason at every 50 ms, from the first {@code STATE_LIMIT} on. */
    private static List<BlockedReason> collectReasonsFromStateLimit(int tiedKeyCount) {
        var cluster = new TestCluster(3, new CoordinatorSettings(2, false, 100_000));
        cluster.checksRestoredReplica = false;

        for (TestSite site : cluster.sites) {
            site.linkBytesPerSecond = 10_000_000;
            cluster.restart(site);
            site.add("frequent", 10);
        }
        cluster.runFor(3000);
        for (int index = 0; index < tiedKeyCount; index++) {
            cluster.sites.get(index % 3).add("x".repeat(4000) + index, 1);
        }

        List<BlockedReason> reasons = new ArrayList<>();
        for (int step = 0; step < 300; step++) {
            cluster.sites.forEach(site -> site.add("frequent", 10));
            cluster.runFor(50);
            BlockedReason reason = cluster.getAnswer().blockedReason();
            if (reason == BlockedReason.STATE_LIMIT || !reasons.isEmpty()) {
                reasons.add(reason);
            }
        }

        return reasons;
    }

    @Test
    void nearlyTiedKeysThatFitTheCapacityAreAllWatched() {
        var cluster = new TestCluster(3, new CoordinatorSettings(1, false, 3 * 460));
        var random = new Random(1);
        for (int tick = 0; tick < 30; tick++) {
            for (int index = 0; index < 400; index++) {
                int deviation = random.nextInt(-20, 21);
                cluster.sites.get(0).add("key" + index, 100 + deviation);
                cluster.sites.get(1).add("key" + index, 100 - deviation);
                cluster.sites.get(2).add("key" + index, 100);
            }
            cluster.runFor(1000);
        }

        assertThat(cluster.getAnswer().blockedReason()).isNull();
    }

    @Test
    void idleSiteGetsNoMessagesWhileTheDormantKeysAreAtTheirLimit() {
        var cluster = new TestCluster(1, new CoordinatorSettings(50, false, 160));
        cluster.checksRestoredReplica = false;
        TestSite site = cluster.sites.get(0);
        for (int index = 0; index < 100; index++) {
            site.add("key" + index, 9);
        }
        cluster.runFor(5000);
        for (int index = 0; index < 4; index++) {
            site.add("x".repeat(4000) + index, 100);
        }
        cluster.runFor(20_000);

        cluster.sent.clear();
        cluster.runFor(6000);

        assertThat(cluster.sent).allMatch(TestCluster.Sent::isFromSite);
        assertThat(cluster.getAnswer().blockedReason()).isEqualTo(BlockedReason.STATE_LIMIT);
    }
}
