package io.edgetopk.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import org.junit.jupiter.api.Test;

/** The first seconds of counts that are below the number of sites, so that the borders are 0 and the sites state every key. */
class SparseStartTest {
    private static final int K = 6;
    private static final int SITE_COUNT = 120;

    private final TestCluster cluster = new TestCluster(SITE_COUNT, new CoordinatorSettings(K, false, 1_000_000));
    private int stepCount;

    SparseStartTest() {
        cluster.checksRestoredReplica = false;
    }

    @Test
    void rankedKeysAreNamedWithoutARoundAndTheOthersStayLocators() {
        sendTraffic(35);

        Certificate certificate =
                cluster.coordinator.getCertificate("default", "s0").orElseThrow();
        assertThat(certificate.getBorder()).isZero();
        assertThat(certificate.getKeys()).filteredOn(Key::isLocator).hasSizeGreaterThan(20);
        assertThat(cluster.getAnswer().status()).isEqualTo(Answer.Status.LIVE);
        assertThat(cluster.getAnswer().ranking()).hasSize(K);
        assertThat(cluster.coordinator.getStatistics().rounds()).isZero();
    }

    /** In each step of 100 ms, each site has a key of its own, and each of the ranked keys reaches three more sites. */
    private void sendTraffic(int endStep) {
        for (; stepCount < endStep; stepCount++) {
            cluster.sites.forEach(site -> site.add("/missing/objects/" + site.id + "/" + stepCount, 1));
            for (int index = 0; index < 3 * K; index++) {
                cluster.sites.get((3 * K * stepCount + index) % SITE_COUNT).add("/failing/objects/" + index % K, 1);
            }
            cluster.runFor(100);
        }
    }
}
