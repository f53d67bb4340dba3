package io.edgetopk.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.coordinator.CoordinatorProtocol;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import org.junit.jupiter.api.Test;

class RestoredKeysTest {
    /** Otherwise a restored replica needs several times the heap of the one that wrote its snapshot. */
    @Test
    void answerAndCertificateShareTheirKey() {
        var cluster = new TestCluster(1, new CoordinatorSettings(1, false, 1000));
        cluster.sites.get(0).add("x".repeat(1000), 5);
        cluster.runFor(5000);

        var restored = new CoordinatorProtocol(cluster.settings);
        restored.restoreSnapshot(cluster.coordinator.createSnapshot());

        assertThat(restored.getAnswer().orElseThrow().ranking().get(0).key())
                .isSameAs(restored.getCertificate("default", "s0")
                        .orElseThrow()
                        .getKeys()
                        .get(0));
    }
}
