package io.edgetopk.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.Answer.BlockedReason;
import io.edgetopk.protocol.coordinator.Answer.SiteState;
import io.edgetopk.protocol.coordinator.Answer.Status;
import io.edgetopk.protocol.coordinator.Commands;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.coordinator.log.Command;
import io.edgetopk.protocol.message.Message.PlanUpdate;
import io.edgetopk.protocol.message.Message.Probe;
import io.edgetopk.protocol.message.Message.Report;
import io.edgetopk.protocol.message.MessageCodec;
import io.edgetopk.protocol.ranking.RankingDefinition;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scripted scenarios. {@link TestCluster} also checks every version that they publish. */
class ProtocolScenarioTest {
    private static final CoordinatorSettings TOP_TWO = new CoordinatorSettings(2, false, 100_000);

    private final TestCluster cluster = new TestCluster(3, TOP_TWO);
    private final TestSite first = cluster.sites.get(0);
    private final TestSite last = cluster.sites.get(2);

    @Test
    void ranksFewerThanKKeys() {
        assertThat(cluster.getAnswer().ranking()).isEmpty();
        first.add("a", 1);
        cluster.runFor(2000);
        assertCurrentRanking(cluster, "a");
    }

    @Test
    void findsKeyThatIsSmallEverywhereAndLargeInSum() {
        for (TestSite site : cluster.sites) {
            site.add("everywhere", 50);
            for (int index = 0; index < 20; index++) {
                site.add(site.id + "-" + index, 100 - index);
            }
        }
        cluster.runFor(2000);
        assertCurrentRanking(cluster, "everywhere", "s0-0");
    }

    @Test
    void reportsAppliedEarlyArePublishedThoughAnAwaitedSiteIsSilent() {
        TestCluster large = new TestCluster(501, TOP_TWO);
        large.sites.forEach(site -> site.add("a", 1));
        large.runFor(3000);
        large.disconnect(large.sites.get(500));
        large.sites.get(0).add("b", 600);
        large.runFor(1500);
        assertThat(large.coordinator.getAnswer().orElseThrow().ranking())
                .extracting(ranked -> ranked.key().toString())
                .containsExactly("b", "a");
    }

