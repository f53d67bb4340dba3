package io.edgetopk.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.Commands;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.coordinator.period.PeriodUpdate;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.ranking.Window;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One of three sites returns from a second cluster with the same id, or its hello is older than its revocation. */
final class OtherHistoryTest {
    private final TestCluster cluster = new TestCluster(3, new CoordinatorSettings(2, false, 100_000));
    private final List<TestSite> majority = cluster.sites.subList(0, 2);
    private final TestSite moved = cluster.sites.get(2);
    private RankingCatalog catalog;

    @BeforeEach
    void reportEvents() {
        cluster.checksRestoredReplica = false;
        createRanking("billing", Map.of());
        createRanking("hourly", Map.of("window", "hour"));
        cluster.sites.forEach(site -> site.add("a", 100));
        cluster.runFor(3000);
        catalog = cluster.coordinator.getCatalog();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void siteWithAllItsCountsTakesTheClustersCatalog(boolean connectsFirst) {
        cluster.rehearseRebuild(moved, () -> {
            createRanking("rehearsed", Map.of());
            cluster.commit(Commands.revoke("s0", Long.MAX_VALUE / 2, false));
            moved.add("a", 5);
        });
        cluster.checksRestoredReplica = true;
        reconnectSites(connectsFirst);
        cluster.failOver();
        cluster.runFor(3000);

        assertThat(cluster.coordinator.getCatalog()).isEqualTo(catalog);
        assertThat(moved.registration).isEqualTo(majority.get(0).registration);
        assertThat(cluster.getAnswer().status()).isEqualTo(Answer.Status.LIVE);
        assertThat(cluster.getAnswer().total()).isEqualTo(305);
        assertThat(cluster.getAnswer().version()).isLessThan(VersionEra.getMinVersion(1, 0));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void siteThatHasDroppedCountsIsRefusedUntilItsReset(boolean closesPeriod) {
        Window.Closing open = catalog.findClosing("hourly").orElseThrow();
        var next = new Window.Closing(open.calendar(), 0, open.getEndMs(), false);
        cluster.rehearseRebuild(
                moved,
                () -> cluster.commit(
                        closesPeriod
                                ? Commands.updatePeriods(PeriodUpdate.ofClosings(
                                        catalog.version(), new TreeMap<>(Map.of("hourly", next))))
                                : Commands.deleteRanking("billing")));
        reconnectSites(true);

        assertThat(cluster.coordinator.getCatalog()).isEqualTo(catalog);
        assertThat(cluster.getAnswer().total()).isEqualTo(300);
        assertThat(cluster.getAnswer().sites().get(2).state()).isEqualTo(Answer.SiteState.LOG_LOST);
        assertThat(moved.protocol.getIngestRefusal()).get().asString().contains("another cluster with the same id");

        cluster.commit(Commands.reset(moved.id));
        cluster.runFor(5000);

        assertThat(cluster.coordinator.getCatalog().allEntries()).isEqualTo(catalog.allEntries());
        assertThat(cluster.getAnswer().status()).isEqualTo(Answer.Status.LIVE);
        assertThat(cluster.getAnswer().sites().get(2).lostBeforeMs()).isPositive();
        assertThat(moved.protocol.getIngestRefusal()).isEmpty();
    }

    @Test
    void siteKeepsItsCatalogUntilTheOthersShowWhichHistoryIsTheClusters() {
        cluster.rehearseRebuild(moved, () -> createRanking("rehearsed", Map.of()));
        cluster.restart(moved);
        cluster.runFor(20_000);

        assertThat(cluster.coordinator.getCatalog()).isEqualTo(catalog);
        assertThat(moved.registration.catalog().findEntry("rehearsed")).isPresent();
    }

    @Test
    void revocationWithDiscardReleasesTheLogOfAConnectedSite() {
        cluster.commit(Commands.revoke(moved.id, TestCluster.START_EPOCH_MS + cluster.getNowMs(), true));
        cluster.runFor(3000);
        cluster.disconnect(moved);
        var successor = new TestSite(moved.id, 1000, () -> TestCluster.START_EPOCH_MS + cluster.getNowMs());
        successor.issuedAtMs = TestCluster.START_EPOCH_MS + cluster.getNowMs();
        cluster.sites.add(successor);
        cluster.restart(successor);
        cluster.runFor(3000);

        assertThat(successor.protocol.getIngestRefusal()).isEmpty();
        assertThat(cluster.getAnswer().total()).isEqualTo(200);
    }

    private void createRanking(String name, Map<String, ?> fields) {
        assertThat(cluster.commit(Commands.putRanking(name, RankingDefinition.fromFields(fields))))
                .isEmpty();
        cluster.runFor(2000);
    }

    private void reconnectSites(boolean isMovedSiteFirst) {
        if (isMovedSiteFirst) {
            cluster.restart(moved);
            cluster.runFor(3000);
        }
        majority.forEach(cluster::connect);
        cluster.runFor(3000);
        if (!isMovedSiteFirst) {
            cluster.restart(moved);
        }
        cluster.runFor(3000);
    }
}
