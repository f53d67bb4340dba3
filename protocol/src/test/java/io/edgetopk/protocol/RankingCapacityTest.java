package io.edgetopk.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.Commands;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.RankingDefinition;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Rankings beyond the memory or the links are refused, and do not block the others. */
class RankingCapacityTest {
    @Test
    void refusesTheRankingWhoseReserveDoesNotFit() {
        TestCluster cluster = startCluster(2, new CoordinatorSettings(100, false, 3600));
        createRanking(cluster, "second", Map.of());

        assertThat(findRefusal(cluster, "third", Map.of())).isEmpty();
        assertThat(findRefusal(cluster, "third", Map.of("k", 101)))
                .get()
                .asString()
                .contains("it needs 1212 entries", "reserve 2400 of --max-tracked-entries=3600");
        assertThat(findRefusal(cluster, "third", Map.of("window", "hour"))).isPresent();
        assertThat(findRefusal(cluster, "third", Map.of("k", 5000, "sites", Map.of("region", "none"))))
                .isEmpty();
        assertThat(findRefusal(cluster, "second", Map.of("k", 200))).isEmpty();
        assertThat(findRefusal(cluster, "second", Map.of("k", 201))).isPresent();
    }

    @Test
    void refusesTheRankingThatDoesNotFitTheSlowestLink() {
        TestCluster cluster = startCluster(2, new CoordinatorSettings(100, false, 1_000_000));
        TestSite slowSite = cluster.sites.get(1);
        slowSite.linkBytesPerSecond = 8000;
        cluster.restart(slowSite);
        cluster.runFor(2000);

        assertThat(findRefusal(cluster, "large", Map.of("k", 7900))).isEmpty();
        assertThat(findRefusal(cluster, "large", Map.of("k", 9000)))
                .get()
                .asString()
                .contains("link of site s1", "72 kbit/s", "--link-kbit=64");
    }

    /** As after more sites have joined, or the limit has been lowered. */
    @Test
    void oldestRankingStaysLiveWhileTheReservesExceedTheLimit() {
        TestCluster cluster = startCluster(2, new CoordinatorSettings(50, false, 2000));
        for (int number = 0; number < 30; number++) {
            createRanking(cluster, "r" + number, Map.of("k", 50));
        }
        for (int rank = 1; rank <= 400; rank++) {
            for (TestSite site : cluster.sites) {
                site.add("key" + rank, 4000 / rank);
            }
        }
        cluster.runFor(8000);

        assertThat(cluster.getAnswer().status()).isEqualTo(Answer.Status.LIVE);
        assertThat(cluster.getAnswer().ranking()).hasSize(50);
    }

    @Test
    void keysThatNoTwoSitesShareTakeMoreOfTheMemory() {
        assertThat(countEntriesOfTiedKeys(/* areShared= */ true)).isGreaterThanOrEqualTo(10 * 500);
        assertThat(countEntriesOfTiedKeys(/* areShared= */ false)).isBetween(1000L, 2000L);
    }

    @Test
    void publishesTheLargestNumberOfRankings() {
        TestCluster cluster = startCluster(1, new CoordinatorSettings(1, false, 1_000_000));
        for (int number = 1; number < RankingCatalog.MAX_RANKINGS; number++) {
            createRanking(cluster, "r" + number, Map.of("k", 1));
        }
        cluster.runFor(2000);
        cluster.sites.get(0).add("a", 5);
        cluster.failOver();
        cluster.runFor(4000);

        assertThat(cluster.coordinator.getRankings().values())
                .hasSize(256)
                .allMatch(ranking -> ranking.answer().status() == Answer.Status.LIVE
                        && ranking.answer().ranking().size() == 1);
        assertThat(cluster.commit(Commands.putRanking("more", RankingDefinition.fromFields(Map.of()))))
                .contains("the cluster has reached its limit of 256 rankings");
    }

    /** A window has no dormant keys, and each key is at half of the sites or at one, so the proof needs an entry for every key. */
    private static long countEntriesOfTiedKeys(boolean areShared) {
        TestCluster cluster = startCluster(10, new CoordinatorSettings(1, false, 20_000, 20_000));
        cluster.commit(Commands.deleteRanking(RankingDefinition.DEFAULT_NAME));
        createRanking(cluster, "tied", Map.of("k", 2, "window", "1h"));
        cluster.runFor(2000);
        for (TestSite site : cluster.sites) {
            for (int index = 0; index < 500; index++) {
                site.add((areShared ? "half" + cluster.sites.indexOf(site) % 2 : site.id) + "/" + index, 1);
            }
        }
        cluster.runFor(15_000);
        return cluster.coordinator.getStatistics().trackedEntries();
    }

    private static TestCluster startCluster(int siteCount, CoordinatorSettings settings) {
        TestCluster cluster = new TestCluster(siteCount, settings);
        cluster.checksRestoredReplica = false;
        cluster.runFor(2000);
        return cluster;
    }

    private static void createRanking(TestCluster cluster, String name, Map<String, ?> fields) {
        assertThat(cluster.commit(Commands.putRanking(name, RankingDefinition.fromFields(fields))))
                .isEmpty();
    }

    private static Optional<String> findRefusal(TestCluster cluster, String name, Map<String, ?> fields) {
        return cluster.coordinator.getCapacity().findRefusal(name, RankingDefinition.fromFields(fields));
    }
}
