package io.edgetopk.transport.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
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
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.zip.GZIPOutputStream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class HttpServerTest {
    private static final HttpSettings PLAIN = HttpSettings.createPlain(Addresses.parse("127.0.0.1:0"))
            .withLimits(HttpLimits.DEFAULT.withBodyLimits(1000, 800));
    private static final String CLOSING_GET = "GET /healthz HTTP/1.1\r\nConnection: close\r\n\r\n";

    private final EventLoops loops = new EventLoops("test", 1);
    private final Metrics metrics = new Metrics();
    private final BlockingQueue<CompletableFuture<Response>> pendingResponses = new LinkedBlockingQueue<>();
    private final List<Socket> sockets = new ArrayList<>();
    private volatile Optional<String> notReadyReason = Optional.of("starting");
    private final Router router = new Router()
            .addMonitoringRoutes(metrics, () -> notReadyReason)
            .addRoute(
                    "POST", "/echo", AccessScope.INGEST, request -> Response.of(200, "text/plain", request.copyBody()))
            .addRoute(
                    "GET",
                    "/items/{id}",
                    AccessScope.READ,
                    request -> Response.ofText(200, request.getPathParameter("id")))
            .addAsyncRoute("POST", "/pending", AccessScope.ADMIN, request -> {
                var response = new CompletableFuture<Response>();
                pendingResponses.add(response);
                return response;
            });
    private HttpClient client = HttpClient.newHttpClient();
    private InetSocketAddress address;
    private String scheme = "http";

    @AfterEach
    void closeLoops() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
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
        assertThat(sendPost(largest, "Content-Encoding", "br").statusCode()).isEqualTo(415);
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
            pending.complete(Response.ofText(200, ""));
            assertThat(socket.getInputStream().read()).isEqualTo('H');
            assertThat(sendPost(new byte[900]).statusCode()).isEqualTo(200);
        }
    }

    @Test
    void declaredLengthAloneHoldsLittleMemory() throws Exception {
        startServer(PLAIN);
        try (Socket stalled = openSocket("POST /echo HTTP/1.1\r\nContent-Length: 1000\r\n\r\nx")) {
            waitUntilBuffered(8);
            assertThat(sendPost(new byte[1000]).statusCode()).isEqualTo(200);
        }
    }

    @Test
    void answersPipelinedRequestsInOrder() throws Exception {
        startServer(PLAIN);
        try (Socket socket =
                openSocket("POST /pending HTTP/1.1\r\n\r\nGET /items/second HTTP/1.1\r\n\r\n" + CLOSING_GET)) {
            pendingResponses.take().complete(Response.ofText(200, "first"));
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
        startServer(PLAIN.withLimits(new HttpLimits(1000, 1500, 1000, 10, Duration.ofMillis(500))));
        assertThat(exchangeRaw("POST /echo HTTP/1.1\r\nContent-Length: 900\r\n\r\nx"))
                .isEmpty();
        waitUntilBuffered(0);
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
                AccessScope.INGEST, List.of("ingest-0123456789"),
                AccessScope.READ, List.of("read-0123456789ab"),
                AccessScope.ADMIN, List.of("admin-0123456789a")));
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
    void tokenThatLeavesItsFileIsRefusedAndItsStreamEnds(@TempDir Path directory) throws Exception {
        Path file = Files.writeString(directory.resolve("tokens"), "old-0123456789abcdef");
        var tokens = AccessTokens.NONE.withFile(AccessScope.READ, file, () -> Files.readAllLines(file));
        router.addRoute("GET", "/stream", AccessScope.READ, request -> Response.ofEventStream(stream -> {}));
        startServer(new HttpSettings(PLAIN.address(), Optional.empty(), tokens, false, PLAIN.limits()));
        Socket stream = openSocket("GET /stream HTTP/1.1\r\nAuthorization: Bearer old-0123456789abcdef\r\n\r\n");

        Files.writeString(file, "short");
        await().until(() ->
                new String(metrics.scrape(), UTF_8).contains("edgetopk_reload_failed{files=\"read_tokens\"} 1"));
        assertThat(getStatusCode("old-0123456789abcdef")).isEqualTo(200);
        assertThat(getStatusCode("short")).isEqualTo(401);

        Files.writeString(file, "new-0123456789abcdef");
        await().until(() -> getStatusCode("new-0123456789abcdef") == 200);
        assertThat(getStatusCode("old-0123456789abcdef")).isEqualTo(401);
        assertThat(readAll(stream)).contains(" 200 ").endsWith("0\r\n\r\n");
    }

    @Test
    void servesARenewedCertificateOfItsNodeButNotThatOfAnother(@TempDir Path directory) throws Exception {
        var authority = CertificateAuthority.openOrCreate(directory);
        var identity = new NodeIdentity(NodeRole.SITE, "s1");
        Path tlsDirectory = directory.resolve("s1");
        authority.issueCertificate(identity, tlsDirectory);
        var first = NodeCredentials.load(tlsDirectory, identity);
        var files = HttpSettings.HttpsFiles.ofNode(tlsDirectory);
        startServer(new HttpSettings(PLAIN.address(), Optional.of(files), AccessTokens.NONE, false, PLAIN.limits()));

        authority.issueCertificate(new NodeIdentity(NodeRole.SITE, "s2"), tlsDirectory);
        await().until(() -> new String(metrics.scrape(), UTF_8).contains("edgetopk_reload_failed{files=\"https\"} 1"));
        assertThat(fetchServerCertificate(first)).isEqualTo(first.getCertificate());

        authority.issueCertificate(identity, tlsDirectory);
        await().until(
                        () -> fetchServerCertificate(first),
                        NodeCredentials.load(tlsDirectory, identity).getCertificate()::equals);
    }

    @Test
    void judgesATokenOfALaggingStoreOnceThatIsCurrent() throws Exception {
        String token = TokenStore.PREFIX + "0123456789";
        var store = new LaggingStore();
        router.acceptTokens(store)
                .addAsyncRoute(
                        "GET",
                        "/current",
                        AccessScope.READ,
                        request -> store.awaitCurrent().thenApply(ignored -> Response.ofText(200, "")));
        var tokens = new AccessTokens(Map.of(AccessScope.ADMIN, List.of("admin-0123456789a")));
        startServer(new HttpSettings(PLAIN.address(), Optional.empty(), tokens, false, PLAIN.limits()));
        Map<String, TokenStore.Grant> created =
                Map.of(AccessTokens.hashToken(token), new TokenStore.Grant(AccessScope.ADMIN, Optional.empty()));

        store.committed = created;
        assertThat(getStatusCode(token)).isEqualTo(200);
        store.applied = Map.of();
        assertThat(sendPost(new byte[1], "Authorization", "Bearer " + token).statusCode())
                .isEqualTo(503);
        assertThat(sendPost(new byte[1], "Authorization", "Bearer " + token).body())
                .hasSize(1);

        store.committed = Map.of();
        assertThat(sendRequest(createRequest("/current").header("Authorization", "Bearer " + token))
                        .statusCode())
                .isEqualTo(401);
        assertThat(getStatusCode(token)).isEqualTo(401);
    }

    @Test
    void refusesUndeclaredQueryParameters() throws Exception {
        router.addRoute(
                        "GET",
                        "/search",
                        AccessScope.READ,
                        request -> Response.ofText(
                                200, request.getQueryParameter("key").orElse("")))
                .acceptParameters(List.of("key", "limit"));
        startServer(PLAIN);
        assertThat(sendGet("/items/a?window=5m").body())
                .contains("invalid_parameter", "unknown query parameter 'window'; this resource takes none");
        assertThat(sendGet("/healthz?x").statusCode()).isEqualTo(400);
        assertThat(sendGet("/missing?x").statusCode()).isEqualTo(404);
        assertThat(sendGet("/search?key=a;b&limit=1").body()).isEqualTo("a;b");
        assertThat(sendGet("/search?key=a&Limit=1").body()).contains("'Limit'; expected key, limit");
    }

    @Test
    void stalledUploadsNeitherRefuseSmallRequestsNorKeepTheirMemory() throws Exception {
        startServer(PLAIN);
        String head = "POST /echo HTTP/1.1\r\nContent-Length: 790\r\n\r\n" + "x".repeat(700);
        try (Socket first = openSocket(head);
                Socket second = openSocket(head)) {
            waitUntilBuffered(1580);
            assertThat(sendPost(new byte[20]).statusCode()).isEqualTo(200);
            await().until(() -> sendPost(new byte[900]).statusCode() == 200);
            assertThat(readAll(first)).contains(" 408 ", "upload_stalled");
        }
        waitUntilBuffered(0);
    }

    @Test
    void isNotReadyWhileSmallRequestsAreRefused() throws Exception {
        notReadyReason = Optional.empty();
        startServer(PLAIN);
        List<CompletableFuture<Response>> pending = new ArrayList<>();
        for (int length : new int[] {790, 790, 50, 50, 50, 50}) {
            sockets.add(openSocket(
                    "POST /pending HTTP/1.1\r\nContent-Length: " + length + "\r\n\r\n" + "x".repeat(length)));
            pending.add(requireNonNull(pendingResponses.poll(5, TimeUnit.SECONDS)));
        }
        assertThat(sendPost(new byte[20]).statusCode()).isEqualTo(429);
        assertThat(sendGet("/readyz").body()).contains("not_ready", "memory limit");
        pending.forEach(response -> response.complete(Response.ofText(200, "")));
        await().until(() -> sendGet("/readyz").statusCode() == 200);
    }

    @ParameterizedTest
    @ValueSource(strings = {"identity", "gzip", "gzip with a small last member"})
    void answersSmallRequestsWhileALargeBodyIsHandled(String encoding) throws Exception {
        var started = new CompletableFuture<Void>();
        var released = new CompletableFuture<Void>().completeOnTimeout(null, 5, TimeUnit.SECONDS);
        router.addRoute("POST", "/slow", AccessScope.INGEST, request -> {
            started.complete(null);
            released.join();
            return Response.ofText(200, "length=" + request.getBody().remaining());
        });
        startServer(PLAIN.withLimits(HttpLimits.DEFAULT.withBodyLimits(8 << 20, 64 << 20)));
        var body = new ByteArrayOutputStream();
        body.write(encoding.equals("identity") ? new byte[5_000_000] : compress(new byte[5_000_000]));
        body.write(encoding.endsWith("member") ? compress(new byte[0]) : new byte[0]);
        var large = client.sendAsync(
                createRequest("/slow")
                        .header("Content-Encoding", encoding.split(" ", -1)[0])
                        .POST(HttpRequest.BodyPublishers.ofByteArray(body.toByteArray()))
                        .build(),
                HttpResponse.BodyHandlers.ofString());
        started.join();
        assertThat(sendPost(compress(new byte[10]), "Content-Encoding", "gzip").body())
                .hasSize(10);
        assertThat(released.complete(null))
                .as("the large handler was still running")
                .isTrue();
        assertThat(large.join().body()).isEqualTo("length=5000000");
    }

    @Test
    void answersHalfClosedPostAndClosesIncompleteOne() throws Exception {
        startServer(PLAIN);
        try (Socket socket = openSocket("POST /pending HTTP/1.1\r\nContent-Length: 2\r\n\r\nhi");
                Socket incomplete = openSocket("POST /echo HTTP/1.1\r\nContent-Length: 2\r\n\r\nh")) {
            socket.shutdownOutput();
            incomplete.shutdownOutput();
            assertThat(readAll(incomplete)).doesNotContain(" 200 ");
            pendingResponses.take().complete(Response.ofText(200, "saved"));
            assertThat(readAll(socket)).endsWith("saved");
        }
    }

    @Test
    void acceptsAbsoluteFormTargetAndStreamsWithoutChunksToHttp10() throws Exception {
        router.addRoute(
                "GET",
                "/stream",
                AccessScope.READ,
                request -> Response.ofEventStream(stream -> {
                    var unused = stream.sendEvent(() -> Optional.of(ServerEvent.of(1, "a".getBytes(UTF_8))));
                    stream.close();
                }));
        startServer(PLAIN);
        assertThat(exchangeRaw("GET HTTP://example.org:80/items/a HTTP/1.0\r\n\r\n"))
                .endsWith("\r\n\r\na");
        assertThat(exchangeRaw("GET /stream HTTP/1.0\r\n\r\n"))
                .doesNotContainIgnoringCase("chunked")
                .endsWith("\r\n\r\nid: 1\ndata: a\n\n");
    }

    @Test
    void combinesRepeatedAcceptEncodingHeaders() throws Exception {
        router.addRoute(
                "GET", "/gzip", AccessScope.READ, request -> Response.ofText(200, "gzip=" + request.acceptsGzip()));
        startServer(PLAIN);
        String head = "GET /gzip HTTP/1.0\r\nAccept-Encoding: br\r\nAccept-Encoding: ";
        assertThat(exchangeRaw(head + "gzip;q=0.5\r\n\r\n")).endsWith("gzip=true");
        assertThat(exchangeRaw(head + "gzip;q=0\r\n\r\n")).endsWith("gzip=false");
    }

    @Test
    void checksHttpsKeyAndExportsCertificateExpiry(@TempDir Path directory) throws Exception {
        var authority = CertificateAuthority.openOrCreate(directory);
        var identity = new NodeIdentity(NodeRole.SITE, "s1");
        authority.issueCertificate(identity, directory.resolve("node"));
        authority.issueCertificate(identity, List.of(), Duration.ofDays(3), directory.resolve("web"));
        Path certificate = directory.resolve("web/node.crt");
        assertThatThrownBy(() -> startHttpsServer(certificate, directory.resolve("node/node.key")))
                .hasMessageContaining("node/node.key is not the key of " + certificate);
        NodeCredentials.load(directory.resolve("node"), identity).registerMetrics(metrics);
        Path combined = Files.writeString(
                directory.resolve("combined.pem"),
                "\uFEFF" + Files.readString(certificate) + Files.readString(directory.resolve("web/node.key")));
        startHttpsServer(combined, combined);
        long expirySeconds = NodeCredentials.load(directory.resolve("web"), identity)
                .getExpiryTime()
                .getEpochSecond();
        assertThat(new String(metrics.scrape(), UTF_8))
                .contains("_expiry_timestamp_seconds{certificate=\"https\"} " + (double) expirySeconds)
                .contains("_expiry_timestamp_seconds{certificate=\"node\"} ");
    }

    @Test
    void refusesCrossSiteBrowserPost() throws Exception {
        startServer(PLAIN);
        assertThat(sendPost(new byte[1], "Sec-Fetch-Site", "cross-site").statusCode())
                .isEqualTo(403);
    }

    @ParameterizedTest
    @CsvSource({
        "403, top.example.org:7000, http://other.example.org,",
        "403, 127.0.0.1:7000, http://127.0.0.1:8000,",
        "403, 127.0.0.1:7000, null,",
        "403, localhost:7000, http://localhost:8000, same-site",
        "403, rebound.example.org:7000, http://rebound.example.org:7000,",
        "200, 10.0.0.1:7000, http://10.0.0.1:7000,",
        "200, top.example.org, https://top.example.org, same-origin",
        "200, top.example.org:7000, ,"
    })
    void acceptsBrowserPostsFromItsOwnOriginOnly(int status, String host, String origin, String site) throws Exception {
        startServer(new HttpSettings(PLAIN.address(), Optional.empty(), AccessTokens.NONE, true, PLAIN.limits()));
        String headers = "Host: " + host + (origin == null ? "" : "\r\nOrigin: " + origin)
                + (site == null ? "" : "\r\nSec-Fetch-Site: " + site);
        assertThat(exchangeRaw("POST /echo HTTP/1.0\r\n" + headers + "\r\n\r\n"))
                .contains(" " + status + " ");
    }

    @ParameterizedTest
    @CsvSource({
        "403, rebound.example.org:7000",
        "403, 127.0.0.1.example.org",
        "403, localhost.example.org",
        "200, 127.0.0.1:7000",
        "200, [::1]:7000",
        "200, LOCALHOST:7000",
        "200, c1.localhost",
        "200, edge-1:7000"
    })
    void loopbackServerWithoutTokensRefusesPublicHostNames(int status, String host) throws Exception {
        startServer(PLAIN);
        String headers = " HTTP/1.0\r\nHost: " + host + "\r\n\r\n";
        assertThat(exchangeRaw("GET /items/a" + headers)).contains(" " + status + " ");
        assertThat(exchangeRaw("GET /healthz" + headers)).contains(" 200 ");
    }

    @Test
    void serverWithTokensAcceptsAnyHostName() throws Exception {
        String token = "0123456789abcdef";
        String request =
                "GET /items/a HTTP/1.0\r\nHost: top.example.org\r\nAuthorization: Bearer " + token + "\r\n\r\n";
        var tokens = new AccessTokens(Map.of(AccessScope.READ, List.of(token)));
        startServer(new HttpSettings(PLAIN.address(), Optional.empty(), tokens, false, PLAIN.limits()));
        assertThat(exchangeRaw(request)).contains(" 200 ");
    }

    @ParameterizedTest
    @CsvSource({
        "403, GET /items/a, rebound.example.org:7000",
        "403, HEAD /items/a, rebound.example.org",
        "403, GET /items/a, top.example.org.example.com",
        "200, GET /items/a, TOP.example.org:7000",
        "200, GET /items/a, 10.0.0.1:7000",
        "200, GET /healthz, rebound.example.org",
        "200, POST /echo, other.example.org"
    })
    void insecureServerAnswersReadsUnderItsOwnNamesOnly(int status, String request, String host) throws Exception {
        startServer(new HttpSettings(PLAIN.address(), Optional.empty(), AccessTokens.NONE, true, PLAIN.limits())
                .withHostNames(List.of("top.example.org")));
        assertThat(exchangeRaw(request + " HTTP/1.0\r\nHost: " + host + "\r\n\r\n"))
                .contains(" " + status + " ");
    }

    @ParameterizedTest
    @CsvSource({"true, 200", "false, 403"})
    void insecureServerGivesASenderItsStatusUnderAnyName(boolean allowsInsecure, int status) throws Exception {
        router.addRoute("GET", "/v1/status", AccessScope.ANY, request -> Response.ofText(200, "ready"));
        startServer(
                new HttpSettings(PLAIN.address(), Optional.empty(), AccessTokens.NONE, allowsInsecure, PLAIN.limits()));
        assertThat(exchangeRaw("GET /v1/status HTTP/1.0\r\nHost: edge.example.org\r\n\r\n"))
                .contains(" " + status + " ");
    }

    @Test
    void decodesRawUtf8InTheTargetAndRefusesOtherBytes() throws Exception {
        router.addRoute(
                        "GET",
                        "/query",
                        AccessScope.READ,
                        request -> Response.ofText(
                                200, request.getQueryParameter("key").orElseThrow()))
                .acceptParameters(List.of("key"));
        startServer(PLAIN);
        assertThat(exchangeRaw("GET /query?key=/vidéo/à…%C3%A9+%EF%BF%BD HTTP/1.0\r\n\r\n"))
                .endsWith("\r\n/vidéo/à…é \uFFFD");
        assertThat(exchangeRaw("GET /items/é HTTP/1.0\r\n\r\n")).endsWith("\r\né");
        for (String target : List.of("/query?key=%FF", "/query?key=%C3&key=%A9", "/items/%E9")) {
            assertThat(exchangeRaw("GET " + target + " HTTP/1.0\r\n\r\n")).contains(" 400 ", "not UTF-8");
        }
    }

    @Test
    void decodesAGzipBodyOfManyEmptyMembers() throws Exception {
        startServer(PLAIN.withLimits(HttpLimits.DEFAULT.withBodyLimits(4 << 20, 16 << 20)));
        byte[] emptyMember = compress(new byte[0]);
        var body = new ByteArrayOutputStream();
        for (String text : List.of("a", "b")) {
            body.write(compress(text.getBytes(UTF_8)));
            for (int index = 0; index < 50_000; index++) {
                body.write(emptyMember);
            }
        }
        assertThat(sendPost(body.toByteArray(), "Content-Encoding", "gzip").body())
                .isEqualTo("ab");
        body.write('x');
        assertThat(sendPost(body.toByteArray(), "Content-Encoding", "gzip").body())
                .contains("invalid_gzip");
    }

    @Test
    void releasesTheBodyWhenAHandlerThrowsAnError() throws Exception {
        router.addRoute("POST", "/error", AccessScope.INGEST, request -> {
            throw new StackOverflowError();
        });
        startServer(PLAIN);
        assertThat(exchangeRaw("POST /error HTTP/1.0\r\nContent-Length: 2\r\n\r\nhi"))
                .contains(" 500 ");
        assertThat(sendGet("/metrics").body()).contains("edgetopk_http_buffered_bytes 0.0");
    }

    @Test
    void neitherStoresNorDecodesABodyThatNoHandlerReads() throws Exception {
        router.addRoute("POST", "/command", AccessScope.ADMIN, request -> Response.ofText(200, "done"))
                .discardBody();
        startServer(PLAIN);
        String rest = " HTTP/1.1\r\nContent-Encoding: gzip\r\nContent-Length: 7\r\n\r\nno gzip";
        assertThat(exchangeRaw("GET /metrics" + rest + "POST /missing" + rest + "POST /healthz" + rest
                        + "POST /echo?unknown=1" + rest + "POST /command" + rest + CLOSING_GET))
                .containsSubsequence(
                        "edgetopk_http_buffered_bytes 0.0",
                        " 404 ",
                        " 405 ",
                        "unknown query parameter",
                        "done",
                        " 200 ");
    }

    @Test
    void limitsTheNumberOfHeaderAndTrailerFields() throws Exception {
        startServer(PLAIN);
        String get = "GET /healthz HTTP/1.0\r\n";
        assertThat(exchangeRaw(get + "a:b\r\n".repeat(128) + "\r\n")).contains(" 200 ");
        assertThat(exchangeRaw(get + "a:b\r\n".repeat(129) + "\r\n")).contains(" 400 ", "more than 128");
        String chunked = "POST /echo HTTP/1.1\r\nConnection: close\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n";
        assertThat(exchangeRaw(chunked + "a:b\r\n".repeat(129) + "\r\n")).contains(" 400 ", "more than 128");
    }

    @Test
    void closesConnectionsWhosePipelinedRequestsExceedTheSharedLimit() throws Exception {
        startServer(PLAIN);
        String request = "GET /healthz HTTP/1.1\r\n" + "a:b\r\n".repeat(120) + "\r\n";
        String requests = "POST /pending HTTP/1.1\r\n\r\n" + request.repeat(3);
        for (int index = 0; index < 250; index++) {
            sockets.add(openSocket(requests));
            pendingResponses.take();
        }
        assertThat(sockets.get(sockets.size() - 1).getInputStream().read()).isEqualTo(-1);
    }

    @Test
    void explainsWhyItCannotListen() throws Exception {
        startServer(PLAIN);
        assertThatThrownBy(() -> startServer(HttpSettings.createPlain(address)))
                .hasMessageContainingAll("cannot listen on 127.0.0.1:" + address.getPort(), "already in use");
        assertThatThrownBy(() -> startServer(HttpSettings.createPlain(Addresses.parse("0.0.0.0:0"))))
                .hasMessageContaining("non-loopback");
    }

    private void startHttpsServer(Path certificateFile, Path keyFile) throws IOException {
        var files = new HttpSettings.HttpsFiles(certificateFile, keyFile);
        startServer(new HttpSettings(PLAIN.address(), Optional.of(files), AccessTokens.NONE, false, PLAIN.limits()));
    }

    private Certificate fetchServerCertificate(NodeCredentials trusting) throws Exception {
        SSLContext tls = SSLContext.getInstance("TLS");
        tls.init(null, new TrustManager[] {trusting.createTrustManager(NodeRole.SITE)}, null);
        try (var socket = (SSLSocket) tls.getSocketFactory().createSocket(address.getAddress(), address.getPort())) {
            return socket.getSession().getPeerCertificates()[0];
        }
    }

    private int getStatusCode(String token) {
        return sendRequest(createRequest("/items/a").header("Authorization", "Bearer " + token))
                .statusCode();
    }

    private static final class LaggingStore implements TokenStore {
        volatile Map<String, Grant> committed = Map.of();
        volatile Map<String, Grant> applied = Map.of();

        @Override
        public Optional<Grant> findGrant(String hash) {
            return Optional.ofNullable(applied.get(hash));
        }

        @Override
        public CompletableFuture<?> awaitCurrent() {
            return CompletableFuture.runAsync(() -> applied = committed);
        }
    }

    private void waitUntilBuffered(double byteCount) {
        await().until(() -> new String(metrics.scrape(), UTF_8).contains("edgetopk_http_buffered_bytes " + byteCount));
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
