package io.edgetopk.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.coordinator.Answer.BlockedReason;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** More tied keys than the entries and the dormant keys together may take. */
class StateLimitTest {
    @Test
    void reasonStaysWhileSitesRefillTheEntriesThatDormancyHasFreed() {
        var cluster = new TestCluster(3, new CoordinatorSettings(2, false, 100_000));
        cluster.checksRestoredReplica = false;

        for (TestSite site : cluster.sites) {
            site.linkBytesPerSecond = 10_000_000;
            cluster.restart(site);
            site.add("frequent", 10);
        }
        cluster.runFor(3000);
        for (int index = 0; index < 6000; index++) {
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

        assertThat(reasons.stream().distinct()).containsExactly(BlockedReason.STATE_LIMIT);
    }
}
