package io.edgetopk.protocol;

import static io.edgetopk.protocol.coordinator.state.LateAdoptions.NO_GAP;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.Commands;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.coordinator.RankingStatus;
import io.edgetopk.protocol.coordinator.SiteCount;
import io.edgetopk.protocol.coordinator.query.QueryCommand;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.ranking.SiteEntry;
import io.edgetopk.protocol.ranking.Window;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Answers that cover a time at which the first of two sites had other labels, another log, or no link. Both retain their records. */
class EarlierEventsTest {
    private static final Map<String, String> EUROPE = Map.of("region", "eu");

    private final TestCluster cluster = new TestCluster(2, new CoordinatorSettings(2, false, 100_000));
    private final TestSite site = cluster.sites.get(0);
    private final TestSite other = cluster.sites.get(1);

    @BeforeEach
    void retainRecords() {
        setLabels(site, EUROPE);
        commit(Commands.updateQueries(
                QueryCommand.ofRetain("q", List.of("key"), new Window.Retention(600_000, 1L << 30))));
        commit(Commands.updateQueries(QueryCommand.ofCancel("q"))); // The test's sites cannot scan.
        cluster.runFor(20_000);
        site.add("early", 100);
        cluster.runFor(5000);
    }

    @ParameterizedTest
    @CsvSource({"60, true", "10, false"})
    void regionalBackfillAndQueryNameASiteThatHadTheLabelsInTheirInterval(int seconds, boolean isNamed) {
        setLabels(site, Map.of("region", "us"));
        cluster.runFor(20_000);
        cluster.failOver();
        cluster.runFor(5000);
        long nowMs = TestCluster.START_EPOCH_MS + cluster.getNowMs();

        RankingStatus filled = createRanking(Map.of("sites", EUROPE, "backfill", seconds + "s"));
        RankingDefinition query = RankingDefinition.fromFields(Map.of("sites", EUROPE))
                .withWindow(new Window.Past(nowMs - 1000L * seconds, nowMs, List.of()));
        commit(Commands.updateQueries(QueryCommand.ofStart("eu", query)));
        cluster.runFor(15_000);
        commit(Commands.createBarrier());

        assertThat(filled.answer().sites()).map(Answer.Site::gapFirst).isEqualTo(isNamed ? List.of(1L) : List.of());
        assertThat(filled.backfill().incompleteSiteCount()).isEqualTo(isNamed ? 1 : 0);
        assertThat(requireNonNull(cluster.coordinator
                                .getQueries()
                                .findStatus("eu")
                                .orElseThrow()
                                .result())
                        .excludedSites())
                .isEqualTo(isNamed ? List.of(site.id) : List.of());
    }

    @Test
    void gapOfABackfillOutlastsTheReturnOfTheLabels() {
        setLabels(site, Map.of("region", "us"));
        createRanking(Map.of("sites", EUROPE, "backfill", "60s"));

        setLabels(site, EUROPE);

        RankingStatus filled = cluster.coordinator.getRankings().get("named");
        assertThat(filled.answer().sites())
                .singleElement()
                .returns(101L, Answer.Site::first)
                .returns(1L, Answer.Site::gapFirst);
        assertThat(filled.backfill().incompleteSiteCount()).isEqualTo(1);
    }

    /** Asserts the symptom of a known issue. */
    @Test
    void knownBugSiteStaysListedAfterTheWindowHasPassedItsFormerLabels() {
        setLabels(site, Map.of("region", "us"));
        setLabels(other, EUROPE);
        createRanking(Map.of("sites", EUROPE, "window", "20s"));

        cluster.runFor(40_000);

        assertThat(cluster.coordinator
                        .getRankings()
                        .get("named")
                        .answer()
                        .sites()
                        .get(0))
                .returns(site.id, Answer.Site::id)
                .returns(Answer.SiteState.RETIRED, Answer.Site::state)
                .returns(NO_GAP, Answer.Site::gapFirst);
    }

