package io.edgetopk.protocol.coordinator.period;

import static io.edgetopk.protocol.coordinator.period.PeriodFixture.GRACE_END_MS;
import static io.edgetopk.protocol.coordinator.period.PeriodFixture.HOUR;
import static io.edgetopk.protocol.coordinator.period.PeriodFixture.HOUR_MS;
import static io.edgetopk.protocol.coordinator.period.PeriodFixture.RETENTION_MS;
import static io.edgetopk.protocol.coordinator.period.PeriodFixture.START_MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.protocol.ranking.ZoneRuleUpdates;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PeriodCloserTest {
    private static final long FINAL_TIME_MS = START_MS + HOUR_MS - 1;

    private final PeriodFixture cluster = new PeriodFixture(4);

    @Test
    void periodIsDueWhenItsGraceEnds() {
        cluster.timeMs = GRACE_END_MS - 1;
        cluster.runStep();
        assertThat(cluster.proposals).isEmpty();

        cluster.timeMs = GRACE_END_MS;
        cluster.runStep();

        assertThat(cluster.getClosing().isDue()).isTrue();
    }

    @Test
    void stepOfTheClockThatNoSiteConfirmsClosesNoPeriod() {
        cluster.sites.forEach(site -> site.state = Answer.SiteState.RETIRED);
        cluster.timeMs = GRACE_END_MS + 11 * HOUR_MS;
        cluster.hasClockStepped = true;
        cluster.runForSeconds(10);
        assertThat(cluster.proposals).isEmpty();

        cluster.timeMs = GRACE_END_MS;
        cluster.hasClockStepped = false;
        cluster.runForSeconds(10);

        assertThat(cluster.getState().listClosedAnswers()).hasSize(1);
        assertThat(cluster.proposals).allMatch(PeriodUpdate::assumesNoSite);
    }

    @Test
    void followerAndRebuildingLeaderProposeNothing() {
        cluster.timeMs = GRACE_END_MS;
        cluster.isLeader = false;
        cluster.runStep();
        cluster.isLeader = true;
        cluster.isCatalogKnown = false;
        cluster.runStep();

        assertThat(cluster.proposals).isEmpty();
    }

    @Test
    void catalogChangesAreSpacedByTheNumberOfCalendarRankings() {
        for (int index = 0; index < 30; index++) {
            cluster.catalog = cluster.catalog.withRanking(
                    2 + index,
                    "other" + index,
                    cluster.catalog.findEntry("r").orElseThrow().definition(),
                    START_MS);
        }
        cluster.commitsProposals = false;
        cluster.timeMs = GRACE_END_MS;
        cluster.runForSeconds(3);
        assertThat(cluster.proposals).hasSize(1);

        cluster.runStep();

        assertThat(cluster.proposals)
                .hasSize(2)
                .allMatch(update -> update.closings().size() == 31);
    }

    @Test
    void periodClosesOnlyOnceThreeSitesHaveItsAnswer() {
        cluster.timeMs = GRACE_END_MS;
        for (int step = 0; step < 100 && cluster.getClosing().startMs() == START_MS; step++) {
            assertThat(cluster.getState().listClosedAnswers()).isEmpty();
            cluster.runStep();
        }

        assertThat(cluster.countCopies(FINAL_TIME_MS)).isEqualTo(3);
        assertThat(cluster.getState().listClosedAnswers()).hasSize(1);
        assertThat(cluster.proposals).noneMatch(PeriodUpdate::assumesNoSite);
    }

    @Test
    void periodWaitsForOneCopyAndNotForSitesThatCannotTakeOne() {
        cluster.sites.forEach(site -> site.isDiskFull = true);
        cluster.timeMs = GRACE_END_MS;
        cluster.runForSeconds(30);
        assertThat(cluster.getClosing().startMs()).isEqualTo(START_MS);

        cluster.sites.get(2).isDiskFull = false;
        cluster.runForSeconds(90);

        assertThat(cluster.getClosing().startMs()).isEqualTo(START_MS + HOUR_MS);
    }

    @Test
    void copyFromAnotherClusterWithTheSameIdDoesNotDecideAPeriod() {
        byte[] foreign = cluster.createBytes(-1);
        cluster.sites.get(0).answers.put(FINAL_TIME_MS, foreign);
        cluster.sites.get(0).versionEra = 2;
        cluster.connectSite(0);
        cluster.timeMs = GRACE_END_MS;

        cluster.runForSeconds(30);

        assertThat(cluster.findDecision().orElseThrow().bytes()).isNotEqualTo(foreign);
    }

    @Test
    void firstDecisionWinsOverALaterLeadersProof() {
        makePeriodDue();
        cluster.commitsProposals = false;
        cluster.runStep();
        cluster.restartReplica();
        cluster.runStep();
        PeriodUpdate first = cluster.proposals.get(1);
        PeriodUpdate second = cluster.proposals.get(2);
        assertThat(second.parts().get(0).bytes())
                .isNotEqualTo(first.parts().get(0).bytes());

        cluster.commit(first);
        cluster.commit(second);
        cluster.restartReplica();

        assertThat(cluster.findDecision().orElseThrow().bytes())
                .isEqualTo(first.parts().get(0).bytes());
    }

    @Test
    void answerOfSeveralEntriesIsNotMixedWithAnotherLeadersParts() {
        cluster.answerLength = 1_300_000;
        makePeriodDue();
        cluster.runStep();
        cluster.commitsProposals = false;
        cluster.runStep();
        PeriodUpdate delayed = cluster.proposals.get(2);
        cluster.commitsProposals = true;
        cluster.restartReplica();
        byte[] expected = cluster.createBytes(cluster.getState().clock().stamp().monotonicMs());
        cluster.runStep();

        cluster.commit(delayed);
        cluster.runStep();
        assertThat(cluster.findDecision()).isEmpty();
        cluster.runStep();

        assertThat(Arrays.equals(cluster.findDecision().orElseThrow().bytes(), expected))
                .isTrue();
    }

    @Test
    void laterPeriodsCloseWhileNoMajorityCanStoreAnAnswer() {
        cluster.timeMs = GRACE_END_MS + 2 * HOUR_MS;
        cluster.runForSeconds(30);
        assertThat(cluster.getState().listClosedAnswers()).hasSize(3);

        cluster.isStoredByMajority = true;
        cluster.runStep();

        assertThat(cluster.ledger.streamAnswers()).isEmpty();
    }

    @Test
    void answerThatNoMajorityStoresLeavesTheLedgerWithTheRetentionOrItsRanking() {
        cluster.timeMs = GRACE_END_MS + HOUR_MS;
        cluster.runForSeconds(30);
        cluster.oldestMs = FINAL_TIME_MS + 1;
        cluster.runStep();

        assertThat(cluster.ledger.streamAnswers()).hasSize(1);
        assertThat(cluster.ledger
                        .retainFor(cluster.catalog.withoutRanking(99, "r"))
                        .streamAnswers())
                .isEmpty();
    }

    /** The sites have not learned that the period is closed, so they would prove it again. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rebuiltClusterTakesASitesCopyInsteadOfItsOwnProof(boolean areHoldersAway) {
        makePeriodDue();
        RankingCatalog saved = cluster.catalog;
        cluster.runForSeconds(10);
        byte[] expected = cluster.getState().listClosedAnswers().get(0).bytes();
        List<Integer> holders = IntStream.range(0, 4)
                .filter(index -> !cluster.sites.get(index).answers.isEmpty())
                .boxed()
                .toList();
        if (areHoldersAway) {
            holders.forEach(cluster::disconnectSite);
        }

        cluster.rebuildCluster(saved);
        cluster.runForSeconds(30);
        cluster.connectSite(holders.get(0));
        cluster.runForSeconds(30);

        assertThat(cluster.getState().listClosedAnswers())
                .singleElement()
                .extracting(AnswerPart::bytes)
                .isEqualTo(expected);
    }

    /** Asserts the symptom of a known issue. */
    @Test
    void knownBugRebuildWithoutTheSitesThatHaveACopyDecidesAnotherAnswer() {
        makePeriodDue();
        RankingCatalog saved = cluster.catalog;
        cluster.runForSeconds(10);
        byte[] firstAnswer = cluster.getState().listClosedAnswers().get(0).bytes();
        for (int index = 0; index < cluster.sites.size(); index++) {
            if (!cluster.sites.get(index).answers.isEmpty()) {
                cluster.disconnectSite(index);
                cluster.sites.get(index).state = Answer.SiteState.RETIRED;
            }
        }

        cluster.rebuildCluster(saved);
        cluster.runForSeconds(30);

        assertThat(cluster.getState().listClosedAnswers())
                .singleElement()
                .extracting(AnswerPart::bytes)
                .isNotEqualTo(firstAnswer);
    }

    @Test
    void inheritedPeriodTakesTheAnswerThatTheHistoryGetsFromAPeer() {
        makePeriodDue();
        cluster.rebuildCluster(cluster.catalog);
        cluster.isArchiveCurrent = false;
        cluster.runForSeconds(10);
        cluster.storedAnswers.put(FINAL_TIME_MS, cluster.createBytes(-1));
        cluster.isArchiveCurrent = true;
        cluster.runStep();

        assertThat(cluster.findDecision().orElseThrow().bytes()).isEqualTo(cluster.createBytes(-1));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void periodDoesNotWaitForASiteThatHasReportedAndLeft(boolean isRebuilt) {
        makePeriodDue();
        if (isRebuilt) {
            cluster.rebuildCluster(cluster.catalog);
            cluster.disconnectSite(0);
        } else {
            cluster.disconnectSite(0);
            cluster.restartReplica();
        }
        cluster.runForSeconds(10);

        assertThat(cluster.getClosing().startMs()).isEqualTo(START_MS + HOUR_MS);
    }

    @Test
    void waitsForALostSiteUntilTheRetentionEndsAndThenClosesWithoutIt() {
        cluster.reportedCount = 3;
        makePeriodDue();
        cluster.runForSeconds(70);
        cluster.timeMs = GRACE_END_MS + RETENTION_MS - 1;
        cluster.runStep();
        assertThat(cluster.findDecision()).isEmpty();

        cluster.timeMs += 2 * HOUR_MS;
        cluster.runForSeconds(30);

        assertThat(cluster.getClosing().startMs())
                .as("the next period gets time for its proof")
                .isEqualTo(START_MS + HOUR_MS);
        assertThat(cluster.findDecision().orElseThrow().id().timeMs()).isEqualTo(FINAL_TIME_MS - 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void periodAtALimitWaitsUntilAnOperatorSkipsIt(int reportedCount) {
        cluster.reportedCount = reportedCount;
        cluster.blockedReason = Answer.BlockedReason.STATE_LIMIT;
        makePeriodDue();
        cluster.timeMs += 3 * HOUR_MS;
        cluster.runForSeconds(120);
        assertThat(cluster.getClosing().startMs()).isEqualTo(START_MS);

        cluster.commit(PeriodUpdate.ofSkip(
                cluster.catalog.version(), cluster.getState().closings().get("r")));
        cluster.restartReplica();
        cluster.runForSeconds(120);

        assertThat(cluster.getClosing().startMs()).isEqualTo(START_MS + HOUR_MS);
        assertThat(cluster.ledger.streamAnswers())
                .hasSize(Math.min(1, reportedCount))
                .allMatch(answer -> answer.id().timeMs() == FINAL_TIME_MS - 1);
    }

    @Test
    void periodThatAWrongClockHasStartedTooLateMovesBack() {
        cluster.timeMs = START_MS - 40 * 24 * HOUR_MS;
        cluster.runStep();

        assertThat(cluster.getClosing().startMs()).isEqualTo(START_MS - 40 * 24 * HOUR_MS + HOUR_MS);
    }

    @Test
    void rankingOfAnUnknownZoneIsLeftAlone() {
        var unknown = new Window.Calendar(Window.Period.HOUR, "Mars/Olympus", HOUR.zoneRules(), HOUR.graceMs());
        cluster.catalog = cluster.catalog.withClosing(2, "r", unknown, START_MS, false);
        cluster.runStep();

        assertThat(cluster.proposals).isEmpty();
    }

    @Test
    void newRulesOfTheZoneAreProposedOnceEveryReplicaHasThemAndEverySiteIsReachable() {
        var outdated = new Window.Calendar(
                Window.Period.HOUR, "UTC", ZoneOffset.of("+02:00").getRules(), HOUR.graceMs());
        cluster.catalog = cluster.catalog.withClosing(2, "r", outdated, START_MS, false);
        cluster.isZoneDatabaseShared = false;
        cluster.runStep();
        cluster.isZoneDatabaseShared = true;
        cluster.disconnectSite(0);
        cluster.runStep();
        assertThat(cluster.proposals).isEmpty();

        cluster.connectSite(0);
        cluster.runStep();

        assertThat(cluster.getClosing().calendar())
                .isEqualTo(ZoneRuleUpdates.findUpdate(outdated, HOUR.zoneRules(), START_MS)
                        .orElseThrow());
    }

    private void makePeriodDue() {
        cluster.timeMs = GRACE_END_MS;
        cluster.runStep();
    }
}
