package io.edgetopk.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;
import static org.awaitility.Awaitility.await;

import io.edgetopk.client.api.Json;
import io.edgetopk.client.api.TopK;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Map;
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
