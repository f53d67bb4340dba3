package io.edgetopk.cli.client;

import static io.edgetopk.cli.client.TestCluster.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The dashboard in a browser, on a real cluster. */
@Tag("system")
class DashboardIT {
    private static final String KEYS = "#ranking td.key";
    private static final String TOKEN = "read-token-of-the-test";

    @TempDir
    private Path directory;

    private Browser browser;

    @BeforeEach
    void startBrowser() {
        browser = new Browser(directory);
    }

    @AfterEach
    void stopBrowser() {
        try (Browser closing = browser) {
            assertThat(closing.getScriptErrors()).isEmpty();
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
                    "#ranking .empty", texts -> texts.singleElement().asString().contains("No events"));

            cluster.addEvents("s1", Map.of("/a", 2000, "/b", 5));
            cluster.addEvents("s2", Map.of("/b", 3000));
            browser.waitForTexts("#ranking td.count", texts -> texts.containsExactly("3,005", "2,000"));
            browser.waitForTexts("#change-rows .key", texts -> texts.containsExactlyInAnyOrder("/a", "/b"));
            browser.waitForTexts(
                    "#wan-actual", texts -> texts.singleElement().asString().matches("[1-9].*B/s"));

            cluster.killNode("s2");
            browser.waitForTexts("#banner-title", texts -> texts.containsExactly("Degraded: 1 site is stale"));
            browser.waitForTexts("#reachable td.key", texts -> texts.containsExactly("/a", "/b"));
            assertThat(browser.getTexts(KEYS)).containsExactly("/b", "/a");
            assertThat(browser.getTexts("#replicas a")).hasSize(3);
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
}
