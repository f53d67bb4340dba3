package io.edgetopk.benchmarks.readload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.edgetopk.workload.check.Violation;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the load for one second against a server that each test scripts. */
class ReadLoadTest {
    private static final int RATE = 20;
    private static final String PADDING = "x".repeat(100_000);

    private interface Responder {
        void respond(HttpExchange exchange) throws IOException, InterruptedException;
    }

    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final AtomicLong requestCount = new AtomicLong();
    private final Set<String> targets = ConcurrentHashMap.newKeySet();
    private HttpServer server;
    private boolean requestsSummary;

    @BeforeEach
    void startServer() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.setExecutor(threads);
        server.start();
    }

    @AfterEach
    void stopServer() {
        threads.shutdownNow();
        server.stop(0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sendsEveryScheduledRequestAndFollowsTheStreams(boolean acceptsGzip) throws Exception {
        serve("/v1/topk", exchange -> sendAnswer(exchange, 7));
        serve("/v1/topk/stream", exchange -> sendStream(exchange, 7));

        ReadLoadReport report = runLoad(RATE, 3, acceptsGzip);

        assertThat(report.isPassed()).as("%s", report).isTrue();
        assertThat(report.requests().answerCount()).isEqualTo(RATE);
        assertThat(report.requests().bytesPerSecond()).isLessThan(acceptsGzip ? PADDING.length() : 1e7);
    }

    @Test
    void requestsSummaries() throws Exception {
        serve("/v1/topk", exchange -> sendAnswer(exchange, 7));
        serve("/v1/topk/stream", exchange -> sendStream(exchange, 7));
        requestsSummary = true;

        runLoad(RATE, 1, false);

        assertThat(targets).containsExactlyInAnyOrder("/v1/topk?sites=summary", "/v1/topk/stream?sites=summary");
    }

    @Test
    void measuresLatencyFromTheScheduledTime() throws Exception {
        serve("/v1/topk", exchange -> {
            Thread.sleep(requestCount.incrementAndGet() == 1 ? 1500 : 0);
            sendAnswer(exchange, 7);
        });

        assertThat(runLoad(RATE, 0, false).requests().p50Ms()).isGreaterThan(900);
    }

    @Test
    void countsARefusedRequestAndContinues() throws Exception {
        serve("/v1/topk", exchange -> {
            if (requestCount.incrementAndGet() == 3) {
                exchange.sendResponseHeaders(503, -1);
            } else {
                sendAnswer(exchange, 7);
            }
        });

        ReadLoadReport report = runLoad(RATE, 0, false);

        assertThat(report.isPassed()).isFalse();
        assertThat(report.requests().failureCount()).isEqualTo(1);
        assertThat(report.errors()).singleElement().asString().contains("/v1/topk: HTTP 503");
    }

    @Test
    void reportsARequestThatReturnsAnOlderVersion() throws Exception {
        serve("/v1/topk", exchange -> sendAnswer(exchange, requestCount.incrementAndGet() == 3 ? 6 : 7));

        assertThat(runLoad(RATE, 0, true).violations())
                .extracting(Violation::message)
                .singleElement()
                .asString()
                .endsWith("version=6, expected at least 7");
    }

    @Test
    void reportsAStreamThatRepeatsAVersion() throws Exception {
        serve("/v1/topk/stream", exchange -> sendStream(exchange, 7, 7, 8));

        assertThat(runLoad(0, 1, false).violations())
                .extracting(Violation::message)
                .singleElement()
                .asString()
                .endsWith("version=7, expected at least 8");
    }

    @Test
    void reportsAStreamThatMissesTheLastVersion() throws Exception {
        serve("/v1/topk/stream", exchange -> sendStream(exchange));

        ReadLoadReport report = runLoad(0, 2, false);

        assertThat(report.streams().failureCount()).isEqualTo(2);
        assertThat(report.errors()).singleElement().asString().startsWith("2 streams lacked the last version");
    }

    private ReadLoadReport runLoad(int rate, int streamCount, boolean acceptsGzip) throws Exception {
        URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
        return ReadLoad.run(new ReadLoadSettings(
                List.of(url),
                null,
                null,
                Duration.ZERO,
                Duration.ofSeconds(1),
                rate,
                1,
                acceptsGzip,
                requestsSummary,
                streamCount));
    }

    private void serve(String path, Responder responder) {
        server.createContext(path, exchange -> {
            try (exchange) {
                targets.add(exchange.getRequestURI().toString());
                responder.respond(exchange);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        });
    }

    private static void sendAnswer(HttpExchange exchange, long version) throws IOException {
        try (OutputStream body = openBody(exchange)) {
            body.write(("{\"version\":" + version + ",\"padding\":\"" + PADDING + "\"}").getBytes(UTF_8));
        }
    }

    private static void sendStream(HttpExchange exchange, long... versions) throws IOException, InterruptedException {
        OutputStream body = openBody(exchange);
        for (long version : versions) {
            body.write(("id: " + version + "\ndata: " + PADDING + "\n\n").getBytes(UTF_8));
        }
        while (true) {
            body.write(":\n\n".getBytes(UTF_8));
            body.flush();
            Thread.sleep(200);
        }
    }

    private static OutputStream openBody(HttpExchange exchange) throws IOException {
        boolean isGzip = exchange.getRequestHeaders().containsKey("Accept-Encoding");
        if (isGzip) {
            exchange.getResponseHeaders().set("Content-Encoding", "gzip");
        }
        exchange.sendResponseHeaders(200, 0);
        return isGzip ? new GZIPOutputStream(exchange.getResponseBody(), true) : exchange.getResponseBody();
    }
}
