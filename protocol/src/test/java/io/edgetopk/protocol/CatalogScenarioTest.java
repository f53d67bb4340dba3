package io.edgetopk.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.coordinator.Commands;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.coordinator.period.PeriodUpdate;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.ranking.Window;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class CatalogScenarioTest {
    private final TestCluster cluster = new TestCluster(2, new CoordinatorSettings(2, false, 1000));

    @Test
    void closingPeriodHasCertificatesOnlyWhileItIsDue() {
        putRanking(Map.of("window", "hour"));
        RankingCatalog created = cluster.coordinator.getCatalog();
        Window.Closing idle = created.findClosing("r").orElseThrow();
        assertThat(idle.startMs()).isEqualTo(TestCluster.START_EPOCH_MS);
        assertThat(created.entries()).extracting(RankingCatalog.Entry::name).containsExactly("default", "r");

        byte[] command = Commands.updatePeriods(PeriodUpdate.ofClosings(
                created.version(),
                new TreeMap<>(Map.of("r", new Window.Closing(idle.calendar(), 0, idle.startMs(), true)))));
        assertThat(cluster.commit(command)).isEmpty();
        assertThat(cluster.commit(command)).get().asString().contains("the catalog has changed");
        putRanking(Map.of("window", "hour", "grace", "5s", "k", 3));
        cluster.failOver();

        RankingCatalog catalog = cluster.coordinator.getCatalog();
        RankingCatalog.Entry due = catalog.entries().get(2);
        assertThat(due.getCountsId()).isEqualTo(idle.countsId()).isNotEqualTo(due.id());
        assertThat(due.definition().k()).isEqualTo(3);
        assertThat(due.definition().exactCounts()).isTrue();
        assertThat(catalog.findClosing("r").orElseThrow().getGraceEndMs()).isEqualTo(idle.getEndMs() + 5000);
        assertThat(cluster.coordinator.getRankings()).containsOnlyKeys("default", "r");

        cluster.commit(Commands.deleteRanking("r"));
        assertThat(cluster.coordinator.getCatalog().allEntries()).hasSize(1);
    }

    @Test
    void countedNeverFallsWhileAFilterRejectsRecords() {
        putRanking(Map.of("where", "status>=500"));
        List<Long> samples = new ArrayList<>();
        for (int step = 0; step < 200; step++) {
            cluster.sites.get(0).add("a", 10);
            if (step == 100) {
                cluster.failOver();
            }
            cluster.runFor(100);
            samples.add(cluster.coordinator.getRankings().get("r").eventCounts().counted());
        }
        assertThat(cluster.getAnswer().sites().get(0).watermark()).isGreaterThan(1500);
        assertThat(samples).containsOnly(0L);
    }

    @Test
    void reportThatOutlastsItsDeletedRankingInAStalledLogClosesNoLink() {
        putRanking(Map.of());
        cluster.runFor(2000);
        cluster.commitDelayMs = 6000;
        cluster.runFor(2000);
        cluster.commit(Commands.deleteRanking("r"));
        cluster.runFor(3000);
        cluster.commitDelayMs = 2500;
        cluster.runFor(6000);
        assertThat(cluster.closeReasons).isEmpty();
    }

    @Test
    void reportOfARankingThatTheSessionHasForgottenClosesNoLink() {
        putRanking(Map.of());
        cluster.runFor(2000);
        cluster.uplinkDelayMs = frame -> 7000;
        cluster.runFor(1500);
        cluster.commit(Commands.deleteRanking("r"));
        cluster.runFor(5100);
        cluster.commit(Commands.putRanking("other", RankingDefinition.fromFields(Map.of())));
        cluster.runFor(2000);
        assertThat(cluster.closeReasons).isEmpty();
    }

    @Test
    void retirementUnderASlowClockFollowsTheRankingsCreation() {
        putRanking(Map.of("window", "hour"));
        cluster.sites.forEach(cluster::disconnect);
        cluster.runFor(3000);
        cluster.leaderEpochOffsetMs = -600_000;
        cluster.commit(Commands.retire("s1"));
        assertThat(cluster.coordinator.getRetirementTimesMs("r").get("s1"))
                .isGreaterThan(cluster.coordinator.getRankings().get("r").createdAtMs());
    }

    @Test
    void calendarRankingKeepsTheTimeOfARetirementUntilTheSiteReturns() {
        putRanking(Map.of("window", "hour"));
        cluster.runFor(2000);
        TestSite site = cluster.sites.get(1);
        cluster.disconnect(site);
        cluster.runFor(5000);
        long earliestMs = TestCluster.START_EPOCH_MS + cluster.getNowMs();
        assertThat(cluster.commit(Commands.retire("s1"))).isEmpty();
        long latestMs = TestCluster.START_EPOCH_MS + cluster.getNowMs();
        cluster.runFor(5000);
        assertThat(cluster.commit(Commands.reset("s1"))).isEmpty();
        cluster.failOver();

        assertThat(cluster.coordinator.getRetirementTimesMs("r"))
                .containsOnlyKeys("s1")
                .hasEntrySatisfying("s1", timeMs -> assertThat(timeMs).isBetween(earliestMs, latestMs));

        cluster.connect(site);
        cluster.runFor(3000);
        assertThat(cluster.coordinator.getRetirementTimesMs("r")).isEmpty();
    }

    @Test
    void readNeedsAnEntryWhileAWindowHasEventsOfAClusterOfRetiredSites() {
        putRanking(Map.of("window", "10s"));
        cluster.runFor(2000);
        cluster.sites.get(0).add("a", 5);
        cluster.runFor(2000);
        cluster.sites.forEach(cluster::disconnect);
        cluster.runFor(5000);
        cluster.sites.forEach(site -> cluster.commit(Commands.retire(site.id)));
        assertThat(cluster.coordinator.getRankings().get("r").currentAnswer().total())
                .isEqualTo(5);

        cluster.runFor(10_000);
        assertThat(cluster.coordinator.getAnswerExpiryMs()).isLessThan(cluster.getNowMs());
        cluster.commit(Commands.createBarrier());

        assertThat(cluster.coordinator.getRankings().get("r").currentAnswer().total())
                .isZero();
        assertThat(cluster.coordinator.getAnswerExpiryMs()).isEqualTo(Long.MAX_VALUE);
    }

    /** Asserts the symptom of a known issue: the events of an hour's window are 30 s old when they expire. */
    @Test
    void knownBugLeaderClockThatIsAheadExpiresTheWindowOfRetiredSites() {
        putRanking(Map.of("window", "1h"));
        cluster.runFor(2000);
        cluster.sites.get(0).add("a", 5);
        cluster.runFor(2000);
        cluster.sites.forEach(cluster::disconnect);
        cluster.runFor(5000);
        cluster.sites.forEach(site -> cluster.commit(Commands.retire(site.id)));
        cluster.runFor(10_000);
        cluster.commit(Commands.createBarrier());
        assertThat(cluster.coordinator.getRankings().get("r").currentAnswer().total())
                .isEqualTo(5);

        cluster.leaderEpochOffsetMs = 2 * 3_600_000;
        cluster.commit(Commands.createBarrier());
        cluster.runFor(10_000);
        cluster.commit(Commands.createBarrier());

        assertThat(cluster.coordinator.getRankings().get("r").currentAnswer().total())
                .isZero();
    }

    private void putRanking(Map<String, ?> fields) {
        assertThat(cluster.commit(Commands.putRanking("r", RankingDefinition.fromFields(fields))))
                .isEmpty();
    }
}
