package io.edgetopk.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.coordinator.state.Publication;
import io.edgetopk.protocol.message.Message.Report;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A slew of 8% is the fastest that chrony applies by default. */
class StaleFlagTest {
    private static final int ONE_WAY_DELAY_MS = 150;

    @ParameterizedTest
    @CsvSource({"5000, 10000", "5000, 0", "5000, 3000", "4700, 6000", "4400, 20000", "4100, 60000"})
    void staleFlagIsInTimeAfterAFastSlew(int gainMs, long steadyMs) {
        var cluster = new TestCluster(2, new CoordinatorSettings(2, false, 100_000));
        TestSite site = cluster.sites.get(0);
        cluster.sites.forEach(distantSite -> distantSite.delayMs = ONE_WAY_DELAY_MS);
        cluster.runFor(30_000);
        for (int step = 0; step < gainMs; step++) {
            site.clockOffsetMs++;
            cluster.runFor(12);
        }
        cluster.runFor(steadyMs);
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

        assertThat(ageMs - Publication.MAX_FRESH_AGE_MS).isLessThanOrEqualTo(1);
    }

    /** The leader's clock has whole milliseconds, so a lag of 2,000 stands for up to 2,001. */
    @Test
    void siteIsStaleOnceItsLagReachesTwoSeconds() {
        TestCluster cluster = new TestCluster(2, new CoordinatorSettings(1, false, 1000));
        cluster.sites.forEach(site -> site.add("a", 5));
        cluster.runFor(5000);
        cluster.disconnect(cluster.sites.get(1));
        while (!cluster.getAnswer().sites().get(1).stale()) {
            cluster.runFor(1);
        }
        Answer.Site site = cluster.getAnswer().sites().get(1);

        assertThat(site.lagMs()).isEqualTo(2000);
    }
}
