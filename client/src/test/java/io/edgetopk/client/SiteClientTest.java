package io.edgetopk.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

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
}
