package io.edgetopk.transport.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.edgetopk.transport.Addresses;
import io.edgetopk.transport.EventLoops;
import io.edgetopk.transport.Metrics;
import io.edgetopk.transport.tls.CertificateAuthority;
import io.edgetopk.transport.tls.NodeCredentials;
import io.edgetopk.transport.tls.NodeIdentity;
import io.edgetopk.transport.tls.NodeRole;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.zip.GZIPOutputStream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class HttpServerTest {
    private static final HttpSettings PLAIN = HttpSettings.createPlain(Addresses.parse("127.0.0.1:0"))
            .withLimits(HttpLimits.DEFAULT.withBodyLimits(1000, 800));
    private static final String CLOSING_GET = "GET /healthz HTTP/1.1\r\nConnection: close\r\n\r\n";

    private final EventLoops loops = new EventLoops("test", 1);
    private final Metrics metrics = new Metrics();
    private final BlockingQueue<CompletableFuture<Response>> pendingResponses = new LinkedBlockingQueue<>();
    private final Router router = new Router()
            .addMonitoringRoutes(metrics, () -> Optional.of("starting"))
            .addRoute("POST", "/echo", Scope.INGEST, request -> Response.of(200, "text/plain", request.copyBody()))
            .addRoute("GET", "/items/{id}", Scope.READ, request -> Response.text(200, request.getPathParameter("id")))
            .addAsyncRoute("POST", "/pending", Scope.ADMIN, request -> {
                var response = new CompletableFuture<Response>();
                pendingResponses.add(response);
                return response;
            });
    private HttpClient client = HttpClient.newHttpClient();
    private InetSocketAddress address;
    private String scheme = "http";

    @AfterEach
    void closeLoops() {
        loops.close();
    }

    @Test
    void routesRequestsAndReportsErrorsAsJson() throws Exception {
        startServer(PLAIN);
        assertThat(sendGet("/items/a%20b").body()).isEqualTo("a b");
        assertThat(sendGet("/missing").body()).startsWith("{\"code\":\"not_found\"");
        assertThat(sendGet("/echo").headers().firstValue("Allow")).contains("POST");
        assertThat(sendGet("/readyz").headers().firstValue("Retry-After")).contains("1");
        assertThat(sendGet("/metrics").body()).contains("edgetopk_http_responses_total{status=\"404\"} 1");
        assertThat(exchangeRaw("nonsense\r\n\r\n")).contains(" 400 ", "malformed HTTP request");
        assertThat(exchangeRaw("GET /%zz HTTP/1.0\r\n\r\n")).contains(" 400 ", "malformed request target");
        assertThat(exchangeRaw("HEAD /healthz HTTP/1.0\r\n\r\n"))
                .contains(" 200 ")
                .endsWith("\r\n\r\n");
    }

    @Test
    void enforcesBodyLimitBeforeAndAfterGzip() throws Exception {
        startServer(PLAIN);
        byte[] largest = "x".repeat(1000).getBytes(UTF_8);
        assertThat(sendPost(largest).body()).hasSize(1000);
        assertThat(sendPost(new byte[5_000_000]).statusCode()).isEqualTo(413);
        assertThat(sendPost(compress(largest), "Content-Encoding", "GZIP").body())
                .hasSize(1000);
        assertThat(sendPost(compress(new byte[1001]), "Content-Encoding", "gzip")
                        .statusCode())
                .isEqualTo(413);
        assertThat(sendPost(Arrays.copyOf(compress(largest), 20), "Content-Encoding", "gzip")
                        .body())
                .contains("invalid_gzip");
        assertThat(sendPost(largest, "Content-Encoding", "zstd").statusCode()).isEqualTo(415);
        String chunk = "258\r\n" + "x".repeat(600) + "\r\n";
        String chunked = "POST /echo HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n" + chunk + chunk + "0\r\n\r\n";
        assertThat(exchangeRaw(chunked + CLOSING_GET)).containsSubsequence(" 413 ", " 200 ");
        assertThat(sendGet("/metrics").body()).contains("edgetopk_http_buffered_bytes 0.0");
    }

    @Test
    void refusesBodiesBeyondTheMemoryLimitUntilMemoryIsReleased() throws Exception {
        startServer(PLAIN);
        try (Socket socket = openSocket("POST /pending HTTP/1.1\r\nContent-Length: 900\r\n\r\n" + "x".repeat(900))) {
            CompletableFuture<Response> pending = pendingResponses.take();
            assertThat(sendPost(new byte[900]).statusCode()).isEqualTo(429);
            pending.complete(Response.text(200, ""));
            assertThat(socket.getInputStream().read()).isEqualTo('H');
            assertThat(sendPost(new byte[900]).statusCode()).isEqualTo(200);
        }
    }

    @Test
    void declaredLengthAloneHoldsLittleMemory() throws Exception {
        startServer(PLAIN);
        try (Socket stalled = openSocket("POST /echo HTTP/1.1\r\nContent-Length: 1000\r\n\r\nx")) {
            await().until(() -> new String(metrics.scrape(), UTF_8).contains("edgetopk_http_buffered_bytes 8.0"));
            assertThat(sendPost(new byte[1000]).statusCode()).isEqualTo(200);
        }
    }

    @Test
    void answersPipelinedRequestsInOrder() throws Exception {
        startServer(PLAIN);
        try (Socket socket =
                openSocket("POST /pending HTTP/1.1\r\n\r\nGET /items/second HTTP/1.1\r\n\r\n" + CLOSING_GET)) {
            pendingResponses.take().complete(Response.text(200, "first"));
            assertThat(readAll(socket)).containsSubsequence("first", "second", "ok\n");
        }
    }

    @Test
    void answersExpectContinue() throws Exception {
        startServer(PLAIN);
        String head = "POST /echo HTTP/1.1\r\nExpect: 100-continue\r\nConnection: close\r\nContent-Length: 2\r\n\r\n";
        try (Socket socket = openSocket(head)) {
            assertThat(socket.getInputStream().readNBytes(12)).asString(UTF_8).isEqualTo("HTTP/1.1 100");
            socket.getOutputStream().write("hi".getBytes(UTF_8));
            assertThat(readAll(socket)).contains(" 200 ").endsWith("hi");
        }
    }

    @Test
    void limitsConnections() throws Exception {
        startServer(PLAIN.withLimits(HttpLimits.DEFAULT.withMaxConnections(1)));
        try (Socket first = openSocket("GET /healthz HTTP/1.1\r\n\r\n")) {
            assertThat(first.getInputStream().read()).isEqualTo('H');
            assertThat(exchangeRaw(CLOSING_GET)).contains(" 503 ", "too_many_connections");
        }
        await().until(() -> exchangeRaw(CLOSING_GET).contains(" 200 "));
    }

    @Test
    void closesStalledRequestAndReleasesItsMemory() throws Exception {
        startServer(PLAIN.withLimits(new HttpLimits(1000, 1500, 10, Duration.ofMillis(500))));
        assertThat(exchangeRaw("POST /echo HTTP/1.1\r\nContent-Length: 900\r\n\r\nx"))
                .isEmpty();
        await().until(() -> new String(metrics.scrape(), UTF_8).contains("edgetopk_http_buffered_bytes 0.0"));
    }

    @Test
    void checksTokenScopesOverHttps(@TempDir Path directory) throws Exception {
        var identity = new NodeIdentity(NodeRole.SITE, "s1");
        CertificateAuthority.openOrCreate(directory).issueCertificate(identity, directory);
        SSLContext tls = SSLContext.getInstance("TLS");
        TrustManager trust = NodeCredentials.load(directory, identity).createTrustManager(NodeRole.SITE);
        tls.init(null, new TrustManager[] {trust}, null);
        client = HttpClient.newBuilder().sslContext(tls).build();
        scheme = "https";
        var tokens = new AccessTokens(Map.of(
                Scope.INGEST, List.of("ingest-0123456789"),
                Scope.READ, List.of("read-0123456789ab"),
                Scope.ADMIN, List.of("admin-0123456789a")));
        var files = new HttpSettings.HttpsFiles(directory.resolve("node.crt"), directory.resolve("node.key"));
        startServer(new HttpSettings(PLAIN.address(), Optional.of(files), tokens, false, HttpLimits.DEFAULT));
        Map.of("ingest-0123456789", 200, "admin-0123456789a", 200, "read-0123456789ab", 403, "unknown", 401)
                .forEach((token, expected) -> assertThat(sendPost(new byte[1], "Authorization", "Bearer " + token)
                                .statusCode())
                        .isEqualTo(expected));
        assertThat(sendGet("/metrics").statusCode()).isEqualTo(401);
        assertThat(sendGet("/healthz").statusCode()).isEqualTo(200);
    }

    @Test
    void refusesCrossSiteBrowserPost() throws Exception {
        startServer(PLAIN);
        assertThat(sendPost(new byte[1], "Sec-Fetch-Site", "cross-site").statusCode())
                .isEqualTo(403);
    }

    @Test
    void explainsWhyItCannotListen() throws Exception {
        startServer(PLAIN);
        assertThatThrownBy(() -> startServer(HttpSettings.createPlain(address)))
                .hasMessageContainingAll("cannot listen on 127.0.0.1:" + address.getPort(), "already in use");
        assertThatThrownBy(() -> startServer(HttpSettings.createPlain(Addresses.parse("0.0.0.0:0"))))
                .hasMessageContaining("non-loopback");
    }

    private void startServer(HttpSettings settings) throws IOException {
        address = HttpServer.start(loops, settings, router, metrics).getAddress();
    }

    private HttpResponse<String> sendGet(String path) {
        return sendRequest(createRequest(path));
    }

    private HttpResponse<String> sendPost(byte[] body, String... headers) {
        HttpRequest.Builder request = createRequest("/echo").POST(HttpRequest.BodyPublishers.ofByteArray(body));
        return sendRequest(headers.length == 0 ? request : request.headers(headers));
    }

    private HttpRequest.Builder createRequest(String path) {
        return HttpRequest.newBuilder(URI.create(scheme + "://" + Addresses.format(address) + path));
    }

    private HttpResponse<String> sendRequest(HttpRequest.Builder request) {
        return client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
                .join();
    }

    private Socket openSocket(String initialText) throws IOException {
        var socket = new Socket(address.getAddress(), address.getPort());
        socket.setSoTimeout(30_000);
        socket.getOutputStream().write(initialText.getBytes(UTF_8));
        return socket;
    }

    private String exchangeRaw(String requestText) throws IOException {
        try (Socket socket = openSocket(requestText)) {
            return readAll(socket);
        }
    }

    private static String readAll(Socket socket) throws IOException {
        return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }

    private static byte[] compress(byte[] content) throws IOException {
        var output = new ByteArrayOutputStream();
        try (var gzip = new GZIPOutputStream(output)) {
            gzip.write(content);
        }
        return output.toByteArray();
    }
}
