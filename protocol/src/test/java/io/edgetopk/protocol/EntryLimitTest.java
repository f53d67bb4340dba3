package io.edgetopk.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.Commands;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.message.Message;
import io.edgetopk.protocol.ranking.RankingDefinition;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The entries of all rankings stay within {@code maxTrackedEntries} while the shares change. */
class EntryLimitTest {
    private static final int MAX_TRACKED_ENTRIES = 4500;
    private static final int SAMPLE_INTERVAL_MS = 5;
    private static final int EVENT_INTERVAL_MS = 500;

    private final TestCluster cluster = new TestCluster(3, new CoordinatorSettings(1, false, MAX_TRACKED_ENTRIES));
    private final Random random = new Random(1);

    /** One key is far ahead and all others are tied, so every ranking with a k above 1 needs all keys. */
    @BeforeEach
    void fillLimitWithOneRanking() {
        cluster.checksRestoredReplica = false;
        createRanking("first", 300);
        assertThat(runFlood(5000)).isBetween(MAX_TRACKED_ENTRIES * 2L / 3, (long) MAX_TRACKED_ENTRIES);
        cluster.sent.clear();
    }

    @Test
    void newRankingWaitsForSlowSiteToShrink() {
        cluster.sites.subList(0, 2).forEach(site -> delayReads(site, 2000));
        createRanking("second", 300);

        assertThat(runFlood(10_000)).isLessThanOrEqualTo(MAX_TRACKED_ENTRIES);

        assertThat(cluster.sent).as("no session restarts").noneMatch(sent -> sent.message() instanceof Message.Resume);
        assertThat(countEntries("second", "s2")).isGreaterThan(MAX_TRACKED_ENTRIES / 3 / 3);
        assertThat(cluster.getAnswer().status()).isEqualTo(Answer.Status.LIVE);
    }

    @Test
    void limitBelowOneEntryForEachRankingEndsNoSession() {
        TestCluster small = new TestCluster(1, new CoordinatorSettings(1, false, 2));
        for (String name : List.of("second", "third")) {
            small.commit(Commands.putRanking(name, RankingDefinition.fromFields(Map.of("k", 1))));
        }
        small.runFor(1000);
        small.sent.clear();

        small.sites.get(0).add("a", 5);
        small.runFor(5000);

        assertThat(small.sent).as("no session restarts").noneMatch(sent -> sent.message() instanceof Message.Resume);
        assertThat(small.getAnswer().blockedReason()).isEqualTo(Answer.BlockedReason.STATE_LIMIT);
    }

    /** Asserts the symptom of a known issue. Borders of 0 would prove this ranking within the limit. */
    @Test
    void knownBugRankingStaysBlockedWhileItsKeysFillItsShareExactly() {
        assertThat(rankSixKeys(6).blockedReason()).isEqualTo(Answer.BlockedReason.STATE_LIMIT);
        assertThat(rankSixKeys(11).blockedReason()).isEqualTo(Answer.BlockedReason.STATE_LIMIT);
    }

    @Test
    void sixKeysAreRankedWithinTwelveEntries() {
        assertThat(rankSixKeys(12).status()).isEqualTo(Answer.Status.LIVE);
    }

    private static Answer rankSixKeys(int maxTrackedEntries) {
        TestCluster small = new TestCluster(2, new CoordinatorSettings(5, false, maxTrackedEntries));
        for (int second = 0; second < 10; second++) {
            for (int index = 0; index < 3; index++) {
                for (TestSite site : small.sites) {
                    site.add(site.id + index, 10 + index);
                }
            }
            small.runFor(1000);
        }
        return small.getAnswer();
    }

    @Test
    void entriesOfLostSitesCountAgainstLimit() {
        List<TestSite> lostSites = List.copyOf(cluster.sites.subList(0, 2));
        lostSites.forEach(cluster::disconnect);
        runFlood(3000);
        addSite("s3");
        addSite("s4");

        assertThat(runFlood(4000)).isLessThanOrEqualTo(MAX_TRACKED_ENTRIES);
        cluster.sent.clear();
        assertThat(runFlood(3000)).isLessThanOrEqualTo(MAX_TRACKED_ENTRIES);

        assertThat(cluster.getReachableAnswer().status()).isEqualTo(Answer.Status.LIVE);
        assertThat(cluster.sent).as("no session restarts").noneMatch(sent -> sent.message() instanceof Message.Resume);
        lostSites.forEach(cluster::connect);
        assertThat(runFlood(6000)).isLessThanOrEqualTo(MAX_TRACKED_ENTRIES);
        assertThat(countEntries("first", "s4")).isGreaterThan(MAX_TRACKED_ENTRIES / 5 * 2 / 3);
        assertThat(cluster.getAnswer().status()).isEqualTo(Answer.Status.LIVE);
    }

