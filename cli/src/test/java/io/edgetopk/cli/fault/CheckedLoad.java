package io.edgetopk.cli.fault;

import static io.edgetopk.cli.process.ProgramRun.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.edgetopk.client.ClientOptions;
import io.edgetopk.client.api.SiteStatus;
import io.edgetopk.client.api.TopK;
import io.edgetopk.workload.check.HistoryChecker;
import io.edgetopk.workload.check.LogId;
import io.edgetopk.workload.check.RankingModel;
import io.edgetopk.workload.check.SavedBatch;
import io.edgetopk.workload.history.AnalysisSettings;
import io.edgetopk.workload.history.LoadReport;
import io.edgetopk.workload.load.LoadRun;
import io.edgetopk.workload.load.LoadSettings;
import io.edgetopk.workload.stream.Workload;
import io.edgetopk.workload.stream.WorkloadSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** A load whose history is checked against the promises, and the conditions that a fault test waits for. */
final class CheckedLoad implements AutoCloseable {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    private final FaultCluster cluster;
    private final WorkloadSettings workload;
    private final List<String> fedSiteIds;
    private final LoadRun run;
    private LoadReport report;

    /** Starts feeding {@code fedSiteIds}, and reading from every coordinator. The streams continue earlier ones. */
    CheckedLoad(FaultCluster cluster, WorkloadSettings workload, List<String> fedSiteIds)
            throws IOException, InterruptedException {
        this.cluster = cluster;
        this.workload = workload;
        this.fedSiteIds = fedSiteIds;
        var settings = new LoadSettings(
                cluster.getUrls(fedSiteIds),
                cluster.getUrls(cluster.getCoordinatorIds()),
                workload,
                LoadSettings.DEFAULT_BATCH_INTERVAL,
                TIMEOUT,
                ClientOptions::builder,
                ClientOptions::builder);
        run = LoadRun.start(settings, AnalysisSettings.DEFAULT);
    }

    TopK getLatestAnswer() {
        return run.getLatestAnswer();
    }

    /** Kills a site when its feeder has a batch that the site has not saved. */
    void killSiteBeforeNextSend(String siteId) throws Exception {
        var kill = new FutureTask<Void>(() -> cluster.killNodes(List.of(siteId)), null);
        run.scheduleBeforeNextSend(siteId, kill);
        kill.get(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** Returns keys of a site that this load does not feed. Their producer must send them in order. */
    List<String> delegateEvents(String siteId, long position, int eventCount) {
        return run.delegateEvents(siteId, position, eventCount);
    }

    /** Waits for an answer that meets {@code condition}. A broken promise or a crashed node ends the wait at once. */
    TopK waitForAnswer(String description, Predicate<TopK> condition) {
        return waitForRanking(RankingModel.DEFAULT_NAME, description, condition);
    }

    TopK waitForRanking(String ranking, String description, Predicate<TopK> condition) {
        return await(ranking + ": " + description)
                .atMost(TIMEOUT)
                .pollInterval(POLL_INTERVAL)
                .failFast(() -> {
                    assertThat(run.getViolations()).isEmpty();
                    cluster.checkNoUnexpectedExit();
                })
                .until(
                        () -> run.findLatestAnswer(ranking),
                        answer -> answer.filter(condition).isPresent())
                .orElseThrow();
    }

    TopK waitForSite(String description, String siteId, Predicate<TopK.Site> condition) {
        return waitForAnswer(siteId + " " + description, answer -> condition.test(getSite(answer, siteId)));
    }

    /** Waits for a live answer that counts an event that each fed site has yet to save. */
    TopK waitUntilLive() {
        return waitUntilLive(RankingModel.DEFAULT_NAME);
    }

    TopK waitUntilLive(String ranking) {
        Predicate<TopK> hasAdvanced = createProgressCondition(fedSiteIds);
        return waitForRanking(ranking, "live answer", hasAdvanced.and(answer -> answer.status() == TopK.Status.LIVE));
    }

    /** Waits for an answer of any status that counts an event that each of {@code siteIds} has yet to save. */
    TopK waitForProgress(Collection<String> siteIds) {
        return waitForAnswer("progress of " + siteIds, createProgressCondition(siteIds));
    }

    /** Waits until the ranking over reachable sites advances without {@code lostSiteId}, and checks that it is exact. */
    void checkReachableRanking(String coordinatorId, String lostSiteId) {
        Predicate<TopK> hasAdvanced = createProgressCondition(
                fedSiteIds.stream().filter(id -> !id.equals(lostSiteId)).toList());
        TopK answer = await("reachable ranking without " + lostSiteId)
                .atMost(TIMEOUT)
                .ignoreExceptionsInstanceOf(IOException.class)
                .until(
                        () -> cluster.fetchResource(coordinatorId, "/v1/topk/reachable", TopK.class),
                        candidate ->
                                candidate.excludedSites().equals(List.of(lostSiteId)) && hasAdvanced.test(candidate));

        var streams = new Workload(workload, cluster.getSiteIds().size(), answer.k());
        var checker = HistoryChecker.createForRecordedKeys();
        for (TopK.Site site : answer.sites()) {
            List<String> keys = streams.openStream(cluster.getSiteIds().indexOf(site.id()))
                    .readKeys(0, Math.toIntExact(site.watermark()));
            checker.recordBatch(new SavedBatch(LogId.of(site), 1, site.watermark(), 0), keys);
        }
        checker.recordReachableAnswer(answer);
        assertThat(checker.checkRankings()).isEmpty();
    }

    void stopFeeding() throws InterruptedException {
        run.stopFeeding();
    }

    /** Returns the result of {@link #finishAndCheck}. */
    LoadReport getReport() {
        return report;
    }

    /** Stops feeding, waits until every acknowledged event is counted, and checks the whole history. */
    LoadReport finishAndCheck() throws InterruptedException {
        report = run.finish();
        assertThat(report.violations()).isEmpty();
        assertThat(report.errors()).isEmpty();
        assertThat(report.checkedVersionCount()).isPositive();
        cluster.checkNoUnexpectedExit();
        return report;
    }

    @Override
    public void close() {
        run.close();
    }

    static TopK.Site getSite(TopK answer, String siteId) {
        return answer.sites().stream()
                .filter(site -> site.id().equals(siteId))
                .findFirst()
                .orElseThrow(() -> new AssertionError("version=" + answer.version() + " omits site=" + siteId));
    }

    private Predicate<TopK> createProgressCondition(Collection<String> siteIds) {
        Map<String, Long> savedWatermarks = new HashMap<>();
        for (String id : siteIds) {
            SiteStatus status = await("status of " + id)
                    .atMost(TIMEOUT)
                    .pollDelay(Duration.ZERO)
                    .ignoreExceptionsInstanceOf(IOException.class)
                    .until(() -> cluster.fetchResource(id, "/v1/status", SiteStatus.class), any -> true);
            savedWatermarks.put(id, status.watermark());
        }
        return answer -> siteIds.stream().allMatch(id -> getSite(answer, id).watermark() > savedWatermarks.get(id));
    }
}
