package io.edgetopk.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.Commands;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.coordinator.NamedToken;
import io.edgetopk.protocol.coordinator.RankingStatus;
import io.edgetopk.protocol.coordinator.log.Command.Barrier;
import io.edgetopk.protocol.coordinator.query.QueryCommand;
import io.edgetopk.protocol.message.Message;
import io.edgetopk.protocol.message.MessageCodec;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.ranking.Window;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All replicas of a cluster of three sites start again, on their own disks or on backups. */
final class RollbackTest {
    private final TestCluster cluster = new TestCluster(3, new CoordinatorSettings(2, false, 100_000));
    private final List<TestSite> majority = List.copyOf(cluster.sites.subList(0, 2));
    private final TestSite absent = cluster.sites.get(2);

    @BeforeEach
    void addFirstEvents() {
        cluster.checksRestoredReplica = false;
        addEventsFor(3);
    }

    @Test
    void ordinaryRestartAnswersOnceAMajorityHasReported() {
        addEventsFor(70);
        Answer before = cluster.getAnswer();
        cluster.startGroup(cluster.coordinator.createSnapshot(), Barrier.Cause.GROUP_START);
        cluster.connect(majority.get(0));
        cluster.runFor(20_000);
        assertThat(getStatus().currentAnswer()).isNull();
        assertThat(cluster.coordinator.getUnavailableReason()).endsWith("s1, s2");
        assertThat(cluster.commit(Commands.deleteRanking("default"))).isPresent();
        cluster.failOver();

        cluster.connect(majority.get(1));
        cluster.runFor(3000);

        assertThat(cluster.getAnswer().status()).isEqualTo(Answer.Status.DEGRADED);
        assertThat(cluster.getAnswer().total()).isEqualTo(before.total());
        assertThat(cluster.getAnswer().sites()).allMatch(site -> site.generation() == 1);
    }

