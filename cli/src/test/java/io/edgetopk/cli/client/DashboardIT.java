package io.edgetopk.cli.client;

import static io.edgetopk.cli.client.TestCluster.awaitCondition;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.edgetopk.cli.terminal.RankingText;
import io.edgetopk.client.api.Json;
import io.edgetopk.client.api.TopK;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("system")
class DashboardIT {
    private static final String KEYS = "#ranking td.key";
    private static final String TOKEN = "read-token-of-the-test";
    private static final String HOSTILE_KEY = "=<img src=x onerror=alert(1)>,\"\033\u200b";

    @TempDir
    private Path directory;

    private Browser browser;
    private HttpServer scriptedServer;
    private final AtomicReference<TopK> scriptedAnswer = new AtomicReference<>();
    private final AtomicInteger streamCount = new AtomicInteger();

    @BeforeEach
    void startBrowser() {
        browser = new Browser(directory);
    }

    @AfterEach
    void stopBrowser() {
        try (Browser closing = browser) {
            assertThat(closing.getScriptErrors()).isEmpty();
        } finally {
            if (scriptedServer != null) {
                scriptedServer.stop(0);
            }
        }
    }

    @Test
    void followsARealClusterThroughTheLossOfASiteAndOfItsOwnReplica() throws Exception {
        try (var cluster = new TestCluster(directory, 2, 3, 0)) {
            requireToken(cluster);
            browser.openPage(URI.create(cluster.getUrl("c1").toString().replace("127.0.0.1", "localhost")));
            browser.waitForTexts(
                    "#token-message", texts -> texts.singleElement().asString().contains("needs a token"));
            browser.findElement("#token").sendKeys("wrong\n");
            browser.waitForTexts(
                    "#token-message", texts -> texts.singleElement().asString().contains("refused"));
            browser.findElement("#token").sendKeys(TOKEN + "\n");
            browser.waitForTexts(
                    "#ranking-empty", texts -> texts.singleElement().asString().contains("No events"));

            cluster.addEvents("s1", Map.of("/a", 2000, "/b", 5));
            cluster.addEvents("s2", Map.of("/b", 3000));
            browser.waitForTexts("#ranking td.count", texts -> texts.containsExactly("3,005", "2,000"));
            browser.waitForTexts("#change-rows .key", texts -> texts.containsExactlyInAnyOrder("/a", "/b"));
            browser.waitForTexts(
                    "#wan-actual", texts -> texts.singleElement().asString().matches("[1-9].*B/s"));

            cluster.killNode("s2");
            browser.waitForTexts("#banner-title", texts -> texts.containsExactly("Degraded: 1 site is stale"));
            browser.waitForTexts("#banner-ranking li", texts -> texts.containsExactly("/a", "/b"));
            assertThat(browser.getTexts(KEYS)).containsExactly("/b", "/a");
            browser.findElement("#show-reachable").click();
            browser.waitForTexts(KEYS, texts -> texts.containsExactly("/a", "/b"));
            cluster.restartNode("s2");
            browser.waitForTexts("#status", texts -> texts.containsExactly("live"));

            cluster.killNode("c1");
            cluster.addEvents("s1", Map.of("/c", 4000));
            browser.waitForTexts(KEYS, texts -> texts.containsExactly("/c", "/b", "/a"));
            assertThat(readAllowedOrigin(cluster.getUrl("c2"), "http://other.example"))
                    .isEmpty();
            cluster.killNode("c2");
            browser.waitForTexts("#status", texts -> texts.containsExactly("disconnected"));
        }
    }

    @Test
    void showsHostileKeysAsTextAndExportsTheSameCsvAsTop() throws IOException {
        TopK answer = createAnswer(7, 1, HOSTILE_KEY, "/plain");
        openScriptedPage(answer);
        browser.waitForTexts(
                KEYS, texts -> texts.containsExactly("=<img src=x onerror=alert(1)>,\"\\x1B\\u{200B}", "/plain"));
        browser.findElement("#export").click();
        Path csv = directory.resolve("topk-7.csv");
        awaitCondition().until(() -> Files.exists(csv) && Files.size(csv) > 0);
        assertThat(Files.readString(csv))
                .isEqualTo(RankingText.CSV_HEADER + "\n" + String.join("\n", RankingText.formatCsvRows(answer)) + "\n");
        browser.findElement("#key-search").sendKeys("PLAIN");
        browser.waitForTexts("#ranking td.rank", texts -> texts.containsExactly("2"));
    }

    @Test
    void neverShowsAnOlderVersion() throws IOException {
        openScriptedPage(createAnswer(7, 1, "/a", "/b"));
        browser.waitForTexts(KEYS, texts -> texts.containsExactly("/a", "/b"));
        scriptedAnswer.set(createAnswer(6, 1, "/older"));
        int streamCountBefore = streamCount.get();
        awaitCondition().until(() -> streamCount.get() > streamCountBefore + 2);
        assertThat(browser.getTexts(KEYS)).containsExactly("/a", "/b");

        scriptedAnswer.set(createAnswer(8, 1, "/b", "/c"));
        browser.waitForTexts("#ranking td.move", texts -> texts.containsExactly("▲ 1", "new"));
        assertThat(browser.getTexts("#ranking td.rate")).containsExactly("81.2 ±4.06", "–");
        assertThat(browser.getTexts("#change-rows td:nth-child(2)")).containsExactly("in at 2", "out from 1");
    }

