package io.edgetopk.coordinator;

import static io.edgetopk.coordinator.TestCoordinators.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.edgetopk.client.api.TopK;
import io.edgetopk.coordinator.history.AnswerHistory;
import io.edgetopk.coordinator.history.HistoryRetention;
import io.edgetopk.coordinator.history.HourFiles;
import io.edgetopk.coordinator.history.PeriodDriver;
import io.edgetopk.coordinator.history.PeriodHistory;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real replicas copy stored answers that their Raft log does not yield. */
class HistoryCopyTest {
    private static final String RANKING_PATH = "/v1/rankings/default";
    private static final String DIRECTORY_NAME = "default.0";

    private static final HistoryRetention RETENTION = HistoryRetention.createDefault(Duration.ofDays(1));

    private final Instant storedTime = Instant.now().minus(Duration.ofHours(3));

    @TempDir
    Path directory;

    @Test
    void replicaLeavesOnlyAfterItsHistoryIsCopied() throws Exception {
        try (var cluster = new TestCoordinators(directory, "c1")) {
            TopK expected = initializeCluster(cluster);
            storeAnswer("c1", expected);
            Path unreadableFile = writeUnreadableFile("c1");
            cluster.addServers("c2");
            String body = "{\"replicas\": {\"c2\": \"" + cluster.getRaftAddress("c2") + "\"}}";

            await().atMost(TIMEOUT.multipliedBy(2)).pollInSameThread().until(() -> {
                HttpResponse<String> response = cluster.sendPost("c1", "/v1/admin/replicas", body);
                assertThat(response.statusCode()).isNotEqualTo(200);
                return response.body().contains("copying the history of c1");
            });
            assertThat(cluster.getStatus("c1").replicas()).hasSize(2);

            Files.delete(unreadableFile);
            await().atMost(TIMEOUT)
                    .until(() ->
                            cluster.sendPost("c2", "/v1/admin/replicas", body).statusCode() == 200);
            cluster.stopServer("c1");
            assertThat(readStoredRanking("c2")).contains(expected.ranking());
        }
    }

    @Test
    void emptyDiskIsReadyOnlyWithTheHistoryOfAPeer() throws Exception {
        try (var cluster = new TestCoordinators(directory, "c1", "c2", "c3")) {
            TopK expected = initializeCluster(cluster);
            cluster.sendCommand("c1", "PUT", "/v1/admin/rankings/other", "{}");
            cluster.stopServer("c3");
            cluster.deleteDisk("c3");
            storeAnswer("c1", expected);
            Path unreadableFile = writeUnreadableFile("c1");
            writeUnreadableFile("c2");
            cluster.startServer("c3");

            cluster.awaitAnswer("c3", RANKING_PATH, answer -> true);
            assertThat(cluster.sendGet("c3", "/v1/rankings/other/history?at=" + storedTime)
                            .body())
                    .as("a ranking whose files are readable")
                    .contains("no_history");
            assertThat(cluster.sendGet("c3", "/readyz").statusCode()).isEqualTo(503);

            Files.delete(unreadableFile);
            awaitReadiness(cluster, "c3");
            assertThat(readStoredRanking("c3")).contains(expected.ranking());
        }
    }

