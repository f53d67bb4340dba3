package io.edgetopk.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.coordinator.state.Publication;
import io.edgetopk.protocol.message.Message.Report;
import org.junit.jupiter.api.Test;

/** Asserts the symptom of a known issue. */
class KnownStaleFlagTest {
    private static final int ONE_WAY_DELAY_MS = 150;

    @Test
    void knownBugStaleFlagIsLateAfterAFastSlew() {
        var cluster = new TestCluster(2, new CoordinatorSettings(2, false, 100_000));
        TestSite site = cluster.sites.get(0);
        cluster.sites.forEach(distantSite -> distantSite.delayMs = ONE_WAY_DELAY_MS);
        cluster.runFor(30_000);
        for (int step = 0; step < 5000; step++) {
            site.clockOffsetMs++;
            cluster.runFor(12);
        }
        cluster.runFor(10_000);
        cluster.sent.clear();
        while (cluster.sent.stream().noneMatch(sent -> sent.site() == site && sent.message() instanceof Report)) {
            cluster.runFor(1);
        }
        long ageMs = ONE_WAY_DELAY_MS + 10;
        cluster.runFor(ageMs);
        cluster.dropLinks(site);
        for (; !cluster.getAnswer().sites().get(0).stale(); ageMs++) {
            cluster.runFor(1);
        }

        assertThat(ageMs - Publication.MAX_FRESH_AGE_MS).isBetween(20L, (long) ONE_WAY_DELAY_MS + 20);
    }
}
