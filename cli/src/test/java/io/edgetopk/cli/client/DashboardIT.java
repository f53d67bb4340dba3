package io.edgetopk.cli.client;

import static io.edgetopk.cli.client.BrowserTab.ENTER;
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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The dashboard in a browser, on a real cluster. */
class DashboardIT extends BrowserTestBase {
    private static final String TOKEN = "read-token-of-the-test";

    @TempDir
    private Path directory;

    @Test
    void followsARealClusterThroughTheLossOfASiteAndOfItsOwnReplica() throws Exception {
        try (var cluster = new TestCluster(directory, 2, 3, 0)) {
            requireToken(cluster);
            tab.openPage(URI.create(cluster.getUrl("c1").toString().replace("127.0.0.1", "localhost")));
            tab.waitForSubstrings("#token-message", "needs a token");
            tab.pressKeys("#token", "wrong" + ENTER);
            tab.waitForSubstrings("#token-message", "refused");
            tab.pressKeys("#token", TOKEN + ENTER);
            tab.waitForSubstrings("#ranking .empty", "No events");

            cluster.addEvents("s1", Map.of("/a", 2000, "/b", 5));
            cluster.addEvents("s2", Map.of("/b", 3000));
            tab.waitForTexts("#ranking td.count", "3,005", "2,000");
            tab.waitForTexts("#change-rows .key", texts -> texts.containsExactlyInAnyOrder("/a", "/b"));
            tab.waitForTexts(
                    "#wan-actual", texts -> texts.singleElement().asString().matches("[1-9].*B/s"));

            cluster.killNode("s2");
            tab.waitForTexts("#banner-title", "Degraded: 1 site is stale");
            tab.waitForTexts("#reachable td.key", "/a", "/b");
            assertThat(tab.getTexts(KEYS)).containsExactly("/b", "/a");
            assertThat(tab.getTexts("#replicas a")).hasSize(3);
            cluster.restartNode("s2");
            tab.waitForTexts("#status", "live");

            cluster.killNode("c1");
            cluster.addEvents("s1", Map.of("/c", 4000));
            tab.waitForTexts(KEYS, "/c", "/b", "/a");
            assertThat(readAllowedOrigin(cluster.getUrl("c2"), "http://other.example"))
                    .isEmpty();
            cluster.killNode("c2");
            tab.waitForTexts("#status", "disconnected");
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