    @Test
    void newSiteWaitsForOtherSitesToShrink() {
        cluster.sites.forEach(site -> delayReads(site, 2000));
        addSite("s3");
        cluster.checksRestoredReplica = true;

        assertThat(runFlood(4000)).isLessThanOrEqualTo(MAX_TRACKED_ENTRIES);
        cluster.checksRestoredReplica = false;
        cluster.sites.forEach(site -> delayReads(site, 0));
        assertThat(runFlood(6000)).isLessThanOrEqualTo(MAX_TRACKED_ENTRIES);

        assertThat(cluster.closeReasons).isEmpty();
        assertThat(countEntries("first", "s3")).isGreaterThan(MAX_TRACKED_ENTRIES / 4 * 2 / 3);
        assertThat(cluster.getAnswer().status()).isEqualTo(Answer.Status.LIVE);
    }

    /** Each site's report that shrinks one ranking is slower than the one that grows another. */
    @Test
    void entriesFallToLowerLimitWithoutGrowing() {
        int lowerLimit = MAX_TRACKED_ENTRIES / 3;
        long entryCount = cluster.coordinator.getStatistics().trackedEntries();
        cluster.sites.forEach(site -> delayReads(site, 700));
        cluster.settings = new CoordinatorSettings(1, false, lowerLimit);
        cluster.failOver();
        cluster.sites.forEach(site -> site.add("rising", 1_000_000));

        assertThat(runFlood(8000)).isLessThanOrEqualTo(entryCount);

        assertThat(runFlood(2000)).isLessThanOrEqualTo(lowerLimit);
        assertThat(cluster.closeReasons).isEmpty();
        assertThat(cluster.getAnswer().status()).isEqualTo(Answer.Status.LIVE);
        assertThat(cluster.getAnswer().ranking().get(0).key()).isEqualTo(Key.of("rising"));
    }

    @Test
    void rankingWithKAboveItsShareGetsOnlyItsShare() {
        createRanking("second", 10_000);

        assertThat(runFlood(5000)).isLessThanOrEqualTo(MAX_TRACKED_ENTRIES);

        assertThat(cluster.getAnswer().status()).isEqualTo(Answer.Status.LIVE);
    }

    /** Such a ranking is not verified again, so its own share does not fall. */
    @Test
    void rankingWithoutReachableSitesKeepsNoSpareShare() {
        cluster.commit(Commands.deleteRanking("first"));
        TestSite regionalSite = cluster.sites.get(0);
        regionalSite.labels.put("region", "eu");
        cluster.restart(regionalSite);
        cluster.commit(Commands.putRanking(
                "regional", RankingDefinition.fromFields(Map.of("sites", Map.of("region", "eu"), "k", 1))));
        runFlood(3000);
        cluster.disconnect(regionalSite);
        runFlood(3000);
        createRanking("second", 2);

        runFlood(10_000);

        assertThat(countEntries("second", "s1")).isGreaterThan(MAX_TRACKED_ENTRIES / 3 * 3 / 4);
    }

    @Test
    void lostSitesThatHoldMoreThanALoweredLimitLeaveRoomForTheOthers() {
        cluster.sites.subList(1, 3).forEach(cluster::disconnect);
        cluster.runFor(3000);
        cluster.settings = new CoordinatorSettings(1, false, MAX_TRACKED_ENTRIES / 3);
        cluster.failOver();
        cluster.sites.get(0).add("rising", 1_000_000);

        cluster.runFor(8000);

        assertThat(cluster.getReachableAnswer().status()).isEqualTo(Answer.Status.LIVE);
        assertThat(cluster.getReachableAnswer().ranking().get(0).key()).isEqualTo(Key.of("rising"));
    }

    private static void delayReads(TestSite site, int delayMs) {
        site.slowRanking = "first";
        site.readDelayMs = delayMs;
    }

    private void addSite(String siteId) {
        TestSite site = new TestSite(
                siteId, 1000 + cluster.sites.size(), () -> TestCluster.START_EPOCH_MS + cluster.getNowMs());
        cluster.sites.add(site);
        cluster.restart(site);
    }

    private void createRanking(String name, int k) {
        assertThat(cluster.commit(
                        Commands.putRanking(name, RankingDefinition.fromFields(Map.of("window", "1h", "k", k)))))
                .isEmpty();
    }

    private int countEntries(String rankingName, String siteId) {
        return cluster.coordinator
                .getCertificate(rankingName, siteId)
                .orElseThrow()
                .entries()
                .size();
    }

    /** Returns the highest number of tracked entries during {@code durationMs}. */
    private long runFlood(int durationMs) {
        long maxEntryCount = 0;
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += SAMPLE_INTERVAL_MS) {
            if (elapsedMs % EVENT_INTERVAL_MS == 0) {
                cluster.sites.forEach(this::addEvents);
            }
            cluster.runFor(SAMPLE_INTERVAL_MS);
            maxEntryCount =
                    Math.max(maxEntryCount, cluster.coordinator.getStatistics().trackedEntries());
        }
        return maxEntryCount;
    }

    private void addEvents(TestSite site) {
        site.add("frequent", 1000);
        for (int index = 0; index < 300; index++) {
            site.add(Integer.toString(random.nextInt(), Character.MAX_RADIX), 1);
        }
    }
}
