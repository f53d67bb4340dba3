package io.edgetopk.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import org.junit.jupiter.api.Test;

class SiteLagTest {
    private final TestCluster cluster = new TestCluster(2, new CoordinatorSettings(2, false, 100_000));

    @Test
    void lagGrowsWhileVersionsFollowAndIsUnknownOnceTheyEnd() {
        cluster.sites.forEach(site -> site.add("a", 10));
        cluster.runFor(5000);

        cluster.disconnect(cluster.sites.get(1));
        cluster.runFor(30_000);
        assertThat(cluster.getAnswer().sites().get(1).lagMs()).isGreaterThan(28_000);

        cluster.disconnect(cluster.sites.get(0));
        cluster.runFor(30_000);
        assertThat(cluster.getAnswer().sites()).extracting(Answer.Site::lagMs).containsOnly(-1L);
    }
}
