package io.edgetopk.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.coordinator.Answer.RankedKey;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import java.util.Map;
import org.junit.jupiter.api.Test;

class IdleClusterTest {
    private final TestCluster cluster = new TestCluster(2, new CoordinatorSettings(3, false, 100_000));

    @Test
    void keyThatEntersFromOneSiteBecomesExact() {
        cluster.sites.forEach(site ->
                Map.of("a", 40_000, "b", 20_000, "c", 10_000, "d", 100, "e", 10).forEach(site::add));
        cluster.runFor(15_000);

        cluster.sites.get(0).add("new", 30_000);
        cluster.runFor(10_000);

        assertThat(cluster.getAnswer().ranking()).contains(new RankedKey(Key.of("new"), 30_000, 30_000));
    }
}
