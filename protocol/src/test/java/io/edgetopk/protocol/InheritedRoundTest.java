package io.edgetopk.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.certificate.Entry;
import io.edgetopk.protocol.certificate.SlackLevel;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.Commands;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.message.Message;
import io.edgetopk.protocol.ranking.RankingDefinition;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A new leader whose predecessor has failed in a round. */
class InheritedRoundTest {
    private static final int K = 20;

    private final TestCluster cluster = new TestCluster(3, new CoordinatorSettings(K, false, 100_000));

    @Test
    void firstPlanIsTheRoundAndChangesNoOtherRule() {
        for (int step = 0; step < 100; step++) {
            for (int rank = 1; rank <= 2 * K; rank++) {
                for (TestSite site : cluster.sites) {
                    site.add("key" + rank, 100_000 / rank);
                }
            }
            cluster.runFor(100);
        }
        cluster.runFor(3000);
        cluster.extraDelayMs = (site, message) -> message instanceof Message.PlanUpdate ? 60_000 : 0;
        cluster.sites.get(0).add("surprise", 3 * 100 * 100_000 / K - 100_000);
        cluster.runFor(1600);
        assertThat(cluster.getAnswer().sites().get(0).watermark())
                .isLessThan(cluster.sites.get(0).getWatermark());
        List<Entry> inherited = listEntries();

        cluster.extraDelayMs = (site, message) -> 0;
        cluster.failOver();
        cluster.sent.clear();
        while (cluster.getAnswer().status() != Answer.Status.LIVE) {
            cluster.runFor(1);
            assertThat(cluster.getNowMs()).isLessThan(20_000);
        }

        assertThat(cluster.sent)
                .filteredOn(
                        sent -> sent.message() instanceof Message.PlanUpdate && sent.timeMs() < cluster.getNowMs() - 1)
                .as("the plans before the proof")
                .hasSize(cluster.sites.size());
        assertThat(listEntries())
                .filteredOn(entry -> entry.guard() != SlackLevel.EXACT)
                .allMatch(entry -> inherited.stream()
                        .anyMatch(old ->
                                old.key().equals(entry.key()) && old.getRule().equals(entry.getRule())));
        assertThat(listEntries()).filteredOn(Entry::isWatched).hasSizeGreaterThan(K);
    }

    @Test
    void firstPlansOfManyProvedRankingsTakeSeveralTicks() {
        TestCluster large = new TestCluster(40, new CoordinatorSettings(1, false, 1_000_000));
        large.checksRestoredReplica = false;
        int rankingCount = 30;
        for (int index = 1; index < rankingCount; index++) {
            large.commit(Commands.putRanking(
                    "ranking-" + index, RankingDefinition.fromFields(Map.of("window", "1h", "k", 1))));
        }
        sendTraffic(large, 8000);

        large.failOver();
        sendTraffic(large, 500);
        assertThat(large.getAnswer().status()).isEqualTo(Answer.Status.LIVE);
        assertThat(large.coordinator.getStatistics().plans()).isEqualTo(25);
        sendTraffic(large, 2000);
        assertThat(large.coordinator.getStatistics().plans()).isGreaterThanOrEqualTo(rankingCount);
    }

    private static void sendTraffic(TestCluster target, long durationMs) {
        for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 500) {
            for (TestSite site : target.sites) {
                site.add("first", 1000);
                site.add("second", 900);
            }
            target.runFor(500);
        }
    }

    private List<Entry> listEntries() {
        return List.copyOf(cluster.coordinator
                .getCertificate("default", "s1")
                .orElseThrow()
                .copy()
                .entries());
    }
}
