package io.edgetopk.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import io.edgetopk.client.api.Json;
import io.edgetopk.client.api.KeyTotal;
import io.edgetopk.client.api.TopK;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class TopKReaderTest {
    private static final ClientOptions OPTIONS =
            ClientOptions.builder().requestTimeout(Duration.ofSeconds(1)).build();

    private final List<FakeServer> servers = new ArrayList<>();

    @AfterEach
    void stopServers() {
        servers.forEach(FakeServer::close);
    }

    @Test
    void failsOverPastAnUnavailableAndAStalledReplica() throws IOException {
        List<URI> urls = startServers(
                exchange -> FakeServer.sendError(exchange, 503, "no_leader"),
                exchange -> exchange.sendResponseHeaders(200, 0),
                exchange -> FakeServer.sendJson(exchange, 200, createAnswer(7)));
        assertThat(new TopKReader(urls, OPTIONS).getTopK()).isEqualTo(createAnswer(7));
    }

    @Test
    void skipsAServerThatReturnsAnOlderVersion() throws IOException {
        var version = new AtomicLong(5);
        List<URI> urls = startServers(
                exchange -> FakeServer.sendJson(exchange, 200, createAnswer(version.get())),
                exchange -> FakeServer.sendJson(exchange, 200, createAnswer(6)));
        var reader = new TopKReader(urls, OPTIONS);
        assertThat(reader.getTopK().version()).isEqualTo(5);
        version.set(4);
        assertThat(reader.getTopK().version()).isEqualTo(6);
    }

    @Test
    void addressesANamedRankingAndKeepsCountsExactBeyondTwoToThe53() throws IOException {
        long count = (1L << 53) + 1;
        var total = new KeyTotal("/a b&é+", count, count, List.of(), null, null);
        var targets = new CopyOnWriteArrayList<String>();
        List<URI> urls = startServers(exchange -> {
            targets.add(exchange.getRequestURI().toString());
            FakeServer.sendJson(
                    exchange, 200, exchange.getRequestURI().getPath().endsWith("/count") ? total : createAnswer(1));
        });
        var reader = new TopKReader(urls, OPTIONS, "bytes");

        assertThat(reader.countKey(total.key(), "region")).isEqualTo(total);
        reader.getTopK();
        reader.getPrefix();
        reader.getTopKAt(Instant.EPOCH);

        assertThat(targets)
                .containsExactly(
                        "/v1/rankings/bytes/count?key=%2Fa%20b%26%C3%A9%2B&group_by=region",
                        "/v1/rankings/bytes",
                        "/v1/rankings/bytes/prefix",
                        "/v1/rankings/bytes/history?at=1970-01-01T00:00:00Z");
    }

    @Test
    void streamsIncreasingVersionsAcrossAClosedAndASilentConnection() {
        List<URI> urls = startServers(
                exchange -> {
                    sendEvent(exchange, 5);
                    exchange.close();
                },
                exchange -> sendEvent(exchange, 4),
                exchange -> sendEvent(exchange, 6));
        var versions = new ArrayList<Long>();
        assertThatThrownBy(() -> new TopKReader(urls, OPTIONS).streamTopK(answer -> {
                    versions.add(answer.version());
                    if (answer.version() == 6) {
                        Thread.currentThread().interrupt();
                    }
                }))
                .isInstanceOf(InterruptedIOException.class);
        assertThat(Thread.interrupted()).isTrue();
        assertThat(versions).containsExactly(5L, 6L);
    }

    /** The stream stays open, so the event must be delivered without further input. */
    @Test
    void requestsAndDecodesGzip() throws IOException {
        var reader = new TopKReader(
                startServers(exchange -> {
                    String json = new String(Json.toBytes(createAnswer(7)), UTF_8);
                    boolean isStream = exchange.getRequestURI().getPath().endsWith("/stream");
                    exchange.getResponseHeaders()
                            .add(
                                    "Content-Encoding",
                                    exchange.getRequestHeaders().getFirst("Accept-Encoding"));
                    exchange.sendResponseHeaders(200, 0);
                    var body = new GZIPOutputStream(exchange.getResponseBody(), true);
                    body.write((isStream ? "data: " + json + "\n\n" : json).getBytes(UTF_8));
                    body.flush();
                    if (!isStream) {
                        body.close();
                    }
                }),
                ClientOptions.createDefault());
        assertThat(reader.getTopK()).isEqualTo(createAnswer(7));
        var answers = new ArrayList<TopK>();
        assertThatThrownBy(() -> reader.streamTopK(answer -> {
                    answers.add(answer);
                    Thread.currentThread().interrupt();
                }))
                .isInstanceOf(InterruptedIOException.class);
        assertThat(Thread.interrupted()).isTrue();
        assertThat(answers).containsExactly(createAnswer(7));
    }

    @Test
    void doesNotRetryARefusedToken() {
        var requestCount = new AtomicInteger();
        var reader = new TopKReader(
                startServers(exchange -> {
                    requestCount.incrementAndGet();
                    FakeServer.sendError(exchange, 401, "unauthorized");
                }),
                ClientOptions.createDefault());
        assertThatThrownBy(reader::getTopK).hasMessageContaining("HTTP 401 unauthorized: message of unauthorized");
        assertThatThrownBy(() -> reader.streamTopK(answer -> {})).hasMessageContaining("HTTP 401 unauthorized");
        assertThat(requestCount).hasValue(2);
    }

    @Test
    void doesNotRepeatAnAdminCommandWhoseResponseWasLost() {
        var requestCount = new AtomicInteger();
        List<URI> urls = startServers(exchange -> FakeServer.sendError(exchange, 503, "no_leader"), exchange -> {
            requestCount.incrementAndGet();
            exchange.close();
        });
        var admin = new AdminClient(urls, ClientOptions.createDefault());
        assertThatThrownBy(() -> admin.post("/v1/admin/init", null, Object.class))
                .isInstanceOf(IOException.class);
        assertThat(requestCount).hasValue(1);
    }

    @Test
    void writesTheDocumentedFieldNames() {
        assertThat(new String(Json.toBytes(createAnswer(7)), UTF_8))
                .isEqualTo(
                        "{\"version\":7,\"k\":1,\"status\":\"live\",\"as_of\":\"1970-01-01T00:00:00.000Z\","
                                + "\"blocked_by\":[],\"ranking\":[{\"rank\":1,\"key\":\"a\",\"count_min\":2,\"count_max\":3}],"
                                + "\"sites\":[{\"id\":\"s1\",\"generation\":1,\"watermark\":3,\"stale\":false,"
                                + "\"reachable\":true,\"state\":\"log_lost\",\"lag_ms\":9,\"first\":1,\"lagging_senders\":0}],\"excluded_sites\":[]}");
    }

    private List<URI> startServers(HttpHandler... handlers) {
        Arrays.stream(handlers).map(FakeServer::new).forEach(servers::add);
        return servers.stream().map(FakeServer::getUrl).toList();
    }

    private static void sendEvent(HttpExchange exchange, long version) throws IOException {
        exchange.sendResponseHeaders(200, 0);
        String json = new String(Json.toBytes(createAnswer(version)), UTF_8);
        exchange.getResponseBody().write((":\n\nid: " + version + "\ndata: " + json + "\n\n").getBytes(UTF_8));
        exchange.getResponseBody().flush();
    }

    private static TopK createAnswer(long version) {
        return new TopK(
                version,
                1,
                TopK.Status.LIVE,
                Instant.EPOCH,
                List.of(),
                null,
                List.of(new TopK.Entry(1, "a", 2, 3)),
                List.of(new TopK.Site("s1", 1, 3, false, true, TopK.SiteState.LOG_LOST, 9)),
                List.of());
    }
}
