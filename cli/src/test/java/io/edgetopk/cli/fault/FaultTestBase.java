package io.edgetopk.cli.fault;

import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.awaitility.Awaitility.await;

import io.edgetopk.cli.cluster.ClusterSettings;
import io.edgetopk.cli.cluster.NodeSpec;
import io.edgetopk.cli.process.ProgramRun;
import io.edgetopk.client.ApiException;
import io.edgetopk.client.api.TopK;
import io.edgetopk.workload.history.LoadReport;
import io.edgetopk.workload.stream.WorkloadKind;
import io.edgetopk.workload.stream.WorkloadSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.extension.TestExecutionExceptionHandler;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs each test on three coordinators and four sites under a {@link CheckedLoad}. A test injects faults and ends them.
 * The cluster must then return to live answers that count every acknowledged event, with no promise broken at any time.
 * Recovery times are logged, not asserted.
 *
 * <p>The tests of a class share a cluster until one fails. The node logs of a failed class stay in the directory that
 * it logs.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class FaultTestBase {
    private static final Logger LOG = LoggerFactory.getLogger(FaultTestBase.class);
    private static final long SEED = 1;
    private static final int EVENTS_PER_SECOND = Integer.getInteger("edgetopk.fault.rate", 5000);
    private static final int KEY_COUNT = 50_000;
    private static final int SITE_COUNT = Integer.getInteger("edgetopk.fault.sites", 4);

    /** Longer than several elections, so a replica that would wrongly answer has done so. */
    private static final Duration REFUSAL_INTERVAL = Duration.ofSeconds(4);

    private final WorkloadSettings workload;
    private final int k;
    private final boolean usesProxies;
    private Path directory;
    private boolean hasFailed;
    private String testName;

    @RegisterExtension
    final TestExecutionExceptionHandler failureRecorder = (context, failure) -> {
        hasFailed = true;
        throw failure;
    };

    FaultCluster cluster;
    CheckedLoad load;

    FaultTestBase(WorkloadKind kind, int k, boolean usesProxies) {
        this.workload = WorkloadSettings.of(kind, SEED, EVENTS_PER_SECOND, KEY_COUNT);
        this.k = k;
        this.usesProxies = usesProxies;
    }

    @BeforeAll
    void setDirectory(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path classDirectory) {
        directory = classDirectory;
    }

    @BeforeEach
    void startLoad(TestInfo test) throws IOException, InterruptedException {
        testName = test.getDisplayName();
        hasFailed = true;
        if (cluster == null) {
            ClusterSettings.Builder settings = ClusterSettings.builder(Files.createTempDirectory(directory, "cluster"))
                    .siteCount(SITE_COUNT)
                    .coordinatorCount(3)
                    .k(k)
                    .basePort(0);
            cluster = new FaultCluster(customizeCluster(settings).build(), usesProxies, this::customizeNode);
        }
        LOG.info("Running {} in {}", testName, cluster.getDirectory());
        load = new CheckedLoad(cluster, customizeWorkload(workload), getFedSiteIds());
        load.waitUntilLive();
        cluster.getCoordinatorIds().forEach(this::waitUntilServing);
        hasFailed = false;
    }

    @AfterEach
    void checkRecoveryAndHistory() throws IOException, InterruptedException {
        try {
            if (!hasFailed) {
                hasFailed = true;
                measureWait("recovery", load::waitUntilLive);
                LoadReport report = load.finishAndCheck();
                LOG.info(
                        "MEASURED {}: {} versions checked, longest gap between fresh answers {} ms",
                        testName,
                        report.checkedVersionCount(),
                        report.summary().delay().longestGapMs());
                hasFailed = false;
            }
        } finally {
            if (load != null) {
                load.close();
            }
            if (hasFailed) {
                stopCluster();
            }
        }
    }

    @AfterAll
    void stopCluster() throws IOException {
        if (cluster != null) {
            cluster.close();
            cluster = null;
        }
    }

    ClusterSettings.Builder customizeCluster(ClusterSettings.Builder settings) {
        return settings;
    }

    WorkloadSettings customizeWorkload(WorkloadSettings settings) {
        return settings;
    }

    NodeSpec customizeNode(NodeSpec node) {
        return node;
    }

    /** Returns the sites that the load feeds at the start of a test. */
    List<String> getFedSiteIds() {
        return cluster.getSiteIds();
    }

    /** Checks the history so far, runs {@code step} on the idle cluster, and starts a load on {@code fedSiteIds}. */
    void restartLoad(Step step, List<String> fedSiteIds) throws Exception {
        load.finishAndCheck();
        step.run();
        load = new CheckedLoad(cluster, customizeWorkload(workload), fedSiteIds);
    }

    /** Logs how long {@code wait} takes. */
    void measureWait(String description, Runnable wait) {
        long startNs = System.nanoTime();
        wait.run();
        LOG.info("MEASURED {}: {} took {} ms", testName, description, (System.nanoTime() - startNs) / 1_000_000);
    }

    /** Kills the leader, waits for live answers from its successor, and restarts it. */
    void killAndRestartLeader() throws IOException, InterruptedException {
        List<String> leader = List.of(cluster.waitForLeader());
        cluster.killNodes(leader);
        measureWait("failover", load::waitUntilLive);

        cluster.restartNodes(leader);
        waitUntilServing(leader.get(0));
    }

    /** Returns the first answer that {@code coordinatorId} serves. */
    TopK waitUntilServing(String coordinatorId) {
        return waitForResource(coordinatorId, "/v1/topk", TopK.class);
    }

    <T> T waitForResource(String nodeId, String path, Class<T> type) {
        return await(path + " from " + nodeId)
                .atMost(ProgramRun.TIMEOUT)
                .pollDelay(Duration.ZERO)
                .ignoreExceptionsInstanceOf(IOException.class)
                .until(() -> cluster.fetchResource(nodeId, path, type), any -> true);
    }

    /** Waits until each of {@code siteIds} reports over {@code path}, which is udp or tls. */
    void waitForPath(String path, List<String> siteIds) {
        for (String siteId : siteIds) {
            await("path=" + path + " at " + siteId)
                    .atMost(ProgramRun.TIMEOUT)
                    .pollDelay(Duration.ZERO)
                    .until(() -> path.equals(
                            waitForResource(siteId, "/v1/status", Map.class).get("path")));
        }
    }

    /** Waits until the HTTP server of each of {@code coordinatorIds} is up, then expects only 503 for a while. */
    void checkReadsAreRefused(List<String> coordinatorIds) {
        for (String id : coordinatorIds) {
            await("status of " + id)
                    .atMost(ProgramRun.TIMEOUT)
                    .ignoreExceptionsInstanceOf(IOException.class)
                    .until(() -> cluster.fetchResource(id, "/v1/status", Object.class) != null);
        }
        long endNs = System.nanoTime() + REFUSAL_INTERVAL.toNanos();
        await().atMost(ProgramRun.TIMEOUT).pollInSameThread().until(() -> {
            for (String id : coordinatorIds) {
                assertThatExceptionOfType(ApiException.class)
                        .as("read from %s", id)
                        .isThrownBy(() -> cluster.fetchResource(id, "/v1/topk", TopK.class))
                        .matches(refusal -> refusal.getStatusCode() == 503);
            }
            return System.nanoTime() - endNs > 0;
        });
    }

    interface Step {
        void run() throws Exception;
    }
}
