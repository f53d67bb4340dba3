package io.edgetopk.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.Commands;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.message.Message;
import io.edgetopk.protocol.ranking.RankingDefinition;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The first seconds of counts, at round trips of 300 ms and at each phase of the tick. Each site has its own popular keys. */
class StartTest {
    private static final int K = 5;
    private static final int KEY_COUNT = 100;
    private static final long BATCH_INTERVAL_MS = 100;
    /** The first cut, the report, one round and the commits. */
    private static final long ONE_ROUND_MS = 350 + 3 * 150 + 150;

    private final TestCluster cluster = new TestCluster(6, new CoordinatorSettings(K, false, 100_000));
    /** By site, when each watermark that no answer has covered yet was reached. */
    private final Map<String, TreeMap<Long, Long>> pendingTimesMs = new HashMap<>();

    private long maxDelayMs;

    /** If true, the first site has two new ranked keys every 500 ms, whose order the other sites' borders leave open. */
    private boolean addsTiedKeys;

    StartTest() {
        cluster.checksRestoredReplica = false;
        cluster.sites.forEach(site -> {
            site.delayMs = 150;
            pendingTimesMs.put(site.id, new TreeMap<>());
            cluster.restart(site);
        });
        cluster.runFor(3000);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 250, 500, 750})
    void firstEventsAreProvedInOneRound(int phaseMs) {
        cluster.runFor(phaseMs);
        sendTraffic("default", "", ONE_ROUND_MS + BATCH_INTERVAL_MS);

        assertThat(getAnswer("default").ranking()).hasSize(K);
        assertThat(cluster.coordinator.getStatistics().rounds()).isOne();
        sendTraffic("default", "", 8000);
        assertThat(maxDelayMs).isLessThan(1600);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 250, 500, 750})
    void createdRankingIsProvedInOneRound(int phaseMs) {
        sendTraffic("default", "", 7000 + phaseMs);
        createRanking(Map.of("window", "5m"));
        sendTraffic("default", "", 150 + ONE_ROUND_MS);

        assertThat(getAnswer("new").ranking()).hasSize(K);
        assertThat(getAnswer("new").sites()).allMatch(site -> site.watermark() >= site.first());
    }

    /** The keys of the new hour are others, and the old border is far too low for them. */
    @ParameterizedTest
    @ValueSource(ints = {0, 250, 500, 750})
    void eventsOnBothSidesOfAnHourAreProvedInTime(int phaseMs) {
        cluster.leaderEpochOffsetMs = phaseMs;
        cluster.sites.forEach(site -> site.epochOffsetMs = phaseMs);
        long hourStartMs = 20_000L - phaseMs;
        createRanking(Map.of(
                "window", "hour", "time_zone", ZoneOffset.ofTotalSeconds(-20).getId()));
        cluster.runFor(2000);
        sendTraffic("new", "old", hourStartMs - 3000 - cluster.getNowMs());
        maxDelayMs = 0;
        sendTraffic("new", "old", hourStartMs - cluster.getNowMs());
        sendTraffic("new", "", 4000);

        assertThat(getAnswer("new").ranking())
                .hasSize(K)
                .noneMatch(key -> key.key().toString().startsWith("old"));
        assertThat(maxDelayMs).isLessThan(1600);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 250, 500, 750})
    void youngCutsLeaveTimeForARoundUntilTheyAreOnScheduleAgain(int phaseMs) {
        cluster.runFor(phaseMs);
        cluster.sent.clear();
        sendTraffic("default", "", 10_000);

        List<TestCluster.Sent> cuts = listCuts();
        for (int index = 2; index < cuts.size(); index++) {
            assertThat(cuts.get(index).timeMs() - cuts.get(index - 1).timeMs())
                    .isBetween(850L, index < 4 ? 1050L : 1000L);
        }
        assertThat(cuts).hasSizeGreaterThan(9);
        assertThat(((Message.Report) cuts.get(cuts.size() - 1).message()).rankings())
                .noneMatch(Message.RankingReport::isExtraCut);
    }

    /** The second plan arrives over a tick after the cut that it is for, and a third cut would need a round of its own. */
    @Test
    void secondCutIsHeldUntilItsProof() {
        cluster.commitDelayMs = 750;
        addsTiedKeys = true;
        cluster.sent.clear();
        sendTrafficUntilProof();

        assertThat(listCuts()).hasSize(2);
        sendTraffic("default", "", 200);
        assertThat(listCuts()).hasSize(3);
    }

    @Test
    void laterCutIsHeldOnceARoundHasMissedOne() {
        sendTraffic("default", "", 8000);
        addsTiedKeys = true;
        cluster.extraDelayMs = (site, message) -> message instanceof Message.PlanUpdate ? 700 : 0;
        maxDelayMs = 0;
        sendTraffic("default", "", 8000);

        assertThat(maxDelayMs).isLessThan(4500);
    }

    @Test
    void firstCutThatOmitsKeysWaitsForALatePlan() {
        cluster.extraDelayMs = (site, message) -> message instanceof Message.PlanUpdate ? 1500 : 0;
        sendTraffic("default", "", 700);
        long firstWatermark = getCertifiedWatermark();
        sendTraffic("default", "", 1300);

        assertThat(getCertifiedWatermark()).isPositive().isEqualTo(firstWatermark);
        sendTraffic("default", "", 700);
        assertThat(getCertifiedWatermark()).isGreaterThan(firstWatermark);
    }

    /** A tick can take a part of the replies into a batch. Sums over that part would make the next round ask for other keys. */
    @ParameterizedTest
    @ValueSource(ints = {0, 125, 250, 375, 500, 625, 750, 875})
    void plannerWaitsForRepliesThatAreQueuedForTheLog(int phaseMs) {
        cluster.sites.forEach(site -> site.delayMs = 20 + 50L * cluster.sites.indexOf(site));
        cluster.commitDelayMs = 400;
        cluster.runFor(phaseMs);
        sendTrafficUntilProof();

        assertThat(cluster.coordinator.getStatistics().rounds()).isOne();
    }

    @Test
    void onlyActiveSiteWaitsForNoTickOfTheOthers() {
        for (int phaseMs = 0; phaseMs < 1000; phaseMs += 250) {
            cluster.commit(Commands.deleteRanking("new"));
            createRanking(Map.of());
            cluster.runFor(2000 + phaseMs);
            cluster.sites.get(0).add("a", 3);
            cluster.runFor(350 + 150 + 400 + 100);

            assertThat(getAnswer("new").ranking()).hasSize(1);
        }
    }

    @Test
    void idleSiteSealsNoCutBetweenTicks() {
        createRanking(Map.of(
                "window", "hour", "time_zone", ZoneOffset.ofTotalSeconds(-20).getId()));
        cluster.runFor(2000);
        cluster.sites.get(0).add("a", 3);
        cluster.runFor(3000);
        cluster.sent.clear();
        cluster.runFor(20_000);

        assertThat(cluster.sent)
                .noneMatch(sent -> sent.message() instanceof Message.Report report
                        && report.rankings().stream().anyMatch(Message.RankingReport::isExtraCut));
    }

    private void createRanking(Map<String, Object> fields) {
        Map<String, Object> withK = new HashMap<>(fields);
        withK.put("k", K);
        cluster.commit(Commands.putRanking("new", RankingDefinition.fromFields(withK)));
    }

    /** Returns the first site's reports of new cuts with events. */
    private List<TestCluster.Sent> listCuts() {
        return cluster.sent.stream()
                .filter(sent -> sent.site() == cluster.sites.get(0)
                        && sent.message() instanceof Message.Report report
                        && report.rankings().stream().anyMatch(part -> part.sealAgeMs() >= 0)
                        && report.diffs().get(0).length > 4)
                .toList();
    }

    private void sendTrafficUntilProof() {
        for (int step = 0;
                step < 100 && getAnswer("default").sites().stream().anyMatch(site -> site.watermark() == 0);
                step++) {
            sendTraffic("default", "", 100);
        }
        assertThat(getAnswer("default").ranking()).hasSize(K);
    }

    private long getCertifiedWatermark() {
        return cluster.coordinator.getCertificate("default", "s0").orElseThrow().watermark();
    }

    private Answer getAnswer(String name) {
        return cluster.coordinator.getRankings().get(name).answer();
    }

    /** Adds batches of Zipf traffic for {@code durationMs}, and measures their delays in the ranking {@code name}. */
    private void sendTraffic(String name, String keyPrefix, long durationMs) {
        for (long endMs = cluster.getNowMs() + durationMs; cluster.getNowMs() < endMs; cluster.runFor(10)) {
            if (cluster.getNowMs() % BATCH_INTERVAL_MS < 10) {
                cluster.sites.forEach(site -> addBatch(site, keyPrefix));
            }
            for (Answer.Site site : getAnswer(name).sites()) {
                TreeMap<Long, Long> timesMs = pendingTimesMs.get(site.id());
                timesMs.values().forEach(timeMs -> maxDelayMs = Math.max(maxDelayMs, cluster.getNowMs() - timeMs));
                timesMs.headMap(site.watermark(), true).clear();
            }
        }
    }

    private void addBatch(TestSite site, String keyPrefix) {
        Random popularity = new Random(31L * site.logId * site.logId);
        for (int rank = 1; rank <= KEY_COUNT; rank++) {
            site.add(keyPrefix + "/" + rank, (long)
                    (1000 / Math.sqrt(rank) * Math.exp(0.6 * popularity.nextGaussian())));
        }
        if (addsTiedKeys && site == cluster.sites.get(0) && cluster.getNowMs() % 500 < BATCH_INTERVAL_MS) {
            long count = 40 * (cluster.getNowMs() - 3000);
            site.add("a" + cluster.getNowMs(), count + 2);
            site.add("b" + cluster.getNowMs(), count + 1);
        }
        pendingTimesMs.get(site.id).put(site.getWatermark(), cluster.getNowMs());
    }
}