    /** Asserts the symptom of a known issue. */
    @Test
    void knownBugRebuildForgetsFormerLabels() {
        setLabels(site, Map.of("region", "us"));
        long clusterId = cluster.coordinator.getClusterId().orElseThrow();
        cluster.startEmptyCoordinator();
        cluster.commit(Commands.initialize(clusterId, List.of(site.id, other.id)));
        cluster.sites.forEach(cluster::connect);
        cluster.runFor(10_000);

        assertThat(createRanking(Map.of("sites", EUROPE, "backfill", "60s"))
                        .answer()
                        .sites())
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"50, 1", "0, 0"})
    void mergeShowsThatARetiredSiteHasSavedMoreEvents(int laterCount, long expectedGapFirst) {
        cluster.disconnect(site);
        cluster.runFor(5000);
        commit(Commands.retire(site.id));
        cluster.runFor(60_000);
        site.add("later", laterCount);
        mergeSite();

        other.unmergedRankingNames.add("named");
        Answer answer = createRanking(Map.of("backfill", "30s")).answer();

        assertThat(answer.sites()).map(Answer.Site::gapFirst).containsExactly(expectedGapFirst, NO_GAP);
    }

    @Test
    void countNamesTheReceiverOfAMergedSite() {
        cluster.disconnect(site);
        cluster.runFor(5000);
        mergeSite();

        assertThat(cluster.queryCounts("early")).map(SiteCount::mergedInto).containsExactly(other.id, null);
    }

    @Test
    void lossIsShownWhileTheSitesOwnWindowCoversIt() {
        createRanking(Map.of("window", "30s", "step", "1s"));
        cluster.disconnect(site);
        cluster.runFor(5000);
        commit(Commands.resetAndDiscard(site.id));
        cluster.restart(site);
        cluster.runFor(8000);
        site.add("later", 10);
        cluster.runFor(2000);
        cluster.disconnect(site);

        int coveringCount = 0;
        for (int second = 0; second < 35; second++) {
            cluster.runFor(1000);
            Answer.Site shown = cluster.coordinator
                    .getRankings()
                    .get("named")
                    .prefixAnswer()
                    .sites()
                    .get(0);
            long lostBeforeMs =
                    cluster.coordinator.getCatalog().sites().get(site.id).lostBeforeMs();
            boolean coversLoss = shown.windowStartMs() < lostBeforeMs;
            coveringCount += coversLoss ? 1 : 0;
            assertThat(shown.lostBeforeMs()).isEqualTo(coversLoss ? lostBeforeMs : SiteEntry.NO_LOSS);
        }
        assertThat(coveringCount).isGreaterThan(20);
    }

    @Test
    void secondResetUnderASlowClockKeepsTheFirstLoss() {
        cluster.disconnect(site);
        cluster.runFor(5000);
        commit(Commands.resetAndDiscard(site.id));
        cluster.restart(site);
        cluster.runFor(5000);
        long expectedMs = cluster.coordinator.getCatalog().sites().get(site.id).lostBeforeMs();
        long clusterId = cluster.coordinator.getClusterId().orElseThrow();
        cluster.leaderEpochOffsetMs = -600_000;
        cluster.startEmptyCoordinator();
        cluster.commit(Commands.initialize(clusterId, List.of(site.id, other.id)));
        cluster.sites.forEach(cluster::connect);
        cluster.runFor(10_000);
        cluster.sites.forEach(cluster::disconnect);
        cluster.runFor(5000);

        commit(Commands.resetAndDiscard(site.id));

        assertThat(cluster.coordinator.getCatalog().sites().get(site.id).lostBeforeMs())
                .isGreaterThanOrEqualTo(expectedMs);
    }

    private void mergeSite() {
        cluster.askForMerge(other, site.createMergeSource(), /* isCommitted= */ false);
        other.mergedSites.add(site);
        cluster.runFor(5000);
    }

    private void setLabels(TestSite target, Map<String, String> labels) {
        target.labels = new TreeMap<>(labels);
        cluster.restart(target);
        cluster.runFor(5000);
    }

    private RankingStatus createRanking(Map<String, Object> fields) {
        commit(Commands.putRanking("named", RankingDefinition.fromFields(fields)));
        cluster.runFor(5000);
        return cluster.coordinator.getRankings().get("named");
    }

    private void commit(byte[] command) {
        assertThat(cluster.commit(command)).isEmpty();
    }
}