    @Test
    void sendsOnlyKeepalivesWhileRankingIsStable() {
        for (int second = 0; second < 60; second++) {
            if (second == 45) {
                cluster.sent.clear();
            }
            addEverywhere(Map.of("a", 3000L, "b", 2000L, "c", 1000L));
            cluster.runFor(1000);
        }
        assertThat(cluster.sent).hasSize(36).allMatch(sent -> sent.message() instanceof Report);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
    void failoverWithPlanDeliveredToAnySubsetHidesNoRankChange(int deliveredMask) {
        for (int failoverDelayMs = 0; failoverDelayMs < 2000; failoverDelayMs += 35) {
            TestCluster tested = new TestCluster(3, TOP_TWO);
            tested.sites.forEach(site ->
                    Map.of("a", 3000L, "b", 2000L, "c", 1990L, "d", 900L).forEach(site::add));
            tested.runFor(3000);
            tested.linkFailure = (site, message) ->
                    message instanceof PlanUpdate && (deliveredMask >> tested.sites.indexOf(site) & 1) == 0;
            tested.sites.get(0).add("c", 20);
            tested.sites.get(1).add("d", 3290);
            tested.sites.get(2).add("d", 11);
            tested.runFor(failoverDelayMs);
            tested.linkFailure = (site, message) -> false;
            tested.sites.forEach(tested::disconnect);
            tested.failOver();
            tested.sites.forEach(tested::connect);
            tested.runFor(1000);
            assertCurrentRanking(tested, "a", "d");
        }
    }

    @Test
    void ignoresReportsOfPreviousSessionOnSameLink() {
        last.delayMs = 900;
        for (int step = 0; step < 60; step++) {
            addEverywhere(Map.of("a", 30L + step, "b", 20L));
            cluster.runFor(437);
            if (step % 7 == 0) {
                cluster.reelectLeader();
            }
        }
        cluster.runFor(4000);
        assertThat(cluster.getAnswer().sites().get(2).watermark()).isEqualTo(last.getWatermark());
    }

    @Test
    void sitesProbeTheirLinksAfterReplicaRestart() {
        cluster.sent.clear();
        cluster.commit(Commands.createBarrierAfterRestart(Command.Barrier.Cause.RESTART));
        cluster.runFor(100);
        // One request to each site, and one probe on each site's only link.
        assertThat(cluster.sent)
                .filteredOn(sent -> sent.message() instanceof Probe)
                .hasSize(6);
    }

    @Test
    void failoverResendsNoKey() {
        cluster.sites.forEach(site -> site.add("x".repeat(500), 10));
        cluster.runFor(3000);
        cluster.sent.clear();
        cluster.failOver();
        assertThat(cluster.getAnswer().sites()).allMatch(Answer.Site::stale);
        cluster.runFor(300);
        assertCurrentRanking(cluster, "x".repeat(500));
        assertThat(cluster.sent).allMatch(sent -> sent.byteCount() < 100);
    }

    @Test
    void othersAdvanceWhileSiteIsLostAcrossFailover() {
        addEverywhere(Map.of("a", 3000L, "b", 2000L, "c", 100L));
        cluster.runFor(3000);
        cluster.disconnect(last);
        cluster.failOver();
        first.add("b", 9000);
        cluster.runFor(3000);

        Answer answer = cluster.getAnswer();
        assertThat(getKeys(answer)).containsExactly("b", "a");
        assertThat(answer.status()).isEqualTo(Status.DEGRADED);
        assertThat(answer.sites()).extracting(Answer.Site::stale).containsExactly(false, false, true);
        assertThat(answer.sites().get(2).watermark()).isEqualTo(5100);
    }

    @Test
    void blocksOnTieThatOnlyLostSiteCanDecide() {
        addEverywhere(Map.of("a", 3000L, "b", 2000L));
        cluster.runFor(3000);
        last.add("new", 5);
        cluster.runFor(2000);
        cluster.disconnect(last);
        first.add("new", 5998);
        cluster.runFor(5000);

        Answer answer = cluster.getAnswer();
        assertThat(answer.status()).isEqualTo(Status.BLOCKED);
        assertThat(answer.blockedReason()).isEqualTo(BlockedReason.UNREACHABLE_SITES);
        assertThat(answer.blockedBy()).containsExactly("s2");
        assertThat(getKeys(answer)).containsExactly("a", "b");
        Answer reachable = cluster.getReachableAnswer();
        assertThat(getKeys(reachable)).containsExactly("a", "new");
        assertThat(reachable.excludedSites()).containsExactly("s2");

        cluster.connect(last);
        cluster.runFor(1000);
        assertCurrentRanking(cluster, "a", "new");
    }

    @Test
    void slowSiteDelaysNoOther() {
        addEverywhere(Map.of("a", 3000L, "b", 2000L));
        cluster.runFor(3000);
        last.delayMs = 4000;
        for (int step = 0; step < 100; step++) {
            first.add("a", 10);
            cluster.runFor(100);
            assertThat(cluster.getAnswer().sites().get(0).stale()).isFalse();
        }
        assertThat(cluster.getAnswer().sites().get(2).stale()).isTrue();
    }

    @Test
    void detectsEmptyLogUntilReset() {
        addEverywhere(Map.of("a", 30L, "b", 20L));
        cluster.runFor(3000);
        last.logId = 999;
        last.registration = null;
        last.rollBack(0);
        cluster.restart(last);
        assertLogLostUntilReset(Commands.resetAndDiscard("s2"));
    }

    @Test
    void detectsRolledBackLogThatPassedItsOldWatermark() {
        addEverywhere(Map.of("a", 30L, "b", 20L));
        cluster.runFor(3000);
        last.rollBack(last.getWatermark() - 20);
        cluster.restart(last);
        last.add("z", 35);
        assertLogLostUntilReset(Commands.reset("s2"));
    }

    @Test
    void retiredSiteStaysCountedAndRaisesNoAlert() {
        addEverywhere(Map.of("a", 30L, "b", 20L));
        cluster.runFor(3000);
        assertThat(cluster.commit(Commands.retire("s2")))
                .contains("site s2 is reporting: stop it before you retire it");
        assertThat(cluster.commit(Commands.retire("s9"))).contains("site s9 is not registered");
        cluster.disconnect(last);
        cluster.runFor(4000);
        assertThat(cluster.commit(Commands.retire("s2"))).isEmpty();

        Answer answer = cluster.getAnswer();
        assertThat(answer.status()).isEqualTo(Status.LIVE);
        assertThat(answer.sites().get(2).state()).isEqualTo(SiteState.RETIRED);
        assertThat(answer.sites().get(2).watermark()).isEqualTo(50);
    }

    @Test
    void rebuiltClusterAnswersOnlyOnceWholeRosterHasReported() {
        addEverywhere(Map.of("a", 30L, "b", 20L));
        cluster.runFor(3000);
        cluster.startEmptyCoordinator();
        cluster.connect(first);
        cluster.connect(cluster.sites.get(1));
        cluster.runFor(3000);
        assertThat(cluster.coordinator.getUnavailableReason()).contains("not initialized");
        assertThat(first.protocol.getCoordinatorRefusal()).isEmpty();
        cluster.commit(Commands.initialize(TestCluster.CLUSTER_ID, List.of("s0", "s1", "s2")));
        cluster.runFor(3000);
        assertThat(cluster.coordinator.getAnswer()).isEmpty();
        assertThat(cluster.coordinator.getUnavailableReason()).endsWith("have not reported yet: s2");
        cluster.connect(last);
        cluster.runFor(1000);
        assertCurrentRanking(cluster, "a", "b");
    }

    @Test
    void rebuiltClusterKeepsGenerationsAndLostLogs() {
        addEverywhere(Map.of("a", 30L, "b", 20L));
        cluster.commit(Commands.reset("s0"));
        cluster.runFor(3000);
        last.rollBack(0);
        cluster.restart(last);
        cluster.runFor(1000);
        cluster.startEmptyCoordinator();
        cluster.commit(Commands.initialize(TestCluster.CLUSTER_ID, List.of("s0", "s1", "s2")));
        cluster.sites.forEach(cluster::connect);
        cluster.runFor(3000);
        assertThat(cluster.coordinator.getUnavailableReason()).endsWith("have not reported yet: s2");

        cluster.commit(Commands.reset("s2"));
        cluster.runFor(2000);
        assertThat(cluster.getAnswer().sites())
                .extracting(Answer.Site::generation)
                .as("s2 takes its generation from the era, above any that it has had")
                .containsExactly(2, 1, VersionEra.getMinGeneration(1));
    }

    @Test
    void siteOfAnotherClusterIsNotCounted() {
        cluster.startEmptyCoordinator();
        cluster.commit(Commands.initialize(TestCluster.CLUSTER_ID + 1, List.of()));
        cluster.connect(first);
        cluster.runFor(1000);
        assertThat(cluster.getAnswer().sites()).isEmpty();
        assertThat(first.protocol.getCoordinatorRefusal()).contains("the log of site s0 belongs to another cluster");
    }

    @Test
    void flatTrafficIsAnsweredLateOrBlockedAtStateLimit() {
        TestCluster limited = new TestCluster(3, new CoordinatorSettings(2, false, 600));
        for (TestCluster tested : List.of(cluster, limited)) {
            for (TestSite site : tested.sites) {
                for (int index = 0; index < 3000; index++) {
                    site.add(String.format("%04d-", index) + "padding".repeat(6) + site.id, 1);
                }
            }
            tested.runFor(20_000);
        }
        assertCurrentRanking(cluster, "0000-" + "padding".repeat(6) + "s0", "0000-" + "padding".repeat(6) + "s1");
        assertThat(limited.getAnswer().blockedReason()).isEqualTo(BlockedReason.STATE_LIMIT);
        assertThat(limited.coordinator.getStatistics().trackedEntries()).isLessThanOrEqualTo(600);
    }

    @Test
    @Tag("system")
    void siteStaysReachableWhileItChecksALargeCertificate() {
        TestCluster limited = new TestCluster(2, new CoordinatorSettings(2, false, 300_000));
        limited.checksRestoredReplica = false;
        TestSite site = limited.sites.get(0);
        limited.sites.forEach(tied -> addTiedKeys(tied, 4500, 8000));
        limited.runFor(90_000);
        assertThat(limited.getAnswer().blockedReason()).isEqualTo(BlockedReason.STATE_LIMIT);

        site.readDelayMs = 5000; // Stands for the time that the site takes to check 19 MB of keys.
        for (int step = 0; step < 60; step++) {
            limited.runFor(150);
            assertThat(limited.getAnswer().sites()).allMatch(Answer.Site::reachable);
        }
        assertThat(limited.getAnswer().sites().get(0).stale()).isTrue();
        limited.sites.forEach(limited::disconnect);
        limited.runFor(3000);
        assertThat(limited.getAnswer().sites()).noneMatch(Answer.Site::reachable);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void stateLimitIsNotBlamedOnLostSites(int lostCount) {
        TestCluster limited = new TestCluster(3, new CoordinatorSettings(2, false, 600));
        limited.sites.forEach(site -> addTiedKeys(site, 1000, 20));
        limited.runFor(10_000);
        limited.sites.subList(0, lostCount).forEach(limited::disconnect);
        limited.runFor(5000);
        assertThat(limited.getAnswer().blockedReason()).isEqualTo(BlockedReason.STATE_LIMIT);
        assertThat(limited.getAnswer().blockedBy()).containsExactly("s0", "s1", "s2");
    }

    @Test
    void tiesAboveBordersOfFullSitesAreNotBlamedOnLostSite() {
        TestCluster limited = new TestCluster(3, new CoordinatorSettings(2, false, 600));
        for (TestSite site : limited.sites) {
            addTiedKeys(site, 1000, 20);
            for (int index = 0; index < 190; index++) {
                site.add("tied-" + index + site.id, 4);
            }
        }
        limited.runFor(10_000);
        assertThat(limited.getAnswer().blockedReason()).isEqualTo(BlockedReason.STATE_LIMIT);
        limited.disconnect(limited.sites.get(2));
        for (int step = 0; step < 50; step++) {
            limited.runFor(100);
            assertThat(limited.getAnswer().blockedReason()).isEqualTo(BlockedReason.STATE_LIMIT);
        }
    }

    @Test
    void lostSiteIsBlamedIfItsReturnUnblocksFullSites() {
        TestCluster limited = new TestCluster(3, new CoordinatorSettings(2, false, 600));
        TestSite lost = limited.sites.get(2);
        Map.of("a", 3000L, "b", 2000L, "c", 5L).forEach(lost::add);
        limited.runFor(3000);
        limited.disconnect(lost);
        limited.sites.subList(0, 2).forEach(site -> addTiedKeys(site, 1000, 20));
        limited.sites.get(0).add("c", 1900);
        limited.runFor(10_000);
        assertThat(limited.getReachableAnswer().blockedReason()).isEqualTo(BlockedReason.STATE_LIMIT);
        assertThat(limited.getAnswer().blockedReason()).isEqualTo(BlockedReason.UNREACHABLE_SITES);

        limited.connect(lost);
        limited.runFor(3000);
        assertCurrentRanking(limited, "a", "b");
    }

    /** A site has room for its own 9,000 keys, but not for those of the others too. */
    @Test
    @Tag("system")
    void siteThatIsLostWhileItSendsTiedKeysKeepsItsCapacity() {
        TestCluster tested = new TestCluster(3, new CoordinatorSettings(2, false, 3 * 13_000));
        tested.checksRestoredReplica = false;
        Random random = new Random(1);
        byte[] key = new byte[60];
        for (int count = 1; count <= 3; count++) {
            for (TestSite site : tested.sites) {
                for (int index = 0; index < 3000; index++) {
                    random.nextBytes(key);
                    site.add(HexFormat.of().formatHex(key), count);
                }
            }
            tested.runFor(10_000);
        }
        TestSite lost = tested.sites.get(2);
        lost.journal.clear();
        tested.restart(lost);
        tested.runFor(12_000);
        tested.disconnect(lost);
        tested.runFor(5000);
        assertThat(tested.getAnswer().blockedReason()).isEqualTo(BlockedReason.UNREACHABLE_SITES);

        tested.connect(lost);
        tested.runFor(30_000);
        assertThat(tested.getAnswer().status()).isEqualTo(Status.LIVE);
    }

    @Test
    @Tag("system")
    void abandonsFlatCutOnceLaterCutIsProvable() {
        for (int index = 0; index < 120_000; index++) {
            cluster.sites.get(index % 3).add(new UUID(index, new Random(index).nextLong()).toString(), 1);
        }
        cluster.runFor(6000);
        assertThat(cluster.getAnswer().blockedReason()).isEqualTo(BlockedReason.RESOLVING);
        addEverywhere(Map.of("a", 3000L, "b", 2000L));
        cluster.runFor(3000);
        assertCurrentRanking(cluster, "a", "b");
    }

    @Test
    void exactCountsAreCurrentUnderChurn() {
        TestCluster exact = new TestCluster(3, new CoordinatorSettings(5, true, 100_000));
        Random random = new Random(1);
        for (int step = 0; step < 100; step++) {
            exact.sites.forEach(site -> site.add("k" + random.nextInt(12), random.nextInt(1000)));
            exact.runFor(300);
            assertThat(exact.getAnswer().status()).isEqualTo(Status.LIVE);
            assertThat(exact.getAnswer().ranking()).allMatch(ranked -> ranked.countMin() == ranked.countMax());
        }
    }

    private void assertLogLostUntilReset(byte[] command) {
        cluster.runFor(4000);
        assertThat(last.protocol.getIngestRefusal().orElseThrow()).contains("lacks events");
        Answer.Site shown = cluster.getAnswer().sites().get(2);
        assertThat(shown.state()).isEqualTo(SiteState.LOG_LOST);
        assertThat(shown.stale()).isTrue();
        assertThat(shown.watermark()).isEqualTo(50);

        assertThat(cluster.commit(command)).isEmpty();
        cluster.runFor(2000);
        assertThat(last.protocol.getIngestRefusal()).isEmpty();
        assertThat(cluster.getAnswer().sites().get(2).generation()).isEqualTo(2);
        assertCurrentRanking(cluster, "a", "b");
    }

    private void addEverywhere(Map<String, Long> counts) {
        cluster.sites.forEach(site -> counts.forEach(site::add));
    }

    /** Adds one event each for {@code keyCount} keys that no other site has. */
    private static void addTiedKeys(TestSite site, int keyCount, int paddingLength) {
        for (int index = 0; index < keyCount; index++) {
            site.add(site.id + "-" + index + "x".repeat(paddingLength), 1);
        }
    }

    private static void assertCurrentRanking(TestCluster tested, String... expectedKeys) {
        Answer answer = tested.getAnswer();
        assertThat(answer.sites().stream().map(Answer.Site::watermark).toList())
                .isEqualTo(tested.sites.stream().map(TestSite::getWatermark).toList());
        assertThat(answer.status()).isEqualTo(Status.LIVE);
        assertThat(getKeys(answer)).containsExactly(expectedKeys);
    }

    private static List<String> getKeys(Answer answer) {
        return answer.ranking().stream().map(ranked -> ranked.key().toString()).toList();
    }

    /** One changed bit in a report stands for a site whose estimator differs. The harness recounts every version. */
    @Test
    void divergedStreamEndsBeforeAnythingIsPublishedFromIt() {
        Random random = new Random(1);
        cluster.expectsInvalidFrames = true;
        cluster.frameMutation = (site, frame) -> {
            if (site != first
                    || !(MessageCodec.decode(frame) instanceof Report)
                    || frame.length < 6
                    || random.nextInt(3) > 0) {
                return frame;
            }
            byte[] mutated = frame.clone();
            mutated[frame.length - 1 - random.nextInt(frame.length / 2)] ^= (byte) (1 << random.nextInt(8));
            return mutated;
        };
        for (int second = 0; second < 60; second++) {
            addEverywhere(Map.of("a", 1000L + random.nextInt(300), "b", 1000L + random.nextInt(300), "c", 500L));
            cluster.runFor(1000);
        }
        cluster.frameMutation = (site, frame) -> frame;
        addEverywhere(Map.of("a", 9000L));
        cluster.runFor(3000);

        assertThat(cluster.closeReasons)
                .filteredOn(reason -> reason.contains("invalid report"))
                .hasSizeGreaterThan(5);
        assertCurrentRanking(cluster, "a", "b");
    }

    /** Both rankings count the tied keys, until {@code default} is created again without them. */
    @Test
    void largeRankingAndSmallOneBothStayLive() {
        cluster.checksRestoredReplica = false;
        cluster.commit(Commands.putRanking("large", RankingDefinition.createDefault(2, false)));
        cluster.runFor(1000);
        cluster.sites.forEach(site -> addTiedKeys(site, 3000, 0));
        cluster.commit(Commands.deleteRanking("default"));
        cluster.commit(Commands.putRanking("default", RankingDefinition.createDefault(2, false)));
        cluster.runFor(30_000);
        cluster.checksRestoredReplica = true;
        cluster.failOver();
        cluster.runFor(3000);

        for (int step = 0; step < 100; step++) {
            first.add(first.id + "-0", step % 20 == 0 ? 1 : 0);
            cluster.runFor(100);
            assertThat(cluster.coordinator.getRankings().values())
                    .allMatch(ranking -> ranking.answer().status() == Status.LIVE);
        }
    }
}