    @Test
    void answerThatAPeerRestoresFromASiteIsCopiedAfterTheFirstMerge() throws Exception {
        var restoredCount = new AtomicLong();
        var pollCount = new AtomicLong();
        try (var cluster = new TestCoordinators(directory, "c1", "c2")) {
            TopK expected = initializeCluster(cluster);
            cluster.sendCommand("c1", "PUT", "/v1/admin/rankings/daily", "{\"window\": \"day\"}");
            String periods = cluster.getState("c1").rankings().get("daily").getPeriodDirectory();
            try (var history =
                            new AnswerHistory(directory.resolve("other/history"), RETENTION, cluster.getReplica("c1"));
                    var driver = new PeriodDriver(
                            cluster.getReplica("c1"),
                            new PeriodHistory(history),
                            Duration.ofDays(1),
                            () -> cluster.getState("c1").periods(),
                            () -> {
                                pollCount.incrementAndGet();
                                return Map.of("c2", new PeriodDriver.Report("", Set.of(), restoredCount.get()));
                            })) {
                history.setRankings(Set.of(periods), true, 0);
                driver.start();
                await().atMost(TIMEOUT).until(() -> history.isCopied(periods) && pollCount.get() > 4);

                openFiles("c2").addAnswers(periods, new TreeMap<>(Map.of(storedTime.toEpochMilli(), expected)));
                restoredCount.incrementAndGet();

                await().atMost(TIMEOUT)
                        .until(() -> openFiles("other")
                                .findAnswer(periods, storedTime.toEpochMilli())
                                .map(TopK::ranking)
                                .equals(Optional.of(expected.ranking())));
            }
        }
    }

    @Test
    void finalAnswersAreKeptAndCopiedFor400DaysAndSamplesForTheirOwnRetention() throws Exception {
        try (var cluster = new TestCoordinators(directory, "c1", "c2")) {
            TopK answer = initializeCluster(cluster);
            cluster.sendCommand("c1", "PUT", "/v1/admin/rankings/monthly", "{\"window\": \"month\"}");
            String periods = cluster.getState("c1").rankings().get("monthly").getPeriodDirectory();
            long keptMs = storedTime.minus(Duration.ofDays(399)).toEpochMilli();
            long expiredMs = storedTime.minus(Duration.ofDays(401)).toEpochMilli();
            openFiles("c2").addAnswers(periods, new TreeMap<>(Map.of(keptMs, answer)));
            openFiles("other").addAnswers(periods, new TreeMap<>(Map.of(expiredMs, answer)));
            openFiles("other").addAnswers(DIRECTORY_NAME, new TreeMap<>(Map.of(keptMs, answer)));

            try (var history =
                    new AnswerHistory(directory.resolve("other/history"), RETENTION, cluster.getReplica("c1"))) {
                history.setRankings(Set.of(periods, DIRECTORY_NAME), true, System.currentTimeMillis());
                await().atMost(TIMEOUT).until(() -> history.isCopied(periods) && history.isCopied(DIRECTORY_NAME));
            }

            assertThat(openFiles("other").findAnswer(periods, keptMs)).isPresent();
            assertThat(openFiles("other").findAnswer(periods, expiredMs)).isEmpty();
            assertThat(openFiles("other").findAnswer(DIRECTORY_NAME, keptMs)).isEmpty();
        }
    }

    @Test
    void answerThatAPeerIsStillWritingIsCopied() throws Exception {
        var pendingAnswer = new CompletableFuture<TopK>();
        try (var cluster = new TestCoordinators(directory, "c1", "c2")) {
            TopK expected = initializeCluster(cluster);
            var unused =
                    cluster.getHistory("c2").addAnswer(DIRECTORY_NAME, storedTime.toEpochMilli(), pendingAnswer::join);
            try (var history =
                    new AnswerHistory(directory.resolve("other/history"), RETENTION, cluster.getReplica("c1"))) {
                history.setRankings(Set.of(DIRECTORY_NAME), true, 0);
                pendingAnswer.completeOnTimeout(expected, 4, TimeUnit.SECONDS);

                await().atMost(TIMEOUT).until(() -> history.isCopied(DIRECTORY_NAME));

                assertThat(readStoredRanking("other")).contains(expected.ranking());
            } finally {
                pendingAnswer.complete(expected);
            }
        }
    }

