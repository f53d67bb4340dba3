package io.edgetopk.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.edgetopk.coordinator.admin.AdminApi;
import io.edgetopk.coordinator.admin.RankingAdmission;
import io.edgetopk.coordinator.admin.RankingChangeQueue;
import io.edgetopk.coordinator.admin.RankingChanges;
import io.edgetopk.coordinator.replication.Futures;
import io.edgetopk.protocol.coordinator.RankingCapacity;
import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.transport.Addresses;
import io.edgetopk.transport.EventLoops;
import io.edgetopk.transport.Metrics;
import io.edgetopk.transport.http.AccessScope;
import io.edgetopk.transport.http.HttpServer;
import io.edgetopk.transport.http.HttpSettings;
import io.edgetopk.transport.http.Response;
import io.edgetopk.transport.http.Router;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Phaser;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdminApiTest {
    @Test
    void barrierAfterACommittedCommandIsRepeatedAfterATimeout() {
        var attempts = new ArrayDeque<CompletableFuture<Long>>(
                List.of(Futures.failAsUnavailable("timeout"), CompletableFuture.completedFuture(7L)));

        AdminApi.awaitBarrierAfterCommand(attempts::remove).join();

        assertThat(attempts).isEmpty();
    }

    @Test
    void omittedSettingsOfAnExistingRankingKeepTheirValues(@TempDir Path directory) throws Exception {
        try (var cluster = new TestCoordinators(directory, "c1")) {
            cluster.sendPost("c1", "/v1/admin/init", "");
            String path = "/v1/admin/rankings/daily";
            cluster.sendCommand("c1", "PUT", path, "{\"window\":\"day\",\"grace\":\"30m\",\"exact_counts\":true}");

            cluster.sendCommand("c1", "PUT", path, "{\"window\":\"day\",\"k\":50}");
            assertThat(cluster.sendGet("c1", "/v1/rankings").body())
                    .contains("\"k\":50,\"exact_counts\":true", "\"grace\":\"30m\"");

            cluster.sendCommand("c1", "PUT", path, "{\"window\":\"day\",\"exact_counts\":false}");
            assertThat(cluster.sendGet("c1", "/v1/rankings").body())
                    .contains("\"k\":50,\"exact_counts\":false", "\"grace\":\"30m\"");
        }
    }

    /** The site's link carries 32,000 ranks. */
    @Test
    void refusesTheConcurrentCreationsThatDoNotFit(@TempDir Path directory) throws Exception {
        try (var cluster = new TestCoordinators(directory, "c1")) {
            cluster.sendPost("c1", "/v1/admin/init", "");
            cluster.connectSite("s1").addEvents("/a", 1);
            cluster.awaitAnswer("c1", "/v1/topk", answer -> !answer.ranking().isEmpty());

            List<HttpResponse<String>> responses = IntStream.range(0, 5)
                    .mapToObj(number -> TestCoordinators.HTTP.sendAsync(
                            cluster.createRequest("c1", "/v1/admin/rankings/r" + number, TestCoordinators.ADMIN_TOKEN)
                                    .PUT(HttpRequest.BodyPublishers.ofString("{\"k\":10000}"))
                                    .build(),
                            HttpResponse.BodyHandlers.ofString()))
                    .toList()
                    .stream()
                    .map(CompletableFuture::join)
                    .toList();

            assertThat(responses)
                    .extracting(HttpResponse::statusCode)
                    .containsExactlyInAnyOrder(200, 200, 200, 409, 409);
            assertThat(responses)
                    .filteredOn(response -> response.statusCode() == 409)
                    .allMatch(response -> response.body().contains("does not fit the link of site s1"));
            assertThat(cluster.getState("c1").rankings()).hasSize(4);
        }
    }

    /** The API's state lacks the ranking, as it lacks any change that is committed after its barrier. */
    @Test
    void omittedSettingsKeepTheValuesOfAConcurrentChange(@TempDir Path directory) throws Exception {
        var states = new StateSequence();
        states.applyEntry(0);
        try (var cluster = new TestCoordinators(directory, "c1");
                var loops = new EventLoops("test", 1)) {
            cluster.sendPost("c1", "/v1/admin/init", "");
            cluster.sendCommand(
                    "c1",
                    "PUT",
                    "/v1/admin/rankings/daily",
                    "{\"window\":\"day\",\"grace\":\"30m\",\"exact_counts\":true}");

            sendPut(startApi(cluster, loops, new Router(), states), "daily", "{\"window\":\"day\",\"k\":50}");

            assertThat(cluster.sendGet("c1", "/v1/rankings").body())
                    .contains("\"k\":50,\"exact_counts\":true", "\"grace\":\"30m\"");
        }
    }

    @Test
    void concurrentCreationsAwaitTheAdoptionOfEarlierOnes(@TempDir Path directory) throws Exception {
        var states = new StateSequence();
        states.applyEntry(0);
        var pendingCount = new AtomicInteger();
        var maxPendingCount = new AtomicInteger();
        ExecutorService clients = Executors.newCachedThreadPool();
        try (var cluster = new TestCoordinators(directory, "c1");
                var loops = new EventLoops("test", 1)) {
            cluster.sendPost("c1", "/v1/admin/init", "");
            InetSocketAddress address = startApi(cluster, loops, new Router(), states, (name, onAdopted) -> {
                maxPendingCount.accumulateAndGet(pendingCount.incrementAndGet(), Math::max);
                return CompletableFuture.supplyAsync(
                        () -> pendingCount.decrementAndGet() >= 0,
                        CompletableFuture.delayedExecutor(500, TimeUnit.MILLISECONDS, clients));
            });

            List<Future<Integer>> statusCodes = clients.invokeAll(IntStream.range(0, 12)
                    .<Callable<Integer>>mapToObj(
                            index -> () -> sendPut(address, "r" + index, "{}").statusCode())
                    .toList());

            for (Future<Integer> statusCode : statusCodes) {
                assertThat(statusCode.get()).isEqualTo(200);
            }
            assertThat(maxPendingCount.get()).isBetween(1, RankingChangeQueue.MAX_RUNNING_COUNT);
        } finally {
            clients.shutdownNow();
        }
    }

    @Test
    void creationsThatAwaitOnlyAnUnreachableSiteDoNotDelayOthers(@TempDir Path directory) throws Exception {
        var states = new StateSequence();
        states.applyEntry(0);
        int creationCount = RankingChangeQueue.MAX_RUNNING_COUNT + 1;
        Set<String> adoptedNames = ConcurrentHashMap.newKeySet();
        var allAdopted = new CompletableFuture<Boolean>();
        ExecutorService clients = Executors.newCachedThreadPool();
        try (var cluster = new TestCoordinators(directory, "c1");
                var loops = new EventLoops("test", 1)) {
            cluster.sendPost("c1", "/v1/admin/init", "");
            InetSocketAddress address = startApi(cluster, loops, new Router(), states, (name, onAdopted) -> {
                onAdopted.run();
                adoptedNames.add(name);
                if (adoptedNames.size() == creationCount) {
                    allAdopted.complete(true);
                }
                return allAdopted;
            });

            List<Future<Integer>> statusCodes = clients.invokeAll(IntStream.range(0, creationCount)
                    .<Callable<Integer>>mapToObj(
                            index -> () -> sendPut(address, "r" + index, "{}").statusCode())
                    .toList());

            for (Future<Integer> statusCode : statusCodes) {
                assertThat(statusCode.get()).isEqualTo(200);
            }
        } finally {
            clients.shutdownNow();
        }
    }

    @Test
    void refusesALongerGraceWhileAPeriodIsDue(@TempDir Path directory) throws Exception {
        var states = new StateSequence();
        states.closing =
                new Window.Closing((Window.Calendar) states.definition.window(), 0, StateSequence.START_MS, true);
        states.applyEntry(0);

        HttpResponse<String> response = putRanking(directory, states, "r", "{\"window\": \"hour\", \"grace\": \"5m\"}");

        assertThat(response.body()).contains("has passed its grace");
        assertThat(response.statusCode()).isEqualTo(409);
    }

    @ParameterizedTest
    @CsvSource({"false, 0", "true, -1", "true, 3600000"})
    void refusesToSkipAnyPeriodButTheOldestThatIsDue(boolean isDue, long elapsedMs) {
        var states = new StateSequence();
        states.closing =
                new Window.Closing((Window.Calendar) states.definition.window(), 0, StateSequence.START_MS, isDue);
        states.applyEntry(0);

        assertThatThrownBy(() -> RankingChanges.createSkipCommand(
                        states.current, "r", Instant.ofEpochMilli(StateSequence.START_MS + elapsedMs)))
                .hasMessageContaining("period that waits");
    }

    @ParameterizedTest
    @CsvSource({
        "DELETE, rankings/r, ''",
        "PUT, rankings/r, {}",
        "POST, sites/s1/reset, ''",
        "POST, sites/s1/retire, ''",
        "POST, replicas, '{\"replicas\": {\"c1\": \"127.0.0.1:1\"}}'",
        "POST, force-recovery, ''"
    })
    void doesNotRunACommandWhoseClientClosedTheConnectionDuringAPause(
            String method, String resource, String body, @TempDir Path directory) throws Exception {
        var states = new StateSequence();
        states.applyEntry(0);
        String request = method + " /v1/admin/" + resource + " HTTP/1.1\r\nHost: localhost\r\nContent-Length: "
                + body.length() + "\r\n\r\n" + body;
        try (var cluster = new TestCoordinators(directory, "c1");
                var loops = new EventLoops("test", 1)) {
            var pauses = new Phaser(2);
            var router = new Router().addRoute("GET", "/pause", AccessScope.READ, unused -> {
                pauses.arriveAndAwaitAdvance();
                pauses.arriveAndAwaitAdvance();
                return Response.ofJson(200, new byte[0]);
            });
            InetSocketAddress address = startApi(cluster, loops, router, states);

            String response = await().atMost(TestCoordinators.TIMEOUT)
                    .until(() -> sendDuringPause(address, pauses, request), latest -> !latest.contains("not_current"));

            assertThat(response).startsWith("HTTP/1.1 400").contains("was not executed");
        }
    }

    /** Sends {@code request} and the end of the stream while the server's only I/O thread is blocked. */
    private static String sendDuringPause(InetSocketAddress address, Phaser pauses, String request) throws IOException {
        try (var pausing = new Socket(address.getHostString(), address.getPort())) {
            pausing.getOutputStream().write("GET /pause HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(UTF_8));
            pauses.arriveAndAwaitAdvance();
            try (var client = new Socket(address.getHostString(), address.getPort())) {
                client.getOutputStream().write(request.getBytes(UTF_8));
                client.shutdownOutput();
                pauses.arriveAndAwaitAdvance();
                return new String(client.getInputStream().readAllBytes(), UTF_8);
            }
        }
    }

    static InetSocketAddress startApi(TestCoordinators cluster, EventLoops loops, Router router, StateSequence states)
            throws IOException {
        return startApi(cluster, loops, router, states, (name, onAdopted) -> CompletableFuture.completedFuture(true));
    }

    private static InetSocketAddress startApi(
            TestCoordinators cluster,
            EventLoops loops,
            Router router,
            StateSequence states,
            BiFunction<String, Runnable, CompletableFuture<Boolean>> adoption)
            throws IOException {
        var capacity = CompletableFuture.completedFuture(new RankingCapacity(Map.of(), List.of(), 1, Map.of()));
        new AdminApi(cluster.getReplica("c1"), () -> states.current, adoption, new RankingAdmission(() -> capacity))
                .addRoutes(router);
        var settings = HttpSettings.createPlain(Addresses.parse("127.0.0.1:0"));
        return HttpServer.start(loops, settings, router, new Metrics()).getAddress();
    }

    /** Sends the request to an API that sees the current state of {@code states}. */
    private static HttpResponse<String> putRanking(Path directory, StateSequence states, String name, String body)
            throws Exception {
        try (var cluster = new TestCoordinators(directory, "c1");
                var loops = new EventLoops("test", 1)) {
            return sendPut(startApi(cluster, loops, new Router(), states), name, body);
        }
    }

    static HttpResponse<String> sendPut(InetSocketAddress address, String name, String body) {
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create("http://" + Addresses.format(address) + "/v1/admin/rankings/" + name))
                .PUT(HttpRequest.BodyPublishers.ofString(body))
                .build();
        return await().atMost(TestCoordinators.TIMEOUT)
                .until(
                        () -> TestCoordinators.HTTP.send(request, HttpResponse.BodyHandlers.ofString()),
                        latest -> latest.statusCode() != 503);
    }
}
