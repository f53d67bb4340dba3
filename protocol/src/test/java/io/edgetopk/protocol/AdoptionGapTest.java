package io.edgetopk.protocol;

import static io.edgetopk.protocol.coordinator.state.LateAdoptions.NO_GAP;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.Commands;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.coordinator.period.PeriodUpdate;
import io.edgetopk.protocol.coordinator.query.QueryCommand;
import io.edgetopk.protocol.ranking.LogSummary;
import io.edgetopk.protocol.ranking.MergeSource;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.ranking.Window;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Both sites have reported 100 events, and the first is then cut off while the ranking {@code late} is created. */
class AdoptionGapTest {
    private final TestCluster cluster = new TestCluster(2, new CoordinatorSettings(2, false, 100_000));
    private final TestSite site = cluster.sites.get(0);

    @BeforeEach
    void reportEvents() {
        cluster.sites.forEach(each -> each.add("early", 100));
        cluster.runFor(5000);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 30_000, -30_000})
    void gapIsStatedByPositionsWhateverTheLeadersClockSays(long errorMs) {
        cutOffSite();
        cluster.leaderEpochOffsetMs = errorMs;
        createRanking(Map.of());
        cluster.leaderEpochOffsetMs = 0;
        returnWithEvents(50);

        assertThat(getAnswer().sites()).extracting(Answer.Site::gapFirst).containsExactly(101L, NO_GAP);
        assertThat(getAnswer().sites().get(0).first()).isEqualTo(151);
        assertThat(getAnswer().status()).isEqualTo(Answer.Status.LIVE);
    }

    @Test
    void siteThatIsLostBetweenTheCreationAndItsAdoptionHasAGap() {
        cluster.disconnect(site);
        createRanking(Map.of());
        returnWithEvents(50);

        assertThat(getAnswer().sites().get(0).gapFirst()).isEqualTo(101);
    }

    @Test
    void siteThatAdoptsInTimeOrHasNoUnreportedEventHasNoGap() {
        cutOffSite();
        cluster.sites.get(1).add("unreported", 50);
        createRanking(Map.of());
        returnWithEvents(0);
        cluster.disconnect(cluster.sites.get(1));
        cluster.runFor(5000);

        assertThat(getAnswer().sites()).extracting(Answer.Site::gapFirst).containsOnly(NO_GAP);
    }

    @Test
    void gapLeavesAWindowWithItsEvents() {
        cutOffSite();
        createRanking(Map.of("window", "20s"));
        returnWithEvents(50);
        assertThat(getAnswer().sites().get(0).gapFirst()).isEqualTo(101);

        cluster.runFor(25_000);

        assertThat(getAnswer().sites().get(0).gapFirst()).isEqualTo(NO_GAP);
    }

    @ParameterizedTest
    @CsvSource({"all, 50, 101", "1h, 50, 101", "all, 0, 0"})
    void siteThatIsMergedBeforeItsAdoptionHasAGap(String window, int missedCount, long expected) {
        cutOffSite();
        createRanking(Map.of("window", window));
        site.add("missed", missedCount);
        mergeSiteWithoutRanking(getTimeMs());

        assertThat(getAnswer().sites()).extracting(Answer.Site::gapFirst).containsExactly(expected, NO_GAP);
    }

    @Test
    void unreportedEventsFromBeforeTheCreationAreNoGapOfAMergedSite() {
        cutOffSite();
        site.add("unreported", 50);
        long latestTimeMs = getTimeMs();
        cluster.runFor(10_000);
        createRanking(Map.of());
        mergeSiteWithoutRanking(latestTimeMs);

        assertThat(getAnswer().sites()).extracting(Answer.Site::gapFirst).containsOnly(NO_GAP);
    }

    @Test
    void siteThatWasMergedBeforeTheCreationHasNoGap() {
        cutOffSite();
        mergeSiteWithoutRanking(getTimeMs());
        createRanking(Map.of());

        assertThat(getAnswer().sites()).extracting(Answer.Site::gapFirst).containsOnly(NO_GAP);
    }

    @Test
    void periodsAnswerHasTheGap() {
        cutOffSite();
        createRanking(Map.of("window", "hour", "grace", "0s"));
        returnWithEvents(50);
        Window.Closing open =
                cluster.coordinator.getCatalog().findClosing("late").orElseThrow();
        cluster.runFor(open.getEndMs() - TestCluster.START_EPOCH_MS);
        var due = new Window.Closing(open.calendar(), 0, open.startMs(), true);
        cluster.commit(Commands.updatePeriods(PeriodUpdate.ofClosings(
                cluster.coordinator.getCatalog().version(), new TreeMap<>(Map.of("late", due)))));
        cluster.runFor(5000);

        Answer answer = cluster.coordinator
                .getPeriods(cluster.coordinator.getRankings())
                .closings()
                .get("late")
                .findProof()
                .orElseThrow()
                .answer();

        assertThat(answer.sites()).extracting(Answer.Site::gapFirst).containsExactly(101L, NO_GAP);
        assertThat(getAnswer().sites().get(0).gapFirst()).as("the next hour").isEqualTo(NO_GAP);
    }

    @Test
    void gapOfARankingOverAllTimeOutlastsARebuild() {
        cutOffSite();
        createRanking(Map.of());
        returnWithEvents(50);

        rebuildCluster(cluster.sites);

        assertThat(getAnswer().sites()).extracting(Answer.Site::gapFirst).containsExactly(101L, NO_GAP);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void backfillStatesASiteThatWasRetiredInItsIntervalUntilTheWindowHasPassed(boolean isRebuilt) {
        retireSiteWhileRetaining();
        createRanking(Map.of("window", "1m"));
        if (isRebuilt) {
            rebuildCluster(cluster.sites.subList(1, 2));
        }
        assertThat(getAnswer().sites()).extracting(Answer.Site::gapFirst).containsExactly(1L, NO_GAP);
        assertThat(countIncompleteSites()).isEqualTo(1);

        cluster.runFor(70_000);

        assertThat(getAnswer().sites()).extracting(Answer.Site::gapFirst).containsOnly(NO_GAP);
        assertThat(countIncompleteSites()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"10s, 0", "1m, 1"})
    void backfillOverAllTimeStatesOnlyARetirementInItsInterval(String backfill, int expected) {
        retireSiteWhileRetaining();
        cluster.runFor(30_000);
        createRanking(Map.of("backfill", backfill));

        assertThat(getAnswer().sites().get(0).gapFirst()).isEqualTo(expected);
        assertThat(countIncompleteSites()).isEqualTo(expected);
    }

    @Test
    void slowClockAtALaterRetirementDoesNotHideAnEarlierOne() {
        retireSecondSiteUnderSlowClock();
        createRanking(Map.of("backfill", "30s"));

        assertThat(getAnswer().sites().get(0).gapFirst()).isEqualTo(1);
    }

    /** Asserts the symptom of a known issue. */
    @Test
    void knownBugRetirementUnderASlowClockIsNotStated() {
        retireSecondSiteUnderSlowClock();
        createRanking(Map.of("backfill", "30s"));

        assertThat(getAnswer().sites().get(1).gapFirst()).isEqualTo(NO_GAP);
    }

    /** Asserts the symptom of a known issue. */
    @Test
    void knownBugRebuildForgetsTheGapInAWindow() {
        cutOffSite();
        createRanking(Map.of("window", "1h"));
        returnWithEvents(50);

        rebuildCluster(cluster.sites);

        assertThat(getAnswer().sites().get(0).gapFirst()).isEqualTo(NO_GAP);
    }

    private void rebuildCluster(List<TestSite> connectedSites) {
        long clusterId = cluster.coordinator.getClusterId().orElseThrow();
        cluster.startEmptyCoordinator();
        cluster.commit(Commands.initialize(clusterId, List.of("s0", "s1")));
        connectedSites.forEach(cluster::connect);
        cluster.runFor(10_000);
    }

    private void retireSiteWhileRetaining() {
        var retention = new Window.Retention(600_000, 1L << 30);
        assertThat(cluster.commit(Commands.updateQueries(QueryCommand.ofRetain("q", List.of("key"), retention))))
                .isEmpty();
        cluster.commit(Commands.updateQueries(QueryCommand.ofCancel("q"))); // The test's sites cannot scan.
        cluster.runFor(20_000);
        site.add("retained", 50);
        cluster.runFor(2000);
        cutOffSite();
        assertThat(cluster.commit(Commands.retire(site.id))).isEmpty();
    }

    /** After the rebuild, no earlier term and no reachable site shows that the leader's clock is behind. */
    private void retireSecondSiteUnderSlowClock() {
        TestSite second = cluster.sites.get(1);
        retireSiteWhileRetaining();
        second.add("retained", 50);
        cluster.leaderEpochOffsetMs = -600_000;
        rebuildCluster(List.of(second));
        assertThat(cluster.commit(Commands.retire(site.id))).isEmpty();
        cluster.disconnect(second);
        cluster.runFor(5000);
        assertThat(cluster.commit(Commands.retire(second.id))).isEmpty();
        cluster.leaderEpochOffsetMs = 0;
    }

    private int countIncompleteSites() {
        return cluster.coordinator.getRankings().get("late").backfill().incompleteSiteCount();
    }

    private long getTimeMs() {
        return TestCluster.START_EPOCH_MS + cluster.getNowMs();
    }

    private void mergeSiteWithoutRanking(long latestTimeMs) {
        TestSite receiver = cluster.sites.get(1);
        MergeSource source = site.createMergeSource();
        var log = new LogSummary(site.logId, site.getWatermark(), source.log().rankings(), latestTimeMs);
        cluster.askForMerge(
                receiver,
                new MergeSource(log, source.endWatermarks(), source.nestedLogIds(), site.id),
                /* isCommitted= */ false);
        receiver.mergedSites.add(site);
        receiver.unmergedRankingNames.add("late");
        cluster.runFor(5000);
    }

    private void cutOffSite() {
        cluster.disconnect(site);
        cluster.runFor(5000);
    }

    private void createRanking(Map<String, Object> fields) {
        assertThat(cluster.commit(Commands.putRanking("late", RankingDefinition.fromFields(fields))))
                .isEmpty();
        cluster.runFor(5000);
    }

    private void returnWithEvents(long eventCount) {
        if (eventCount > 0) {
            site.add("missed", eventCount);
        }
        cluster.connect(site);
        cluster.runFor(5000);
    }

    private Answer getAnswer() {
        return cluster.coordinator.getRankings().get("late").answer();
    }
}
