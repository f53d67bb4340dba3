package io.edgetopk.cli.fault;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.edgetopk.cli.cluster.ClusterSettings;
import io.edgetopk.cli.process.ProgramRun;
import io.edgetopk.client.ApiException;
import io.edgetopk.client.ClientOptions;
import io.edgetopk.client.SiteClient;
import io.edgetopk.client.TopKReader;
import io.edgetopk.client.api.CoordinatorStatus;
import io.edgetopk.client.api.IngestAck;
import io.edgetopk.client.api.Json;
import io.edgetopk.client.api.TopK;
import io.edgetopk.workload.check.AnswerRules;
import io.edgetopk.workload.check.Oracle;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Creates, loses and deletes rankings on real processes under load, and recounts every version that it reads. */
@Tag("system")
class RankingsIT {
    private static final ClientOptions OPTIONS =
            ClientOptions.builder().retryTimeout(ProgramRun.TIMEOUT).build();
    private static final int K = 5;
    private static final int BATCH_SIZE = 50;

    /** What a record adds to each ranking. */
    private static final Map<String, ToLongFunction<Request>> WEIGHTS = Map.of(
            "default", request -> 1,
            "recent", request -> 1,
            "error-bytes", request -> request.status() >= 500 ? request.bytes() : 0);

    private record Request(String key, int status, long bytes) {}

    private record Batch(IngestAck acknowledgement, List<Request> requests) {}

    private final Queue<Batch> batches = new ConcurrentLinkedQueue<>();
    private final Map<String, NavigableMap<Long, TopK>> versions = new ConcurrentHashMap<>();
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final List<Future<?>> tasks = new ArrayList<>();
    private volatile boolean isRunning = true;
    private FaultCluster cluster;

