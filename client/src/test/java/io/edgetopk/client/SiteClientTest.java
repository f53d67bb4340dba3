package io.edgetopk.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class SiteClientTest {
    private static final ClientOptions OPTIONS = ClientOptions.builder()
            .requestTimeout(Duration.ofSeconds(2))
            .retryTimeout(Duration.ZERO)
            .build();

    @Test
    void writeToAServerThatDoesNotReadEndsWithATimeoutOrAnInterrupt() throws IOException {
        try (var server = new ServerSocket(0, 2, InetAddress.getLoopbackAddress())) {
            var site = new SiteClient(URI.create("http://localhost:" + server.getLocalPort()), OPTIONS);
            byte[] body = new byte[32 << 20];
            assertThatThrownBy(() -> site.send("p", 1, body)).hasMessageContaining("no response within 2000 ms");
            Thread.currentThread().interrupt();
            assertThatThrownBy(() -> site.send("p", 1, body)).isInstanceOf(InterruptedIOException.class);
        } finally {
            Thread.interrupted();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "200 OK\r\nContent-Length: 50\r\n\r\n{\"site\":",
                "409 Conflict\r\nContent-Length: 50\r\n\r\n{\"code\":",
                "200 OK\r\nConnection: close\r\n\r\n{\"site\":",
                "200 OK\r\nContent-Ty"
            })
    void repeatsARequestWhoseResponseIsTruncated(String truncatedResponse) throws Exception {
        try (var server = new ServerSocket(0, 2, InetAddress.getLoopbackAddress())) {
            var responder = new FutureTask<Void>(() -> {
                sendResponse(server, truncatedResponse);
                sendResponse(server, "409 Conflict\r\n\r\n{\"code\":\"sequence_conflict\",\"message\":\"\"}");
                return null;
            });
            new Thread(responder).start();
            var site = new SiteClient(
                    URI.create("http://localhost:" + server.getLocalPort()), ClientOptions.createDefault());
            assertThat(site.cancelBatch(null, "p", 1)).isFalse();
            responder.get();
        }
    }

    /** Answers one request whose body is a line feed. */
    private static void sendResponse(ServerSocket server, String response) throws IOException {
        try (Socket socket = server.accept()) {
            var request = new StringBuilder();
            while (!request.toString().endsWith("\r\n\r\n\n")) {
                request.append((char) new DataInputStream(socket.getInputStream()).readByte());
            }
            socket.getOutputStream().write(("HTTP/1.1 " + response).getBytes(StandardCharsets.UTF_8));
        }
    }

    @Test
    void refusesAProducerIdThatItsHeaderWouldChange() {
        try (var site = new FakeSite()) {
            assertThatThrownBy(() -> new SiteClient(site.getUrl(), OPTIONS).send("p\uD800", 1, new byte[] {'a'}))
                    .isInstanceOf(IllegalArgumentException.class);
            assertThat(site.getKeys()).isEmpty();
        }
    }

    @Test
    void refusedTokenKeepsItsErrorCode() {
        try (var server = new FakeServer(exchange -> {
            exchange.getRequestBody().readAllBytes();
            exchange.getResponseHeaders().add("WWW-Authenticate", "Bearer");
            FakeServer.sendError(exchange, 401, "unauthorized");
        })) {
            assertThatThrownBy(() -> new SiteClient(server.getUrl(), OPTIONS).send("p", 1, new byte[] {'a'}))
                    .isInstanceOf(ApiException.class)
                    .hasMessageContaining("HTTP 401 unauthorized");
        }
    }

    @Test
    void retriesTheRequestThatRetiresASender() throws IOException {
        var requestCount = new AtomicInteger();
        try (var server = new FakeServer(exchange -> {
            if (requestCount.incrementAndGet() == 1) {
                FakeServer.sendError(exchange, 503, "unavailable");
            } else {
                FakeServer.sendJson(exchange, 200, Map.of());
            }
        })) {
            new SiteClient(server.getUrl(), ClientOptions.createDefault()).forgetSender("ship-1");
        }
        assertThat(requestCount).hasValue(2);
    }
}
