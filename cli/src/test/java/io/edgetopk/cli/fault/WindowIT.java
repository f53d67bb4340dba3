package io.edgetopk.cli.fault;

import static io.edgetopk.cli.process.ProgramRun.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.edgetopk.client.AdminClient;
import io.edgetopk.client.ApiException;
import io.edgetopk.client.ClientOptions;
import io.edgetopk.client.api.RankingList;
import io.edgetopk.client.api.TopK;
import io.edgetopk.workload.check.RankingStatistics;
import io.edgetopk.workload.history.LoadReport;
import io.edgetopk.workload.stream.WorkloadKind;
import io.edgetopk.workload.stream.WorkloadSettings;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Faults under named rankings of access log records. A pane of each window expires every second or two, so every fault
 * meets an expiry. The load recounts every version of every ranking.
 */
@Tag("system")
class WindowIT extends FaultTestBase {
    private static final Map<String, String> OPTIONS_BY_RANKING = Map.of(
            "recent", "--window=10s --step=1s",
            "bytes", "--weight=bytes --window=12s --step=2s --k=20",
            "clients", "--key=client --k=20",
            "errors", "--key=path --where=status>=500 --window=10s --step=1s --k=5");

    WindowIT() {
        super(WorkloadKind.CDN, 100, /* usesProxies= */ false);
    }

    @Override
    WorkloadSettings customizeWorkload(WorkloadSettings settings) {
        return settings.withRecords(/* newSingleUseShare= */ 0.1);
    }

    @Test
    void crashesDuringExpiryChangeNoCount() throws Exception {
        createRankings();
        waitForFullWindow();
        for (String id : List.of("s1", "s2", "s1")) {
            cluster.killNodes(List.of(id));
            cluster.restartNodes(List.of(id));
            waitUntilAllLive();
        }
        killAndRestartLeader();
        cluster.killNodes(cluster.getNodeIdsExcept());
        cluster.restartNodes(cluster.getNodeIdsExcept());
        waitUntilAllLive();
        checkEveryRankingWasRecounted();
    }

    /** The batch in flight keeps its time, so it arrives too late for the window. */
    @Test
    void siteLostForLongerThanTheWindowStopsBlockingIt() throws Exception {
        createRankings();
        load.killSiteBeforeNextSend("s3");
        Instant lostAt = Instant.now();

        TopK answer = load.waitForRanking(
                "recent",
                "advances without s3",
                candidate -> candidate.status() == TopK.Status.DEGRADED
                        && CheckedLoad.getSite(candidate, "s1").windowStart().isAfter(lostAt.plusSeconds(2)));
        assertThat(CheckedLoad.getSite(answer, "s3").stale()).isTrue();

        cluster.restartNodes(List.of("s3"));
        waitUntilAllLive();
        // A site reports these counts at most every 5 s, and a report takes up to 2 s.
        await().atMost(Duration.ofSeconds(7))
                .untilAsserted(() -> assertThat(
                                cluster.fetchResource(cluster.waitForLeader(), "/v1/rankings", RankingList.class)
                                        .rankings())
                        .filteredOn(ranking -> ranking.name().equals("recent"))
                        .allMatch(ranking -> ranking.tooOld() > 0));
        checkEveryRankingWasRecounted();
    }

    @Test
    void windowEmptiesWhileTheSitesAreIdle() throws Exception {
        createRankings();
        waitUntilAllLive();
        load.stopFeeding();

        load.waitForRanking(
                "recent",
                "is empty and live",
                answer -> answer.ranking().isEmpty() && answer.status() == TopK.Status.LIVE);

        checkEveryRankingWasRecounted();
    }

    /** Each command races with the kill of the leader, and is repeated while its outcome is unknown. */
    @Test
    void creationAndDeletionSurviveFailover() throws Exception {
        var admin = new AdminClient(cluster.getUrls(cluster.getCoordinatorIds()), ClientOptions.createDefault());
        String path = "/v1/admin/rankings/changing";
        for (int round = 0; round < 2; round++) {
            runDuringFailover(() -> admin.put(path, Map.of("window", "10s"), Object.class));
            load.waitUntilLive("changing");
            runDuringFailover(() -> admin.delete(path, Object.class));
            for (String id : cluster.getCoordinatorIds()) {
                assertThat(cluster.fetchResource(id, "/v1/rankings", RankingList.class)
                                .rankings())
                        .noneMatch(ranking -> ranking.name().equals("changing"));
            }
        }
    }

    private void runDuringFailover(Callable<Object> command) throws Exception {
        var failover = new FutureTask<Void>(() -> {
            killAndRestartLeader();
            return null;
        });
        new Thread(failover).start();
        await().atMost(TIMEOUT).ignoreExceptionsInstanceOf(IOException.class).until(() -> {
            try {
                return command.call() != null;
            } catch (ApiException e) {
                return e.getStatusCode() == 404; // An earlier attempt has deleted the ranking.
            }
        });
        failover.get();
    }

    private void createRankings() throws IOException, InterruptedException {
        for (var entry : OPTIONS_BY_RANKING.entrySet()) {
            Object[] arguments = ("rankings create " + entry.getKey() + " " + entry.getValue()).split(" ", -1);
            cluster.runAdminCommand(cluster.waitForLeader(), arguments);
        }
    }

    /** Waits until panes with events expire. */
    private void waitForFullWindow() {
        Instant now = Instant.now();
        load.waitForRanking(
                "bytes",
                "has a full window",
                answer -> answer.sites().stream()
                        .allMatch(site ->
                                site.windowStart() != null && site.windowStart().isAfter(now)));
    }

    private void waitUntilAllLive() {
        OPTIONS_BY_RANKING.keySet().forEach(load::waitUntilLive);
    }

    /** Then deletes the rankings, so that the next test's windows hold none of this test's events. */
    private void checkEveryRankingWasRecounted() throws Exception {
        restartLoad(
                () -> {
                    LoadReport report = load.getReport();
                    assertThat(report.rankings())
                            .allMatch(
                                    ranking -> ranking.checkedVersionCount() > 0 && ranking.skippedVersionCount() == 0)
                            .extracting(RankingStatistics::name)
                            .containsAll(OPTIONS_BY_RANKING.keySet());
                    for (String name : OPTIONS_BY_RANKING.keySet()) {
                        cluster.runAdminCommand(cluster.waitForLeader(), "rankings", "delete", name);
                    }
                },
                cluster.getSiteIds());
    }
}