    @BeforeEach
    void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
        var settings = ClusterSettings.builder(directory)
                .siteCount(3)
                .mirrorCount(1)
                .k(K)
                .basePort(0);
        cluster = new FaultCluster(settings.build(), false, UnaryOperator.identity());
        cluster.getSiteIds().forEach(id -> tasks.add(threads.submit(() -> feedSite(id))));
        WEIGHTS.keySet().forEach(name -> tasks.add(threads.submit(() -> readVersions(name))));
    }

    @AfterEach
    void stopCluster() throws IOException {
        threads.shutdownNow();
        cluster.close();
    }

    @Test
    void everyVersionIsExactThroughFaults() throws Exception {
        runCommand("rankings", "create", "recent", "--window=10s", "--step=2s", "--k=" + K);
        List<String> leader = List.of(cluster.waitForLeader());
        cluster.killNodes(leader);
        runCommand(
                "rankings",
                "create",
                "error-bytes",
                "--where=status>=500",
                "--weight=bytes",
                "--window=12s",
                "--k=" + K);
        cluster.restartNodes(leader);
        waitUntilLive();

        // The lost site's events leave the window, so that it blocks nothing.
        cluster.killNodes(List.of("s1"));
        long lostAtMs = System.currentTimeMillis();
        waitForAnswer(
                "recent",
                answer -> answer.status() == TopK.Status.DEGRADED
                        && CheckedLoad.getSite(answer, "s2").windowStart().toEpochMilli() > lostAtMs);
        cluster.restartNodes(List.of("s1"));
        waitUntilLive();

        long firstBefore = CheckedLoad.getSite(waitForAnswer("recent", answer -> true), "s2")
                .first();
        runCommand("rankings", "delete", "recent");
        runCommand("rankings", "create", "recent", "--window=hour", "--k=" + K);
        waitUntilLive();
        assertThat(CheckedLoad.getSite(waitForAnswer("recent", answer -> true), "s2")
                        .first())
                .isGreaterThan(firstBefore);

        rebuildCoordinators();
        waitUntilLive();
        assertThat(runCommand("rankings", "list")).contains("error-bytes", "status>=500", "recent", "hour");

        isRunning = false;
        for (Future<?> task : tasks) {
            task.get();
        }
        versions.forEach((name, answers) -> {
            assertThat(answers).as(name).hasSizeGreaterThan(10);
            answers.values()
                    .forEach(answer -> assertThat(AnswerRules.checkRanking(answer, recount(name, answer)))
                            .as(name)
                            .isEmpty());
        });
    }

    private void rebuildCoordinators() throws IOException, InterruptedException {
        List<String> ids = cluster.getCoordinatorIds();
        String clusterId = cluster.fetchResource(cluster.waitForLeader(), "/v1/status", CoordinatorStatus.class)
                .clusterId();
        cluster.killNodes(ids);
        for (String id : ids) {
            cluster.removeData(id);
        }
        cluster.restartNodes(ids);
        cluster.runAdminCommand(
                ids.get(0), "init", "--cluster-id", clusterId, "--sites", String.join(",", cluster.getSiteIds()));
    }

    private String runCommand(Object... arguments) throws IOException, InterruptedException {
        return cluster.runAdminCommand(cluster.waitForLeader(), arguments);
    }

    private void waitUntilLive() {
        Instant start = Instant.now();
        for (String name : WEIGHTS.keySet()) {
            waitForAnswer(
                    name,
                    answer -> answer.status() == TopK.Status.LIVE
                            && answer.asOf().isAfter(start)
                            && answer.ranking().size() == K);
        }
    }

    private TopK waitForAnswer(String name, Predicate<TopK> condition) {
        return await("an answer of " + name)
                .atMost(ProgramRun.TIMEOUT)
                .until(
                        () -> Optional.ofNullable(getVersions(name).lastEntry()).map(Map.Entry::getValue),
                        latest -> latest.filter(condition).isPresent())
                .orElseThrow();
    }

    private NavigableMap<Long, TopK> getVersions(String name) {
        return versions.computeIfAbsent(name, unused -> new ConcurrentSkipListMap<>());
    }

    /** The popular keys change every five seconds, so that a window differs from the total. */
    private Void feedSite(String siteId) throws IOException, InterruptedException {
        var client = new SiteClient(cluster.getSpec(siteId).url(), OPTIONS);
        var random = new Random(siteId.hashCode());
        for (long sequence = 1; isRunning; sequence++) {
            long period = System.currentTimeMillis() / 5000;
            List<Request> requests = Stream.generate(() -> new Request(
                            "/" + (period + (long) Math.pow(500, random.nextDouble())),
                            random.nextInt(4) == 0 ? 503 : 200,
                            random.nextLong(1L << 30)))
                    .limit(BATCH_SIZE)
                    .toList();
            byte[] body = requests.stream()
                    .map(request -> new String(Json.toBytes(request), UTF_8))
                    .collect(Collectors.joining("\n"))
                    .getBytes(UTF_8);
            batches.add(new Batch(
                    client.sendLines(null, "test", sequence, "format=json&key_field=key", body, 0, body.length),
                    requests));
            Thread.sleep(50);
        }
        return null;
    }

    private Void readVersions(String name) throws IOException, InterruptedException {
        var reader = new TopKReader(cluster.getUrls(cluster.getCoordinatorIds()), OPTIONS, name);
        while (isRunning) {
            try {
                TopK answer = reader.getTopK();
                assertThat(getVersions(name).higherKey(answer.version()))
                        .as("a later version of %s", name)
                        .isNull();
                getVersions(name).put(answer.version(), answer);
            } catch (ApiException e) {
                assertThat(e.getErrorCode()).isEqualTo("unknown_ranking");
            }
            Thread.sleep(100);
        }
        return null;
    }

    private List<Oracle.KeyCount> recount(String name, TopK answer) {
        Map<String, Long> counts = new TreeMap<>();
        for (Batch batch : batches) {
            IngestAck saved = batch.acknowledgement();
            for (TopK.Site site : answer.sites()) {
                boolean isInWindow = site.windowStart() == null
                        || saved.timeMs() >= site.windowStart().toEpochMilli();
                if (site.id().equals(saved.site())
                        && saved.first() >= site.first()
                        && saved.watermark() <= site.watermark()
                        && isInWindow) {
                    batch.requests()
                            .forEach(request -> counts.merge(
                                    request.key(), WEIGHTS.get(name).applyAsLong(request), Long::sum));
                }
            }
        }
        return counts.entrySet().stream()
                .filter(count -> count.getValue() > 0)
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                .limit(K)
                .map(count -> new Oracle.KeyCount(count.getKey(), count.getValue()))
                .toList();
    }
}
