package io.edgetopk.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;
import static org.awaitility.Awaitility.await;

import io.edgetopk.client.api.Json;
import io.edgetopk.client.api.TopK;
import io.edgetopk.coordinator.history.HourFiles;
import io.edgetopk.protocol.coordinator.Answer;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Queries of the history on a cluster without sites, whose log has no entry after the test's last command. */
@Timeout(180)
class HistoryApiTest {
    private static final String RANKING = "/v1/rankings/hourly";

    @TempDir
    private Path directory;

    private TestCoordinators cluster;

    /** The next start of an hour in the ranking's time zone. */
    private Instant boundary;

    @BeforeEach
    void createRanking() throws IOException {
        cluster = new TestCoordinators(directory, "c1");
        cluster.sendPost("c1", "/v1/admin/init", "");
        cluster.awaitAnswer("c1", "/v1/topk", answer -> true);
        boundary = Instant.now().truncatedTo(ChronoUnit.SECONDS).plusSeconds(4);
        putRanking(1);
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void lastPeriodIsTheOneThatHasJustEnded() {
        waitUntilAfter(boundary);

        assertThat(cluster.sendGet("c1", RANKING + "/history?period=last").body())
                .contains("the period that contains " + boundary.minusMillis(1));
    }

    @Test
    void answerAtABoundaryIsTheViewThatStoodThen() throws IOException {
        putRanking(2);
        TopK view = cluster.awaitAnswer("c1", RANKING + "/current", answer -> answer.k() == 2);
        Instant time = view.asOf().isBefore(boundary)
                ? boundary
                : view.asOf().truncatedTo(ChronoUnit.MINUTES).plusSeconds(60);
        waitUntilAfter(time);

        HttpResponse<String> stored = cluster.sendGet("c1", RANKING + "/history?at=" + time);

        assertThat(Json.MAPPER.readValue(stored.body(), TopK.class).k()).isEqualTo(2);
    }

    @Test
    void minuteThatHasNotBegunHasNoAnswerYet() throws Exception {
        String path = RANKING + "/history?at=";
        assertThat(cluster.sendGet("c1", path + "2100-01-01T00:00:00Z").statusCode())
                .isEqualTo(200);
        Instant nextMinute = Instant.now().truncatedTo(ChronoUnit.MINUTES).plusSeconds(60);

        HttpResponse<String> response = TestCoordinators.HTTP.send(
                cluster.createRequest("c1", path + nextMinute, TestCoordinators.READ_TOKEN)
                        .build(),
                HttpResponse.BodyHandlers.ofString());

        assumeThat(Instant.now()).isBefore(nextMinute);
        assertThat(response.statusCode()).isEqualTo(503);
    }

    @Test
    void sampleAtTheEndOfAnExpiredPeriodIsNotItsAnswer() throws IOException {
        cluster.sendCommand("c1", "PUT", "/v1/admin/rankings/utc", "{\"window\": \"hour\"}");
        Instant start = Instant.now().truncatedTo(ChronoUnit.HOURS).minus(Duration.ofHours(5));
        Instant end = start.plus(Duration.ofHours(1));
        Path samples = storeSamples(start, end);
        String path = "/v1/rankings/utc/history?period=" + start;
        assertThat(cluster.sendGet("c1", path).body()).contains("\"final\":false");

        Files.delete(listFiles(samples).first());

        assertThat(cluster.sendGet("c1", path).statusCode()).isEqualTo(404);
    }

    @Test
    void openPeriodWithoutAnActiveSiteHasNoAnswerYet() throws Exception {
        cluster.sendCommand("c1", "PUT", "/v1/admin/rankings/utc", "{\"window\": \"hour\"}");
        // The replica's own samples, which have no site, cannot reach this period.
        Instant start = Instant.now().truncatedTo(ChronoUnit.HOURS).plus(Duration.ofHours(5));
        storeSamples(start, start.plus(Duration.ofHours(1)));

        HttpResponse<String> response = TestCoordinators.HTTP.send(
                cluster.createRequest("c1", "/v1/rankings/utc/history?period=" + start, TestCoordinators.READ_TOKEN)
                        .build(),
                HttpResponse.BodyHandlers.ofString());

        assertThat(response.body()).contains("the ranking has no active site");
        assertThat(response.statusCode()).isEqualTo(503);
    }

    /** Gives the ranking {@code utc} a view of the window from {@code start} at both times, and returns their directory. */
    private Path storeSamples(Instant start, Instant end) throws IOException {
        var states = new StateSequence();
        states.sites = List.of(StateSequence.createSite("s1", Answer.SiteState.ACTIVE, start.toEpochMilli()));
        states.applyEntry(0);
        TopK view = states.current.rankings().get("r").currentAnswer().getTopK();
        var backup = new HourFiles(directory.resolve("backup"), () -> {});
        for (Instant time : List.of(start, end)) {
            backup.addAnswers("utc", new TreeMap<>(Map.of(time.toEpochMilli(), view)));
        }
        await().atMost(TestCoordinators.TIMEOUT)
                .until(() -> cluster.sendGet("c1", "/v1/rankings/utc/history?at=2100-01-01T00:00:00Z")
                                .statusCode()
                        == 200);
        Path samples = listFiles(directory.resolve("c1/history")).stream()
                .filter(child -> child.getFileName().toString().matches("utc\\.\\d+"))
                .findAny()
                .orElseThrow();
        for (Path file : listFiles(directory.resolve("backup/utc"))) {
            Files.move(file, samples.resolve(file.getFileName()));
        }
        return samples;
    }

    private static SortedSet<Path> listFiles(Path parent) throws IOException {
        try (Stream<Path> files = Files.list(parent)) {
            return new TreeSet<>(files.toList());
        }
    }

    private void putRanking(int k) throws IOException {
        ZoneOffset zone = ZoneOffset.ofTotalSeconds((int) (-boundary.getEpochSecond() % 3600));
        String definition = Json.MAPPER.writeValueAsString(Map.of("window", "hour", "time_zone", zone.getId(), "k", k));
        assertThat(cluster.sendCommand("c1", "PUT", "/v1/admin/rankings/hourly", definition)
                        .statusCode())
                .isEqualTo(200);
    }

    private static void waitUntilAfter(Instant time) {
        await().atMost(Duration.ofMinutes(2)).until(() -> Instant.now().isAfter(time));
    }
}