    @Test
    void peerCountsOnlyOnceItHasAppliedTheEntryThatThisReplicaHasSkipped() throws Exception {
        try (var cluster = new TestCoordinators(directory, "c1", "c2")) {
            cluster.sendPost("c1", "/v1/admin/init", "");
            cluster.awaitAnswer("c2", RANKING_PATH, answer -> true);
            long skippedIndex = cluster.getReplica("c2").getAppliedIndex() + 20;
            try (var history =
                    new AnswerHistory(directory.resolve("other/history"), RETENTION, cluster.getReplica("c1"))) {
                history.markIncomplete(skippedIndex);
                history.setRankings(Set.of(DIRECTORY_NAME), true, 0);
                await().during(Duration.ofSeconds(1)).atMost(TIMEOUT).until(() -> !history.isCopied(DIRECTORY_NAME));

                while (cluster.getReplica("c2").getAppliedIndex() < skippedIndex) {
                    cluster.getReplica("c2").awaitBarrier().join();
                }

                await().atMost(TIMEOUT).until(() -> history.isCopied(DIRECTORY_NAME));
            }
        }
    }

    @Test
    void hourOfManyChunksIsCopied() throws Exception {
        try (var cluster = new TestCoordinators(directory, "c1", "c2")) {
            TopK expected = initializeCluster(cluster).withRanking(createIncompressibleEntries(), null);
            cluster.stopServer("c2");
            storeAnswer("c1", expected);
            cluster.startServer("c2");

            awaitReadiness(cluster, "c2");
            assertThat(readStoredRanking("c2").equals(Optional.of(expected.ranking())))
                    .isTrue();
        }
    }

    @Test
    void rebuiltClusterKeepsTheRestoredHistoryOfARankingThatItMayStillRecover() throws Exception {
        try (var cluster = new TestCoordinators(directory, "c1")) {
            Path restored = Files.createDirectories(directory.resolve("c1/history/newer.7"));
            Path listed = Files.createDirectories(directory.resolve("c1/history/" + DIRECTORY_NAME));
            cluster.sendPost("c1", "/v1/admin/init", "{\"cluster_id\": \"1\", \"sites\": [\"s1\"]}");
            await().during(Duration.ofSeconds(2)).atMost(TIMEOUT).until(() -> Files.exists(restored));

            cluster.sendPost("c1", "/v1/admin/sites/s1/retire", "");
            await().atMost(TIMEOUT).until(() -> !Files.exists(restored));
            assertThat(listed).exists();
        }
    }

    /** 18 MB, whose base64 exceeds Jackson's default limit for a string. */
    private static List<TopK.Entry> createIncompressibleEntries() {
        var random = new SplittableRandom(1);
        var entries = new ArrayList<TopK.Entry>();
        var bytes = new byte[6_000];
        for (int rank = 1; rank <= 3_000; rank++) {
            random.nextBytes(bytes);
            entries.add(new TopK.Entry(rank, Base64.getEncoder().encodeToString(bytes), 1, 1));
        }
        return entries;
    }

    private static TopK initializeCluster(TestCoordinators cluster) throws IOException {
        cluster.sendPost("c1", "/v1/admin/init", "");
        cluster.connectSite("s1").addEvents("/a", 2);
        return cluster.awaitAnswer(
                "c1", RANKING_PATH, answer -> !answer.ranking().isEmpty());
    }

    private static void awaitReadiness(TestCoordinators cluster, String id) {
        await().atMost(TIMEOUT).until(() -> cluster.sendGet(id, "/readyz").statusCode() == 200);
    }

    private void storeAnswer(String id, TopK answer) throws IOException {
        openFiles(id).addAnswers(DIRECTORY_NAME, new TreeMap<>(Map.of(storedTime.toEpochMilli(), answer)));
    }

    private Optional<List<TopK.Entry>> readStoredRanking(String id) throws IOException {
        return openFiles(id)
                .findAnswer(DIRECTORY_NAME, storedTime.toEpochMilli())
                .map(TopK::ranking);
    }

    /** Its format version is unknown, so the replica cannot list the ranking's hours for a peer. */
    private Path writeUnreadableFile(String id) throws IOException {
        Path rankingDirectory = Files.createDirectories(directory.resolve(id + "/history/" + DIRECTORY_NAME));
        return Files.write(rankingDirectory.resolve("2999-01-01T00.answers"), new byte[] {99});
    }

    private HourFiles openFiles(String id) {
        return new HourFiles(directory.resolve(id).resolve("history"), () -> {});
    }
}
