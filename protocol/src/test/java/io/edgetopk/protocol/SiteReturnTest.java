package io.edgetopk.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.Commands;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.message.Message;
import io.edgetopk.protocol.ranking.RankingDefinition;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The first seconds of the session of a site that was unreachable. */
class SiteReturnTest {
    private final TestCluster cluster = new TestCluster(2, new CoordinatorSettings(2, false, 100_000));
    private final TestSite site = cluster.sites.get(1);

    /** The other site's window passes this site's last event between the resume and the first report. */
    @ParameterizedTest
    @ValueSource(ints = {6000, 7000, 8000})
    void windowThatExpiresDuringTheHandshakeClosesNoLink(int outageMs) {
        cluster.commit(
                Commands.putRanking("recent", RankingDefinition.fromFields(Map.of("window", "10s", "step", "1s"))));
        cluster.runFor(2000);
        cluster.sites.forEach(each -> each.add("a", 5));
        cluster.runFor(2000);
        cluster.disconnect(site);
        cluster.runFor(outageMs);

        restartWithLateResume(3000);
        cluster.runFor(3000);

        assertThat(cluster.closeReasons).isEmpty();
        cluster.coordinator
                .getRankings()
                .values()
                .forEach(ranking -> assertThat(ranking.answer().status()).isEqualTo(Answer.Status.LIVE));
    }

    @Test
    void lateResumeLeavesTheSiteStaleForTwoTicksAtMost() {
        cluster.disconnect(site);
        cluster.runFor(3000);

        restartWithLateResume(2500);
        cluster.runFor(2200);

        assertThat(cluster.getAnswer().status()).isEqualTo(Answer.Status.LIVE);
    }

    /** Returns when the site has read the resume and the first plans, {@code delayMs} after they were sent. */
    private void restartWithLateResume(long delayMs) {
        cluster.extraDelayMs = (receiver, message) -> receiver == site ? delayMs : 0;
        cluster.sent.clear();
        cluster.restart(site);
        while (cluster.sent.stream().noneMatch(sent -> sent.message() instanceof Message.Resume)) {
            cluster.runFor(1);
        }
        cluster.extraDelayMs = (receiver, message) -> 0;
        cluster.runFor(delayMs + site.delayMs);
    }

    @Test
    void tickShortensAfterSlowCommitsBeforeANewSessionHasARoundTrip() {
        var cluster = new TestCluster(1, new CoordinatorSettings(1, false, 100_000));
        TestSite site = cluster.sites.get(0);
        cluster.runFor(6000);
        cluster.commitDelayMs = 2100;
        cluster.runFor(12_000);
        assertThat(cluster.coordinator.getStatistics().tickMs()).isEqualTo(2250);

        cluster.commitDelayMs = 10;
        cluster.restart(site);
        cluster.runFor(7000);

        assertThat(cluster.coordinator.getStatistics().tickMs()).isEqualTo(1000);
    }
}
