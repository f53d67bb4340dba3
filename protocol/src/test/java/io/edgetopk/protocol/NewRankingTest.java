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
import org.junit.jupiter.params.provider.CsvSource;

/** The first reports of a ranking that is created in a running cluster. */
class NewRankingTest {
    private final TestCluster cluster = new TestCluster(4, new CoordinatorSettings(2, false, 100_000));

    @ParameterizedTest
    @CsvSource({"0, 0, 1", "0, -30000, 1", "1500, 0, 1", "3000, 0, 0", "3000, 30000, 0"})
    void onlyTheDelayOfACatalogMakesItLate(long delayMs, long leaderErrorMs, int expectedTimelyCount) {
        TestSite site = cluster.sites.get(0);
        cluster.leaderEpochOffsetMs = leaderErrorMs;
        cluster.runFor(5000);
        cluster.extraDelayMs = (receiver, message) -> receiver == site ? delayMs : 0;

        cluster.commit(Commands.putRanking("recent", RankingDefinition.fromFields(Map.of("window", "1h"))));
        cluster.runFor(5000);

        assertThat(site.registration.catalog().findEntry("recent")).isPresent();
        assertThat(site.timelyCatalogCount).isEqualTo(expectedTimelyCount);
    }

    @Test
    void catalogThatIsDelayedTogetherWithTheResumeIsLate() {
        TestSite site = cluster.sites.get(0);
        cluster.runFor(5000);
        cluster.extraDelayMs = (receiver, message) -> receiver == site ? 7000 : 0;
        cluster.disconnect(site);
        cluster.connect(site);
        cluster.runFor(500);

        cluster.commit(Commands.putRanking("recent", RankingDefinition.fromFields(Map.of("window", "1h"))));
        cluster.runFor(8000);

        assertThat(site.registration.catalog().findEntry("recent")).isPresent();
        assertThat(site.timelyCatalogCount).isZero();
    }

    /** The leader's error is given for the site's previous session, for the creation and for the site's return. */
    @ParameterizedTest
    @CsvSource({
        "0, 0, 0, 0",
        "1500, 1500, 1500, 0",
        "-30000, -30000, -30000, 0",
        "0, 30000, 0, 1",
        "5000, 5000, 0, 1",
        "0, 5000, 5000, 1"
    })
    void returningSiteDistrustsTheCreationTimeOfALeaderThatIsAhead(
            long previousErrorMs, long creationErrorMs, long returnErrorMs, int expectedUndatedCount) {
        TestSite site = cluster.sites.get(0);
        cluster.runFor(5000);
        cluster.leaderEpochOffsetMs = previousErrorMs;
        cluster.runFor(5000);
        cluster.disconnect(site);
        cluster.leaderEpochOffsetMs = creationErrorMs;
        cluster.runFor(1000);
        cluster.commit(Commands.putRanking("recent", RankingDefinition.fromFields(Map.of("window", "1h"))));
        cluster.leaderEpochOffsetMs = returnErrorMs;
        cluster.runFor(10_000);

        cluster.connect(site);
        cluster.runFor(5000);

        assertThat(site.registration.catalog().findEntry("recent")).isPresent();
        assertThat(site.undatedCatalogCount).isEqualTo(expectedUndatedCount);
    }

    @Test
    void updateOfALargeCatalogHasOnlyTheChangedRanking() {
        cluster.checksRestoredReplica = false;
        for (int index = 0; index < 40; index++) {
            cluster.sent.clear();
            cluster.commit(
                    Commands.putRanking("ranking-" + index, RankingDefinition.fromFields(Map.of("window", "1h"))));
            cluster.runFor(50);
        }
        assertThat(cluster.sent)
                .filteredOn(sent -> sent.message() instanceof Message.CatalogUpdate)
                .hasSize(cluster.sites.size())
                .allMatch(sent -> sent.byteCount() < 300);
        cluster.commit(Commands.deleteRanking("ranking-7"));
        cluster.commit(Commands.reset("s0"));
        cluster.runFor(1000);

        assertThat(cluster.sites)
                .allMatch(site -> site.registration.catalog().equals(cluster.coordinator.getCatalog()));
    }

    /** The second update omits the changed ranking, which a site that applied it to its older catalog would never see. */
    @Test
    void siteThatHasMissedAnUpdateAsksForTheWholeCatalog() {
        TestSite site = cluster.sites.get(0);
        cluster.commit(Commands.putRanking("recent", RankingDefinition.fromFields(Map.of("window", "1h", "k", 2))));
        cluster.runFor(3000);
        cluster.extraDelayMs =
                (receiver, message) -> receiver == site && message instanceof Message.CatalogUpdate ? 60_000 : 0;
        cluster.commit(Commands.putRanking("recent", RankingDefinition.fromFields(Map.of("window", "1h", "k", 3))));
        cluster.runFor(100);
        cluster.extraDelayMs = (receiver, message) -> 0;

        cluster.commit(Commands.deleteRanking("default"));
        cluster.runFor(3000);

        assertThat(site.registration.catalog()).isEqualTo(cluster.coordinator.getCatalog());
    }

    @Test
    void plannerWaitsForTheFirstReportsOfAQuorum() {
        cluster.commit(Commands.deleteRanking("default"));
        cluster.runFor(3000);
        TestSite fastSite = cluster.sites.get(0);
        cluster.sites.forEach(site -> site.readDelayMs = site == fastSite ? 0 : 700);
        cluster.commit(Commands.putRanking("recent", RankingDefinition.fromFields(Map.of("window", "1h", "k", 2))));
        cluster.runFor(100);
        cluster.sent.clear();
        cluster.sites.forEach(site -> {
            site.add(site == fastSite ? "local" : "global", site == fastSite ? 20 : 1000);
            site.add(site == fastSite ? "second-local" : "second-global", site == fastSite ? 10 : 500);
        });

        cluster.runFor(5000);

        assertThat(cluster.sent)
                .filteredOn(sent -> sent.message() instanceof Message.PlanUpdate update
                        && update.plans().stream().anyMatch(plan -> plan.keyCount() > 0))
                .as("the plans that name keys")
                .isNotEmpty()
                .allMatch(sent -> sent.site() == fastSite);
        assertThat(cluster.coordinator.getRankings().get("recent").answer().status())
                .isEqualTo(Answer.Status.LIVE);
    }
}
