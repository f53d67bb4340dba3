package io.edgetopk.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.Commands;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.message.Message;
import io.edgetopk.protocol.ranking.RankingDefinition;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A quarter of the sites, or one, keep sending ticks without the certificates that a flash crowd needs. The current view must have
 * each event of the other sites within 2 s.
 */
class SilentSiteTest {
    private static final int K = 5;
    private static final int STEP_MS = 100;
    private static final int MAX_DELAY_STEPS = 2000 / STEP_MS;
    private static final long STALL_MS = 600_000;

    private final Random random = new Random(1);

    /** The healthy sites' watermarks at each of the last steps. */
    private final Deque<Map<String, Long>> watermarks = new ArrayDeque<>();

    private TestCluster cluster;
    private List<TestSite> faultySites;
    private List<TestSite> healthySites;
    private int step;

    @ParameterizedTest
    @ValueSource(ints = {2, 4, 12, 24})
    void stalledSitesAreExcludedUntilTheyReportAgain(int siteCount) {
        startCluster(siteCount, Math.max(1, siteCount / 10));
        faultySites.forEach(site -> site.readDelayMs = 12_000);

        runCrowd(10_000);
        assertFaultySitesAreExcluded();
        faultySites.forEach(site -> site.readDelayMs = 0);
        runCrowd(8000);

        assertAllSitesAreLive();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 12})
    void stalledRankingDoesNotExcludeItsSiteFromAnother(int siteCount) {
        startCluster(siteCount, 1);
        cluster.commit(Commands.putRanking("other", RankingDefinition.fromFields(Map.of("k", K))));
        cluster.runFor(5000);
        faultySites.get(0).slowRanking = "default";
        faultySites.get(0).readDelayMs = STALL_MS;

        runCrowd(10_000);

        assertFaultySitesAreExcluded();
        assertThat(cluster.coordinator.getRankings().get("other").answer().status())
                .isEqualTo(Answer.Status.LIVE);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 4, 12, 24})
    void sitesThatGetNoPlansHoldNoCut(int siteCount) {
        startCluster(siteCount, Math.max(1, siteCount / 10));
        cluster.extraDelayMs =
                (site, message) -> faultySites.contains(site) && message instanceof Message.PlanUpdate ? STALL_MS : 0;

        runCrowd(15_000);
    }

    /** Each returning site takes 2 s for its first certificate, and 0.7 s for each later one. */
    @ParameterizedTest
    @ValueSource(ints = {4, 12, 40})
    void overlappingReturnsHoldNoCut(int siteCount) {
        startCluster(siteCount, siteCount / 4);
        faultySites.forEach(cluster::disconnect);
        runCrowd(5000);

        for (TestSite site : faultySites) {
            site.readDelayMs = 2000;
            cluster.restart(site);
            runCrowd(600);
            site.readDelayMs = 700;
        }
        runCrowd(5000);
        faultySites.forEach(site -> site.readDelayMs = 0);
        runCrowd(5000);

        assertAllSitesAreLive();
    }

    private void startCluster(int siteCount, int faultyCount) {
        cluster = new TestCluster(siteCount, new CoordinatorSettings(K, false, 100_000));
        cluster.checksRestoredReplica = siteCount <= 4;
        faultySites = cluster.sites.subList(0, faultyCount);
        healthySites = cluster.sites.subList(faultyCount, siteCount);
        for (int second = 0; second < 8; second++) {
            for (int rank = 1; rank <= 40; rank++) {
                for (TestSite site : cluster.sites) {
                    site.add("old-" + rank, 1000 / rank + random.nextInt(5));
                }
            }
            cluster.runFor(1000);
        }
    }

    /** In each second, three new keys pass all others. Their totals are close, and only healthy sites have them. */
    private void runCrowd(long durationMs) {
        for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += STEP_MS, step++) {
            for (TestSite site : healthySites) {
                site.add("old-1", 1);
                for (int index = 0; index < 3 && step % 10 == 0; index++) {
                    site.add("new-" + step + "-" + index, 20_000 + 10L * step + random.nextInt(3));
                }
            }
            watermarks.add(healthySites.stream().collect(Collectors.toMap(site -> site.id, TestSite::getWatermark)));
            cluster.runFor(STEP_MS);
            if (watermarks.size() >= MAX_DELAY_STEPS) {
                Answer view = getCurrentView();
                watermarks
                        .remove()
                        .forEach((siteId, watermark) -> assertThat(view.sites())
                                .as("site %s in the view of scope=%s at step=%d", siteId, view.scope(), step)
                                .anyMatch(site -> site.id().equals(siteId) && site.watermark() >= watermark));
            }
        }
    }

    private Answer getCurrentView() {
        cluster.commit(Commands.createBarrier());
        return cluster.coordinator.getRankings().get("default").currentAnswer();
    }

    private void assertFaultySitesAreExcluded() {
        Answer view = getCurrentView();
        assertThat(view.ranking()).hasSize(K);
        assertThat(view.excludedSites())
                .containsExactlyElementsOf(
                        faultySites.stream().map(site -> site.id).toList());
    }

    private void assertAllSitesAreLive() {
        Answer view = getCurrentView();
        assertThat(view.scope()).isEqualTo(Answer.Scope.ALL);
        assertThat(view.status()).isEqualTo(Answer.Status.LIVE);
    }
}
