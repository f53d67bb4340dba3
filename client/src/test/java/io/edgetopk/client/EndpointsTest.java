package io.edgetopk.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class EndpointsTest {
    private final IOException untrusted = new IOException(new CertificateException("untrusted"));

    private final Endpoints endpoints = new Endpoints(
            List.of(URI.create("https://c1.test"), URI.create("https://c2.test")),
            ClientOptions.builder().build(),
            Duration.ofSeconds(1));

    @Test
    void failsOverFromAnUntrustedServer() throws IOException {
        String answeringUrl = endpoints.retry(Endpoints::isTransient, url -> {
            if (url.contains("c1")) {
                throw untrusted;
            }
            return url;
        });
        assertThat(answeringUrl).isEqualTo("https://c2.test");
    }

    @Test
    void doesNotRetryWhenEveryServerIsUntrusted() {
        List<String> attemptedUrls = new ArrayList<>();
        assertThatThrownBy(() -> endpoints.retry(Endpoints::isTransient, url -> {
                    attemptedUrls.add(url);
                    throw untrusted;
                }))
                .isSameAs(untrusted);
        assertThat(attemptedUrls).containsExactly("https://c1.test", "https://c2.test");
    }

    @Test
    void retriesAfterAnAttemptThatOutlastsTheRetryTimeout() throws IOException {
        var options =
                ClientOptions.builder().retryTimeout(Duration.ofMillis(10)).build();
        var endpoints = new Endpoints(List.of(URI.create("https://c1.test")), options, Duration.ofSeconds(1));
        List<String> attemptedUrls = new ArrayList<>();
        endpoints.retry(Endpoints::isTransient, url -> {
            attemptedUrls.add(url);
            if (attemptedUrls.size() == 1) {
                await().pollDelay(Duration.ofMillis(50)).forever().until(() -> true);
                throw new IOException("no response");
            }
            return url;
        });
        assertThat(attemptedUrls).hasSize(2);
    }

    @Test
    void extendsTheDefaultTimeoutUntilASlowUploadSucceeds() throws IOException {
        var timeout = Duration.ofMillis(200);
        try (var server = new FakeServer(exchange -> {
            exchange.getRequestBody().readAllBytes();
            try {
                Thread.sleep(exchange.getRequestMethod().equals("POST") ? 2 * timeout.toMillis() : 0);
            } catch (InterruptedException e) {
                throw Endpoints.convertInterrupt();
            }
            FakeServer.sendJson(exchange, 200, "saved");
        })) {
            var endpoints = new Endpoints(List.of(server.getUrl()), ClientOptions.createDefault(), timeout);
            ByteBuffer body = ByteBuffer.allocate(4 << 20);
            String response = endpoints.retry(
                    Endpoints::isTransient,
                    baseUrl -> endpoints.exchangeBulk("POST", baseUrl + "/", Map.of(), body, String.class));
            assertThat(response).isEqualTo("saved");
        }
    }

    @Test
    void keepsTheDefaultTimeoutDuringASilentOutage() throws IOException {
        try (var silentServer = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            URI url = URI.create("http://127.0.0.1:" + silentServer.getLocalPort());
            var endpoints = new Endpoints(List.of(url), ClientOptions.createDefault(), Duration.ofMillis(100));
            List<String> messages = new ArrayList<>();
            for (int attempt = 0; attempt < 4; attempt++) {
                messages.add(catchThrowable(() -> endpoints.exchangeBulk(
                                "POST", url + "/", Map.of(), ByteBuffer.allocate(4 << 20), String.class))
                        .getMessage());
            }
            assertThat(messages)
                    .containsOnly(messages.get(0))
                    .first()
                    .asString()
                    .contains("100 ms");
        }
    }
}
