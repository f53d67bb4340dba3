package io.edgetopk.cli.client;

import static io.edgetopk.cli.client.BrowserTab.ENTER;
import static io.edgetopk.cli.client.TestCluster.awaitCondition;
import static io.edgetopk.cli.process.ProgramRun.runEdgetopk;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.client.AdminClient;
import io.edgetopk.client.ClientOptions;
import io.edgetopk.client.RecordProducer;
import io.edgetopk.client.api.Admin;
import io.edgetopk.client.api.Tokens;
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

    @Test
    void keyWithTheOnlyBurstHasNoRateOfZeroWhileTheTotalHasOne() throws Exception {
        try (var cluster = new TestCluster(directory, 1, 1, 0)) {
            cluster.addEvents("s1", Map.of("/old", 10));
            tab.openPage(cluster.getUrl("c1"));
            tab.waitForTexts("#ranking td.rate", "0/s");
            cluster.addEvents("s1", Map.of("/burst", 10_000));
            tab.waitForTexts(KEYS, "/burst", "/old");

            // The burst is in the total's interval for up to 30 s, which covers several more versions.
            for (int versionCount = 0; versionCount < 3; versionCount++) {
                List<String> texts = tab.getTexts("#version, #total-rate, #ranking tr:first-child td.rate");
                assertThat(texts.get(1).matches("0|–|<.*") || !texts.get(2).matches("0/s|<.*"))
                        .as("%s", texts)
                        .isTrue();
                tab.waitForTexts("#version", versions -> versions.doesNotContain(texts.get(0)));
            }
        }
    }

    @Test
    void findsANewHotKeyAndItsRegionWhileASiteIsDown() throws Exception {
        try (var cluster = new TestCluster(directory, 3, 1, 0)) {
            for (Map.Entry<String, String> region :
                    Map.of("s1", "asia", "s2", "eu").entrySet()) {
                cluster.killNode(region.getKey());
                cluster.restartNode(region.getKey(), "--label=region=" + region.getValue());
            }
            cluster.addEvents("s3", Map.of("/old", 10));
            tab.openPage(cluster.getUrl("c1"));
            tab.waitForTexts("#status, " + KEYS, "live", "/old");
            cluster.killNode("s3");
            cluster.addEvents("s1", Map.of("/hot", 900, "/other", 100));
            cluster.addEvents("s2", Map.of("/hot", 100));
            tab.waitForSubstrings("#banner-text", "s3");
            tab.waitForTexts("#total-events", "1,110");
            tab.pressKeys("#key-search", "hot" + ENTER);
            tab.waitForTexts(
                    "#key-groups-rows td",
                    "region=asia",
                    "900",
                    "90.00%",
                    "90.00%",
                    "region=eu",
                    "100",
                    "10.00%",
                    "100.00%");
            tab.waitForSubstrings("#key-count-summary", "The count of s3 is not current");
            tab.waitForSubstrings("#key-history-summary", "Entered the ranking");

            String url = "--url=" + cluster.getUrl("c1");
            runEdgetopk(directory, "rankings", "delete", "default", url);
            tab.waitForTexts("#banner-title, #key-text, " + KEYS, "There is no ranking named default");
            runEdgetopk(directory, "rankings", "create", "default", "--sites", "region=asia", url);
            tab.waitForSubstrings("#key-count-summary", "no event of exactly this key");
            cluster.addEvents("s1", Map.of("/shot", 7));
            tab.waitForTexts("#status, #total-count, " + KEYS + ", #site-grid div", "live", "7", "/shot", "s1");
            tab.waitForSubstrings("#definition", "at the sites with region=asia", "Counted since");
        }
    }

    @Test
    void breaksAKeyDownByRetainedFieldsAndSharesTheView() throws Exception {
        try (var cluster = new TestCluster(directory, 2, 1, 0)) {
            runEdgetopk(
                    directory,
                    "records",
                    "retain",
                    "--fields=key,client,status,agent",
                    "--url=" + cluster.getUrl("c1"));
            for (String siteId : List.of("s1", "s2")) {
                try (var producer = new RecordProducer(
                        cluster.getUrl(siteId), ClientOptions.createDefault(), List.of("key"), null)) {
                    for (int index = 0; index < 100; index++) {
                        String client = index < 60 ? "<b>\"bot\"</b>" : "user-" + siteId;
                        producer.add(Map.of(
                                "key",
                                index < 80 ? "/login" : "/other",
                                "client",
                                client,
                                "status",
                                index < 45 ? 401 : 200,
                                "agent",
                                "curl"));
                    }
                }
            }
            cluster.killNode("c1");
            cluster.restartNode(
                    "c1",
                    "--read-token-file=" + Files.writeString(directory.resolve("read.token"), TOKEN),
                    "--query-token-file=" + Files.writeString(directory.resolve("query.token"), "query-" + TOKEN));
            URI url = cluster.getUrl("c1");
            awaitCondition()
                    .ignoreExceptions()
                    .until(() -> !readAllowedOrigin(url, url.toString()).isEmpty());
            tab.openPage(url);
            tab.waitForSubstrings("#token-message", "needs a token");
            tab.pressKeys("#token", TOKEN + ENTER);
            tab.waitForTexts("#status, #ranking td.count", "live", "160", "40");
            tab.clickElement(KEYS + " a");
            tab.waitForSubstrings("#breakdown-summary", "does not have scope=query");
            tab.pressKeys("#breakdown-token", ENTER); // The panel is still loading, and can move under a pointer.
            tab.waitForSubstrings("#token-message", "query token");
            tab.pressKeys("#token", "query-" + TOKEN + ENTER);
            tab.waitForSubstrings("#breakdown-summary", "Choose a field");

            tab.pressKeys("#breakdown-field", "c");
            tab.waitForTexts(
                    "#breakdown-rows td",
                    "<b>\"bot\"</b>",
                    "120",
                    "75.00%",
                    "user-s1",
                    "20",
                    "12.50%",
                    "user-s2",
                    "20",
                    "12.50%");
            tab.clickElement("#breakdown-rows a");
            tab.waitForTexts(
                    "#breakdown-heading, #breakdown-rows td", "status", "401", "90", "75.00%", "200", "30", "25.00%");

            cluster.killNode("s2");
            tab.reloadPage();
            tab.waitForTexts(
                    "#breakdown-filters li, #breakdown-rows td",
                    "client = <b>\"bot\"</b> ×",
                    "401",
                    "45",
                    "75.00%",
                    "200",
                    "15",
                    "25.00%");
            tab.waitForSubstrings("#breakdown-warning", "s2");
            tab.clickElement("#breakdown-filters a");
            tab.waitForTexts("#breakdown-rows td", "401", "45", "56.25%", "200", "35", "43.75%");
            tab.pressKeys("#breakdown-condition", "status!$=00" + ENTER);
            tab.waitForTexts("#breakdown-filters li, #breakdown-rows td", "status!$=00 ×", "401", "45", "100.00%");
            tab.pressKeys("#breakdown-condition", "status~=4" + ENTER);
            tab.waitForSubstrings("#breakdown-summary", "write the bare name");
        }
    }

    /** Restarts the replicas with a read token, which the cluster's launcher does not have. */
    @Test
    void showsTheRankingOfALimitedToken() throws Exception {
        try (var cluster = new TestCluster(directory, 1, 1, 0)) {
            cluster.killNode("c1");
            cluster.restartNode(
                    "c1", "--admin-token-file=" + Files.writeString(directory.resolve("admin.token"), TOKEN));
            var admin = new AdminClient(
                    List.of(cluster.getUrl("c1")),
                    ClientOptions.builder().token(TOKEN).build());
            admin.put("/v1/admin/rankings/acme", Map.of(), Admin.Result.class);
            cluster.addEvents("s1", Map.of("/a", 7));

            tab.openPage(cluster.getUrl("c1"));
            tab.waitForSubstrings("#token-message", "needs a token");
            tab.pressKeys("#token", admin.createToken(new Tokens.Spec("acme", null, List.of("acme"))) + ENTER);

            tab.waitForTexts("#ranking td.count", "7");
            tab.waitForTexts("#status", "live");
        }
    }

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
