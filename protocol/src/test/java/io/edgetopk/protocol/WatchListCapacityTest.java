package io.edgetopk.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.Answer.BlockedReason;
import io.edgetopk.protocol.coordinator.Commands;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.ranking.RankingDefinition;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A watch list that has filled the sites must not block the ranking once the proof fits their capacity. */
class WatchListCapacityTest {
    private static final String RANKING_NAME = "ranking";
    private static final int STEP_MS = 500;

    private final Random random = new Random(1);
    private TestCluster cluster;
    private int nextKeyIndex;

    @ParameterizedTest
    @CsvSource({"1, 400, 20", "5, 1200, 130"})
    void expiredKeysDoNotBlockColdStart(int k, int tiedKeyCount, int keyLength) {
        startCluster(2, CoordinatorSettings.DEFAULT_MAX_TRACKED_ENTRIES, Map.of("window", "10s", "k", k));
        runTraffic(7000, site -> addRandomEvents(site, tiedKeyCount, keyLength));
        runTraffic(16_000, site -> {
            for (int index = 0; index < 100; index++) {
                site.add(createKey("tail", random.nextInt(), keyLength), 1);
            }
        });

        runTraffic(15_000, site -> addZipfEvents(site, "hot", 10, 2000));

        assertLiveWithFirstKey("hot/1");
    }

    @ParameterizedTest
    @CsvSource({"500, 150", "160, 110"})
    void stateLimitEndsWhenTiedKeysExpire(int siteCapacity, int skewedKeyCount) {
        startCluster(2, 2 * siteCapacity, Map.of("window", "10s", "k", 100));
        runTraffic(7000, site -> addRandomEvents(site, siteCapacity, 0));

        runTraffic(20_000, site -> addZipfEvents(site, "hot", skewedKeyCount, 2000));

        assertLiveWithFirstKey("hot/1");
    }

    @Test
    void lowerKEndsStateLimitAtRest() {
        startCluster(2, 2000, Map.of("k", 1000));
        runTraffic(8000, site -> addZipfEvents(site, "old", 1000, 2000));
        cluster.runFor(10_000);
        assertLiveWithFirstKey("old/1");
        cluster.sites.forEach(site -> addZipfEvents(site, "new", 20, 50_000));
        cluster.runFor(10_000);
        assertLiveWithFirstKey("new/1");
        // These keys take two entries each, so the first 1,000 keys exceed the capacity.
        for (int index = 0; index < 20; index++) {
            for (TestSite site : cluster.sites) {
                site.add(createKey("long", index, 130), 20_000 + index);
            }
        }
        cluster.runFor(10_000);
        assertThat(getAnswer().blockedReason()).isEqualTo(BlockedReason.STATE_LIMIT);

        putRanking(Map.of("k", 10));
        cluster.runFor(4000);

        assertLiveWithFirstKey("new/1");
        assertThat(getAnswer().k()).isEqualTo(10);
    }

    /** One site has the ties as dormant keys. A watch list holds three quarters of a site's 939 entries. */
    @ParameterizedTest
    @CsvSource({"12, 1126, 90, 6", "12, 1314, 90, 2"})
    void tiesBeyondWatchCapacityGiveStateLimitAndReleaseCuts(int k, int keyCount, int leadingPercent, int eventCount) {
        startCluster(3, 3 * 939, Map.of("k", k));
        nextKeyIndex = keyCount * leadingPercent / 100;
        for (int index = 0; index < keyCount; index++) {
            cluster.sites.get(0).add("tied/" + index, 100 - index % 2 + (index < nextKeyIndex ? 1 : 0));
            cluster.sites.get(1).add("tied/" + index, index % 2);
        }
        runTraffic(12_000, site -> site.add("tail", 1));
        cluster.runFor(6000);
        assertThat(getAnswer().status()).isEqualTo(Answer.Status.LIVE);

        int resolvingMs = 0;
        for (int step = 0; step < 50; step++) {
            runTraffic(STEP_MS, site -> addEventsInTurn(site, keyCount, eventCount));
            resolvingMs = getAnswer().blockedReason() == BlockedReason.RESOLVING ? resolvingMs + STEP_MS : 0;
            assertThat(resolvingMs).as("the time with the reason resolving").isLessThan(5000);
        }
        cluster.runFor(15_000);
        cluster.sent.clear();
        cluster.runFor(7000);
        assertThat(cluster.sent).as("the messages at rest").allMatch(TestCluster.Sent::isFromSite);

        runTraffic(10_000, site -> addZipfEvents(site, "hot", 20, 1_000_000));
        assertLiveWithFirstKey("hot/1");
    }

    private void startCluster(int siteCount, int maxTrackedEntries, Map<String, ?> fields) {
        cluster = new TestCluster(siteCount, new CoordinatorSettings(1, false, maxTrackedEntries));
        cluster.checksRestoredReplica = false;
        cluster.commit(Commands.deleteRanking("default"));
        putRanking(fields);
        cluster.runFor(3000);
    }

    private void putRanking(Map<String, ?> fields) {
        assertThat(cluster.commit(Commands.putRanking(RANKING_NAME, RankingDefinition.fromFields(fields))))
                .isEmpty();
    }

    private void runTraffic(int durationMs, Consumer<TestSite> eventSource) {
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += STEP_MS) {
            cluster.sites.forEach(eventSource);
            cluster.runFor(STEP_MS);
        }
    }

    private void addRandomEvents(TestSite site, int keyCount, int keyLength) {
        for (int index = 0; index < keyCount; index++) {
            site.add(createKey("tied", index, keyLength), random.nextInt(1, 12));
        }
    }

    /** Takes the keys in turn across all sites, so that their totals differ by at most 1. */
    private void addEventsInTurn(TestSite site, int keyCount, int eventCount) {
        for (int index = 0; index < eventCount; index++) {
            site.add("tied/" + nextKeyIndex++ % keyCount, 1);
        }
    }

    private static void addZipfEvents(TestSite site, String prefix, int keyCount, int firstCount) {
        for (int rank = 1; rank <= keyCount; rank++) {
            site.add(prefix + "/" + rank, 1 + firstCount / rank);
        }
    }

    private static String createKey(String prefix, int number, int minLength) {
        String key = prefix + "/" + number + "/";
        return key + "x".repeat(Math.max(0, minLength - key.length()));
    }

    private Answer getAnswer() {
        cluster.commit(Commands.createBarrier());
        return cluster.coordinator.getRankings().get(RANKING_NAME).answer();
    }

    private void assertLiveWithFirstKey(String expectedKey) {
        Answer answer = getAnswer();
        assertThat(answer.status())
                .as("blockedReason=%s", answer.blockedReason())
                .isEqualTo(Answer.Status.LIVE);
        assertThat(answer.ranking().get(0).key()).isEqualTo(Key.of(expectedKey));
    }
}