    @Test
    void failoverAnswersBeforeAnySiteHasReported() {
        cluster.startGroup(cluster.coordinator.createSnapshot(), Barrier.Cause.RESTART);

        assertThat(getStatus().answer()).isNotNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoredLogPublishesNoCompleteAnswerUntilEverySiteHasReported(boolean doSitesRestart) {
        byte[] backup = cluster.coordinator.createSnapshot();
        addEventsFor(45);
        Answer before = cluster.getAnswer();
        cluster.leaderEpochOffsetMs = -1500;
        cluster.checksRestoredReplica = true;

        cluster.startGroup(backup, Barrier.Cause.GROUP_START);
        majority.forEach(doSitesRestart ? cluster::restart : cluster::connect);
        cluster.runFor(5000);
        cluster.failOver();
        cluster.runFor(5000);

        assertThat(getStatus().answer()).isNull();
        assertThat(cluster.coordinator.getUnavailableReason()).endsWith(": s2");
        assertThat(getStatus().currentAnswer().excludedSites()).containsExactly("s2");
        assertThat(getStatus().currentAnswer().version()).isGreaterThan(VersionEra.getMinVersion(1, 0));

        cluster.connect(absent);
        cluster.runFor(3000);

        assertThat(cluster.getAnswer().total()).isEqualTo(before.total());
        // The disk of a site that has restarted may be a backup too.
        int expected = doSitesRestart ? 2 : 1;
        assertThat(cluster.getAnswer().sites())
                .extracting(Answer.Site::generation)
                .containsExactly(expected, expected, 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void retiredSiteKeepsTheBackupsCountsInANewGeneration(boolean isRetiredBeforeTheRollbackShows) {
        long backupWatermark = cluster.getAnswer().sites().get(2).watermark();
        byte[] backup = cluster.coordinator.createSnapshot();
        addEventsFor(45);
        cluster.startGroup(backup, Barrier.Cause.GROUP_START);
        majority.stream().filter(site -> !isRetiredBeforeTheRollbackShows).forEach(cluster::connect);
        cluster.runFor(5000);

        assertThat(cluster.commit(Commands.retire(absent.id))).isEmpty();
        majority.stream().filter(site -> isRetiredBeforeTheRollbackShows).forEach(cluster::connect);
        cluster.runFor(5000);

        Answer.Site retired = cluster.getAnswer().sites().get(2);
        assertThat(retired.watermark()).isEqualTo(backupWatermark);
        assertThat(retired.generation()).isGreaterThan(1);
    }

    @Test
    void lostRankingShowsTheRollbackOfARecentBackup() {
        byte[] backup = cluster.coordinator.createSnapshot();
        cluster.commit(Commands.putRanking("later", RankingDefinition.fromFields(Map.of())));
        addEventsFor(2);

        cluster.startGroup(backup, Barrier.Cause.GROUP_START);
        majority.forEach(cluster::connect);
        cluster.runFor(5000);

        assertThat(cluster.coordinator.getRankings()).containsKey("later");
        assertThat(getStatus().answer()).isNull();
    }

    enum LostLog {
        KEPT,
        DISCARDED_AT_THE_RESET,
        DISCARDED_LATER,
        MERGED
    }

    @ParameterizedTest
    @EnumSource
    void restoreFromBeforeAResetCountsTheLostLogAsTheOperatorChose(LostLog choice) {
        byte[] backup = cluster.coordinator.createSnapshot();
        cluster.disconnect(absent);
        cluster.runFor(3000);
        boolean discards = choice == LostLog.DISCARDED_AT_THE_RESET;
        assertThat(cluster.commit(discards ? Commands.resetAndDiscard(absent.id) : Commands.reset(absent.id)))
                .isEmpty();
        var successor = new TestSite(absent.id, 1000, () -> TestCluster.START_EPOCH_MS + cluster.getNowMs());
        cluster.sites.add(successor);
        cluster.restart(successor);
        cluster.runFor(3000);
        List<TestSite> running = List.of(cluster.sites.get(0), cluster.sites.get(1), successor);
        if (choice == LostLog.DISCARDED_LATER) {
            assertThat(cluster.commit(Commands.resetAndDiscard("log-%016x".formatted(absent.logId))))
                    .isEmpty();
        } else if (choice == LostLog.MERGED) {
            cluster.askForMerge(running.get(0), absent.createMergeSource(), /* isCommitted= */ false);
            running.get(0).mergedSites.add(absent);
        }
        successor.add("a", 7);
        cluster.runFor(5000);
        Answer before = cluster.getAnswer();

        cluster.startGroup(backup, Barrier.Cause.GROUP_START);
        running.forEach(cluster::connect);
        cluster.runFor(5000);

        Answer after = cluster.getAnswer();
        assertThat(after.total()).isEqualTo(before.total());
        Answer.Site reset = getLastSite(after);
        assertThat(reset.state()).isEqualTo(Answer.SiteState.ACTIVE);
        assertThat(reset.watermark()).isEqualTo(7);
        assertThat(reset.lostBeforeMs())
                .isGreaterThanOrEqualTo(getLastSite(before).lostBeforeMs());
    }

    @Test
    void retirementAfterTheBackupIsRepeated() {
        byte[] backup = cluster.coordinator.createSnapshot();
        addEventsFor(2);
        retireAbsentSite();

        restoreBackup(backup, majority);

        assertThat(getLastSite(cluster.getAnswer()).state()).isEqualTo(Answer.SiteState.RETIRED);
        assertThat(getLastSite(cluster.getAnswer()).generation()).isGreaterThan(1);
    }

    @Test
    void siteThatHasReturnedSinceTheBackupIsAwaited() {
        retireAbsentSite();
        byte[] backup = cluster.coordinator.createSnapshot();
        cluster.connect(absent);
        addEventsFor(2);
        Answer before = cluster.getAnswer();

        restoreBackup(backup, majority);

        assertThat(getStatus().answer()).isNull();
        assertThat(getStatus().currentAnswer().excludedSites()).containsExactly(absent.id);
        cluster.connect(absent);
        cluster.runFor(3000);
        assertThat(cluster.getAnswer().total()).isEqualTo(before.total());
    }

    @Test
    void siteThatWasResetAndThenMergedStaysMerged() {
        byte[] backup = cluster.coordinator.createSnapshot();
        TestSite successor = replaceDiskOfAbsentSite();
        cluster.disconnect(successor);
        cluster.runFor(3000);
        cluster.askForMerge(majority.get(0), successor.createMergeSource(), /* isCommitted= */ false);
        majority.get(0).mergedSites.add(successor);
        cluster.runFor(3000);

        restoreBackup(backup, majority);

        assertThat(cluster.getAnswer().status()).isEqualTo(Answer.Status.LIVE);
        assertThat(getLastSite(cluster.getAnswer()).mergedInto()).isEqualTo("s0");
    }

    @Test
    void repeatedResetKeepsItsTimeAndItsSiteIsAwaited() {
        byte[] backup = cluster.coordinator.createSnapshot();
        TestSite successor = replaceDiskOfAbsentSite();
        Answer.Site before = getLastSite(cluster.getAnswer());

        restoreBackup(backup, majority);

        assertThat(getStatus().answer()).isNull();
        cluster.connect(successor);
        cluster.runFor(3000);
        assertThat(getLastSite(cluster.getAnswer()).lostBeforeMs()).isEqualTo(before.lostBeforeMs());
        assertThat(getLastSite(cluster.getAnswer()).watermark()).isEqualTo(before.watermark());
    }

    @Test
    void resetWhoseSiteHasNotReturnedKeepsTheReports() {
        byte[] backup = cluster.coordinator.createSnapshot();
        cluster.disconnect(absent);
        cluster.runFor(3000);
        cluster.commit(Commands.reset(absent.id));
        cluster.runFor(3000);
        Answer before = cluster.getAnswer();

        restoreBackup(backup, majority);

        assertThat(cluster.getAnswer().total()).isEqualTo(before.total());
    }

    @ParameterizedTest
    @EnumSource(names = {"ROLLBACK", "GROUP_START"})
    void secondRestoreOfOneBackupStartsAnotherEra(Barrier.Cause cause) {
        byte[] backup = cluster.coordinator.createSnapshot();
        addEventsFor(45);
        cluster.leaderEpochOffsetMs = 600_000;
        restoreBackup(backup, cluster.sites);
        cluster.leaderEpochOffsetMs = 0;

        cluster.startGroup(backup, cause);
        cluster.sites.forEach(cluster::connect);
        cluster.runFor(5000);

        assertThat(cluster.getAnswer().version()).isGreaterThan(VersionEra.getMinVersion(2, 0));
    }

    @Test
    void siteThatIsNewerThanTheBackupReturnsInANewGeneration() {
        byte[] backup = cluster.coordinator.createSnapshot();
        TestSite added = addSite("s3");
        addEventsFor(65);
        restoreBackup(backup, cluster.sites.subList(0, 3));

        cluster.connect(added);
        cluster.runFor(3000);

        assertThat(getLastSite(cluster.getAnswer()).generation()).isGreaterThan(1);
    }

    /** Asserts the symptom of a known issue. */
    @Test
    void knownBugSiteThatIsNewerThanTheBackupIsMissingWhileItIsDown() {
        byte[] backup = cluster.coordinator.createSnapshot();
        addSite("s3");
        addEventsFor(65);

        restoreBackup(backup, cluster.sites.subList(0, 3));

        assertThat(cluster.getAnswer().sites()).extracting(Answer.Site::id).containsExactly("s0", "s1", "s2");
    }

    /** A replica that has kept running has the hellos from when its links were opened. */
    @Test
    void helloFromBeforeTheBackupDoesNotHideTheRollback() {
        cluster.sent.clear();
        majority.forEach(cluster::restart);
        cluster.runFor(3000);
        Map<TestSite, byte[]> oldHellos = new HashMap<>();
        cluster.sent.stream()
                .filter(sent -> sent.message() instanceof Message.Hello)
                .forEach(sent -> oldHellos.put(sent.site(), MessageCodec.encode(sent.message())));
        byte[] backup = cluster.coordinator.createSnapshot();
        addEventsFor(65);
        cluster.frameMutation = (site, frame) -> oldHellos.containsKey(site) ? oldHellos.remove(site) : frame;

        restoreBackup(backup, majority);

        assertThat(getStatus().answer()).isNull();
        assertThat(getStatus().currentAnswer().version()).isGreaterThan(VersionEra.getMinVersion(1, 0));
    }

    @Test
    void resultOfAQueryDoesNotReturnWithTheBackup() {
        cluster.sites.forEach(cluster::disconnect);
        cluster.runFor(3000);
        RankingDefinition query = RankingDefinition.createDefault(1, true).withWindow(new Window.Past(1, 2, List.of()));
        cluster.commit(Commands.updateQueries(QueryCommand.ofStart("q", query)));
        cluster.runFor(15_000);
        cluster.commit(Commands.createBarrier());
        cluster.commit(Commands.updateQueries(QueryCommand.REMOVE_ENDED));
        assertThat(cluster.coordinator
                        .getQueries()
                        .findStatus("q")
                        .orElseThrow()
                        .result())
                .isNotNull();

        cluster.startGroup(cluster.coordinator.createSnapshot(), Barrier.Cause.ROLLBACK);

        assertThat(cluster.coordinator.getQueries().findStatus("q")).isEmpty();
    }

    @Test
    void backupOfAStoppedGroupIsExposedHoweverSoonItIsRestored() {
        byte[] backup = cluster.coordinator.createSnapshot();
        restoreBackup(backup, cluster.sites);
        absent.add("a", 5);
        cluster.runFor(2000);

        restoreBackup(backup, majority);

        assertThat(getStatus().answer()).isNull();
    }

    @Test
    void onlyTheTokenThatWasRevokedAfterTheBackupIsRevokedAgain() {
        for (String name : List.of("kept", "leaked")) {
            cluster.commit(Commands.createToken(
                    new NamedToken(name, "hash of " + name, NamedToken.Scope.ADMIN, new TreeSet<>(), 0)));
        }
        byte[] backup = cluster.coordinator.createSnapshot();
        cluster.commit(Commands.revokeToken("leaked"));
        cluster.runFor(1000);

        restoreBackup(backup, majority);

        assertThat(cluster.coordinator.getTokens()).containsOnlyKeys("hash of kept");
    }

    @Test
    void restartedSiteThatReportsFirstDoesNotHideItsDiscard() {
        byte[] backup = cluster.coordinator.createSnapshot();
        cluster.disconnect(absent);
        cluster.commit(Commands.revoke(absent.id, TestCluster.START_EPOCH_MS + cluster.getNowMs(), true));
        cluster.runFor(3000);
        Answer before = cluster.getAnswer();

        cluster.startGroup(backup, Barrier.Cause.ROLLBACK);
        cluster.restart(absent);
        cluster.runFor(5000);
        majority.forEach(cluster::connect);
        cluster.runFor(5000);

        assertThat(cluster.getAnswer().total()).isEqualTo(before.total());
        assertThat(getLastSite(cluster.getAnswer()).lostBeforeMs())
                .isEqualTo(getLastSite(before).lostBeforeMs());
    }

    @Test
    void laterEraAtHalfOfTheSitesShowsTheRollback() {
        retireAbsentSite();
        byte[] backup = cluster.coordinator.createSnapshot();
        cluster.startEmptyCoordinator();
        cluster.commit(Commands.initialize(TestCluster.CLUSTER_ID, List.of("s0", "s1")));
        cluster.commit(Commands.retire("s0"));
        cluster.connect(majority.get(1));
        cluster.runFor(3000);

        cluster.startGroup(backup, Barrier.Cause.GROUP_START);
        for (TestSite site : majority) {
            cluster.connect(site);
            cluster.runFor(3000);
        }

        assertThat(cluster.getAnswer().version()).isGreaterThan(VersionEra.getMinVersion(2, 0));
    }

    /** Every replica may report it, also after the sites have returned. */
    @Test
    void rollbackThatTheReplicasReportTakesEffectOnce() {
        cluster.startGroup(cluster.coordinator.createSnapshot(), Barrier.Cause.ROLLBACK);
        majority.forEach(cluster::connect);
        cluster.runFor(5000);
        assertThat(getStatus().answer()).isNull();
        cluster.connect(absent);
        cluster.runFor(3000);

        cluster.commit(Commands.createBarrierAfterRestart(Barrier.Cause.ROLLBACK));

        assertThat(cluster.getAnswer().status()).isEqualTo(Answer.Status.LIVE);
    }

    @Test
    void eachSiteGetsOneNoticeAMinuteAndNoneAtRest() {
        cluster.sent.clear();
        addEventsFor(120);
        assertThat(countNotices()).isBetween(5L, 6L);
        cluster.runFor(2000);
        cluster.sent.clear();

        cluster.runFor(65_000);

        assertThat(countNotices()).isZero();
    }

    private void restoreBackup(byte[] backup, List<TestSite> runningSites) {
        cluster.startGroup(backup, Barrier.Cause.GROUP_START);
        runningSites.forEach(cluster::connect);
        cluster.runFor(5000);
    }

    private void retireAbsentSite() {
        cluster.disconnect(absent);
        cluster.runFor(3000);
        assertThat(cluster.commit(Commands.retire(absent.id))).isEmpty();
        cluster.runFor(1000);
    }

    private TestSite replaceDiskOfAbsentSite() {
        cluster.disconnect(absent);
        cluster.runFor(3000);
        assertThat(cluster.commit(Commands.resetAndDiscard(absent.id))).isEmpty();
        TestSite successor = addSite(absent.id);
        successor.add("a", 7);
        cluster.runFor(3000);
        return successor;
    }

    private TestSite addSite(String siteId) {
        var site = new TestSite(siteId, 1000, () -> TestCluster.START_EPOCH_MS + cluster.getNowMs());
        cluster.sites.add(site);
        cluster.restart(site);
        cluster.runFor(3000);
        return site;
    }

    private static Answer.Site getLastSite(Answer answer) {
        return answer.sites().get(answer.sites().size() - 1);
    }

    private long countNotices() {
        return cluster.sent.stream()
                .filter(sent -> sent.message() instanceof Message.Published)
                .count();
    }

    private void addEventsFor(int secondCount) {
        for (int second = 0; second < secondCount; second++) {
            cluster.sites.forEach(site -> site.add("a", 10));
            cluster.runFor(1000);
        }
        cluster.runFor(2000);
    }

    private RankingStatus getStatus() {
        return cluster.coordinator.getRankings().get("default");
    }
}