    @Test
    void showsNoRateOrSavingWhileBlocked() throws IOException {
        openScriptedPage(createAnswer(7, 1, "/a"));
        browser.waitForTexts(KEYS, texts -> texts.containsExactly("/a"));
        TopK live = createAnswer(8, 1, "/a");
        scriptedAnswer.set(live);
        browser.waitForTexts("#ranking td.rate", texts -> texts.containsExactly("80.2 ±4.01"));
        var staleSite = new TopK.Site("s0", 1, 10, true, false, TopK.SiteState.ACTIVE, 2001);
        scriptedAnswer.set(new TopK(
                9,
                2,
                TopK.Status.BLOCKED,
                live.asOf(),
                List.of("s0"),
                TopK.BlockedReason.UNREACHABLE_SITES,
                live.ranking(),
                List.of(staleSite),
                List.of()));
        browser.waitForTexts(
                "#total-rate, #total-saving, #ranking td.rate", texts -> texts.containsExactly("–", "–", "–"));
    }

    @Test
    void pointsAtTheOneOf4000SitesThatBlocksTheRanking() throws IOException {
        long futureVersion = Instant.now().plus(Duration.ofHours(1)).toEpochMilli(); // Adds no age to the lag.
        openScriptedPage(createAnswer(futureVersion, 4000, "/a"));
        browser.waitForTexts("#site-legend li", texts -> texts.containsExactly("1 unreachable", "3,999 current"));
        assertThat(browser.getTexts("#site-grid div")).hasSize(4000);
        assertThat(browser.getTexts("#site-rows tr:first-child td")).containsExactly("s1", "unreachable", "90 s", "10");
        assertThat(browser.getTexts("#banner-text")).singleElement().asString().contains("do not report: s1.");
    }

    @Test
    void raisesTheLagOfAStaleSiteToTheAgeOfTheProof() throws IOException {
        openScriptedPage(createAnswer(Instant.now().minus(Duration.ofHours(5)).toEpochMilli(), 2, "/a"));
        browser.waitForTexts("#site-rows td:nth-child(3)", texts -> texts.containsExactly("5 h", "50 ms"));
    }

    @Test
    void showsEveryDigitOfALargeCount() throws IOException {
        openScriptedPage(createAnswer(200_000_000_000L, 1, "/a"));
        browser.waitForTexts("#ranking td.count", texts -> texts.containsExactly("16,000,000,000,000"));
        var cell = browser.findElement("#ranking td.count");
        assertThat(cell.getDomProperty("scrollWidth")).isEqualTo(cell.getDomProperty("clientWidth"));
    }

    /** Restarts the replicas with a read token, which the cluster's launcher does not have. */
    private void requireToken(TestCluster cluster) throws IOException {
        Path tokenFile = Files.writeString(directory.resolve("read.token"), TOKEN);
        for (String id : List.of("c1", "c2", "c3")) {
            cluster.killNode(id);
            cluster.restartNode(id, "--read-token-file=" + tokenFile);
        }
        for (String id : List.of("c1", "c2", "c3")) {
            URI url = cluster.getUrl(id);
            awaitCondition()
                    .ignoreExceptions()
                    .until(() -> !readAllowedOrigin(url, url.toString()).isEmpty());
        }
    }

    private static List<String> readAllowedOrigin(URI url, String origin) throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(url.resolve("/v1/topk"))
                .header("Origin", origin)
                .build();
        return HttpClient.newHttpClient()
                .send(request, HttpResponse.BodyHandlers.discarding())
                .headers()
                .allValues("Access-Control-Allow-Origin");
    }

    /** Serves the dashboard's files, and streams that end after one event. */
    private void openScriptedPage(TopK answer) throws IOException {
        scriptedAnswer.set(answer);
        scriptedServer = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        scriptedServer.createContext("/v1/topk/stream", exchange -> {
            streamCount.incrementAndGet();
            String event = "data: " + Json.MAPPER.writeValueAsString(scriptedAnswer.get()) + "\n\n";
            sendResponse(exchange, "text/event-stream", event.getBytes(UTF_8));
        });
        scriptedServer.createContext("/dashboard/", this::sendFile);
        scriptedServer.createContext("/index.html", this::sendFile);
        scriptedServer.start();
        browser.openPage(
                URI.create("http://localhost:" + scriptedServer.getAddress().getPort() + "/index.html"));
    }

    private void sendFile(HttpExchange exchange) throws IOException {
        String name = exchange.getRequestURI().getPath().replaceFirst(".*/", "");
        try (InputStream file = getClass().getResourceAsStream("/dashboard/" + name)) {
            sendResponse(
                    exchange,
                    "text/" + name.replaceFirst(".*\\.", "").replace("js", "javascript"),
                    file.readAllBytes());
        }
    }

    private static void sendResponse(HttpExchange exchange, String contentType, byte[] body) throws IOException {
        exchange.getResponseHeaders().set("Content-Type", contentType);
        exchange.sendResponseHeaders(200, body.length);
        exchange.getResponseBody().write(body);
        exchange.close();
    }

    /** Each version is one second and 80 counts after the previous one. With several sites, s1 blocks the answer. */
    private static TopK createAnswer(long version, int siteCount, String... keys) {
        boolean isBlocked = siteCount > 1;
        return new TopK(
                version,
                2,
                isBlocked ? TopK.Status.BLOCKED : TopK.Status.LIVE,
                version < 1000 ? Instant.ofEpochSecond(version) : Instant.ofEpochMilli(version),
                isBlocked ? List.of("s1") : List.of(),
                isBlocked ? TopK.BlockedReason.UNREACHABLE_SITES : null,
                IntStream.range(0, keys.length)
                        .mapToObj(i -> new TopK.Entry(i + 1, keys[i], 80 * version - i, 80 * version - i))
                        .toList(),
                IntStream.range(0, siteCount)
                        .mapToObj(i -> new TopK.Site(
                                "s" + i, 1, 10, i == 1, i != 1, TopK.SiteState.ACTIVE, i == 1 ? 90_000 : 50))
                        .toList(),
                List.of());
    }
}
