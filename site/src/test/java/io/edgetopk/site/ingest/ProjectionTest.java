package io.edgetopk.site.ingest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.edgetopk.client.api.Json;
import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.ranking.EventCounts;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.site.Cut;
import io.edgetopk.protocol.site.Registration;
import io.edgetopk.simulator.disk.MemoryDisk;
import io.edgetopk.site.storage.ActiveProjections;
import io.edgetopk.site.storage.AppendResult;
import io.edgetopk.site.storage.EventBatch;
import io.edgetopk.site.storage.SiteStore;
import io.edgetopk.site.storage.StoreSettings;
import io.edgetopk.transport.Addresses;
import io.edgetopk.transport.EventLoops;
import io.edgetopk.transport.Metrics;
import io.edgetopk.transport.http.HttpException;
import io.edgetopk.transport.http.HttpLimits;
import io.edgetopk.transport.http.HttpServer;
import io.edgetopk.transport.http.HttpSettings;
import io.edgetopk.transport.http.Router;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Posts records to the ingest resources, and reads each ranking's counts from a real store. */
@Timeout(60)
class ProjectionTest implements BatchSink {
    private static final long NOW_MS = Instant.parse("2027-01-08T10:10:00Z").toEpochMilli();
    private static final long WINDOW_START_MS = NOW_MS - 300_000;

    private final EventLoops loops = new EventLoops("test", 1);
    private final HttpClient client = HttpClient.newHttpClient();
    private final List<RankingCatalog.Entry> rankings = new ArrayList<>();
    private SiteStore store;
    private String url;
    private HttpException failure;
    private Runnable beforeNextAppend = () -> {};

    @BeforeEach
    void startServer() throws IOException {
        store = SiteStore.open(
                new MemoryDisk(), StoreSettings.forMemoryLimit(64 << 20), Runnable::run, new SplittableRandom(1));
        var router = new Router();
        var metrics = new Metrics();
        new IngestApi("s1", () -> "log", () -> 0, this, () -> 0, metrics).register(router);
        var listener = HttpServer.start(
                loops,
                HttpSettings.createPlain(Addresses.parse("127.0.0.1:0"))
                        .withLimits(HttpLimits.DEFAULT.withBodyLimits(IngestApi.MAX_BODY_BYTES, 64 << 20)),
                router,
                metrics);
        url = "http://" + Addresses.format(listener.getAddress()) + "/v1/events?";
    }

    @AfterEach
    void stopServer() throws IOException {
        loops.close();
        store.close();
    }

    @Test
    void oneAccessLogFeedsEveryRanking() throws Exception {
        int objects = addRanking("{}");
        int recent = addRanking("{'window': '5m'}");
        int bytes = addRanking("{'key': ['host', 'path'], 'separator': ' ', 'weight': 'bytes'}");
        int errors = addRanking("{'key': ['path'], 'where': ['status>=500', 'method!=HEAD', 'path^=/a']}");
        int clients = addRanking("{'key': ['client'], 'window': '5m'}");
        JsonNode ack = post("format=combined", """
                h ::1 - - [08/Jan/2027:10:04:59 +0000] "GET /a?1 HTTP/1.1" 500 1099511627776
                h ::1 - - [08/Jan/2027:11:05:00 +0100] "HEAD /a HTTP/1.1" 503 -
                ::2 - - [08/Jan/2099:10:00:00 +0000] "GET /a HTTP/1.1" 200 5
                h ::2 - - [yesterday] "GET /b HTTP/1.1" 500 1099511627777
                h ::3 - - [08/Jan/2027:10:09:00 +0000] "-" 400 0
                """);
        assertThat(ack.toString()).contains("\"watermark\":4", "\"time_ms\":" + NOW_MS, "\"rejected\":1");
        assertThat(getCounts(objects)).isEqualTo(Map.of("/a?1", 1L, "/a", 2L, "/b", 1L));
        assertThat(getCounts(recent)).isEqualTo(Map.of("/a", 2L));
        assertThat(getCounts(bytes)).isEqualTo(Map.of("h /a", 1099511627776L));
        assertThat(getCounts(errors)).isEqualTo(Map.of("/a", 1L));
        assertThat(getCounts(clients)).isEqualTo(Map.of("::1", 1L, "::2", 1L));
        assertThat(sealCut(recent).getEventCounts()).isEqualTo(new EventCounts(2, 1, 1));
        assertThat(ack.path("rankings").toString().replace('"', '\''))
                .isEqualTo("{'r0':{'counted':4},'r1':{'counted':2,'invalid':1,'too_old':1,'future':1},"
                        + "'r2':{'counted':2,'skipped':1,'invalid':1},'r3':{'counted':1,'filtered':3},"
                        + "'r4':{'counted':2,'invalid':1,'too_old':1,'future':1}}");
        assertThat(sealCut(bytes).getEventCounts().skipped()).isEqualTo(2);
        assertThat(sealCut(errors).getEventCounts().skipped()).isZero();
    }

    @Test
    void destinationTestOfACdnIsAcceptedAndCountsNothing() throws Exception {
        int objects = addRanking("{}");
        for (String body : List.of("{\"content\":\"tests\"}", "{\"access_validation\": true}\n")) {
            assertThat(post("format=json&key_field=uri", body).toString()).contains("\"watermark\":0");
        }
        assertThat(post("format=json&key_field=uri", "{\"content\":\"other\"}").toString())
                .contains("invalid_records");
        post("format=json&key_field=content", "{\"content\":\"tests\"}");
        assertThat(getCounts(objects)).isEqualTo(Map.of("tests", 1L));
    }

    @Test
    void recordWithoutKeyIsRejectedOnlyIfNoRankingCanUseIt() throws Exception {
        int objects = addRanking("{}");
        int slow = addRanking("{'key': 'url.path', 'where': ['seconds>0.5', 'cached=false']}");
        JsonNode ack = post("format=json", """
                {"url": {"path": "/slow"}, "seconds": 7.5e-1, "cached": false}
                {"url": {"path": "/fast"}, "seconds": "0.5"}
                {"url": {"path": "/unknown"}, "seconds": "-", "cached": false}
                {"url": {"path": "/\377"}, "seconds": 1, "cached": false, "key": "k"}
                """);
        assertThat(ack.get("errors").findValuesAsText("line")).containsExactly("3");
        assertThat(getCounts(objects)).isEqualTo(Map.of("k", 1L));
        assertThat(getCounts(slow)).isEqualTo(Map.of("/slow", 1L));
        assertThat(sealCut(objects).getEventCounts().skipped()).isEqualTo(2);
        assertThat(post("format=json&key_field=uri", "{\"seconds\": 0}")
                        .get("code")
                        .asText())
                .isEqualTo("invalid_records");
    }

    @Test
    void weightIsAnyWholeNumberUpToTheLimit() throws Exception {
        int bytes = addRanking("{'weight': 'n'}");
        String body = "key\tn\n"
                + Stream.of(
                                "512.0",
                                "+243",
                                "1.048576e+06",
                                "0, 7",
                                "1 : 9",
                                "0.5",
                                "-1",
                                "1e13",
                                "9999999999999999",
                                "1,024",
                                "-",
                                "")
                        .map(value -> value + "k\t" + value + "\n")
                        .collect(Collectors.joining());
        assertThat(post("format=tsv", body).path("rankings").toString())
                .isEqualTo("{\"r0\":{\"counted\":5,\"skipped\":2,\"invalid\":5}}");
        assertThat(getCounts(bytes))
                .isEqualTo(Map.of("512.0k", 512L, "+243k", 243L, "1.048576e+06k", 1048576L, "0, 7k", 7L, "1 : 9k", 9L));
    }

    @Test
    void dryRunReportsEachRankingAndSavesNothing() throws Exception {
        int objects = addRanking("{}");
        addRanking("{'window': '5m'}");
        JsonNode ack = post("format=json&time_field=t&dry_run=true", "{\"key\": \"/a\"}");
        assertThat(ack.path("rankings").path("r1").toString()).isEqualTo("{\"counted\":1,\"untimed\":1}");
        assertThat(ack.get("watermark").asLong()).isZero();
        assertThat(getCounts(objects)).isEmpty();
        assertThat(post("dry_run=yes", "/a").get("code").asText()).isEqualTo("invalid_parameter");
        assertThat(post("dry_run=false", "/a").has("rankings")).isFalse();
    }

    /** OTLP exporters and Vector repeat a request after 503, but not after 500. */
    @Test
    void unknownOutcomeAsksForARetryOnlyIfThatCountsOnce() throws Exception {
        failure = new HttpException(503, "outcome_unknown", "no mirror confirms");
        assertThat(send("", "/a").statusCode()).isEqualTo(500);
        assertThat(send("retry=always", "/a").statusCode()).isEqualTo(500);
        assertThat(send("dedup=body", "/a").statusCode()).isEqualTo(503);
        assertThat(send("", "/a", "Producer-Id", "p", "Producer-Sequence", "1").statusCode())
                .isEqualTo(503);
        assertThat(send("format=json&source_field=s&offset_field=o", "{\"key\":1,\"s\":1,\"o\":1}")
                        .statusCode())
                .isEqualTo(503);
    }

    @Test
    void listHoldsTextsNumbersAndNetworks() throws Exception {
        int texts = addRanking("{'where': 'n in a.example, 404,x\\\\,y'}");
        int networks = addRanking("{'where': 'n in 203.0.113.128/25,2001:db8::/33'}");
        int others = addRanking("{'where': ['n not in 0.0.0.0/0,::/0', 'n NOT IN 404,a.example']}");
        post("format=tsv&key_field=n", """
                n
                a.example
                a
                404.0
                x,y
                203.0.113.127
                203.0.113.128
                ::ffff:203.0.113.255
                2001:DB8:7fff::1
                2001:db8:8000::1
                """);
        assertThat(getCounts(texts)).containsOnlyKeys("a.example", "404.0", "x,y");
        assertThat(getCounts(networks)).containsOnlyKeys("203.0.113.128", "::ffff:203.0.113.255", "2001:DB8:7fff::1");
        assertThat(getCounts(others)).containsOnlyKeys("a", "x,y");
    }

    @Test
    void equalityComparesWholeNumbersByValueAndOtherTextExactly() throws Exception {
        int equal = addRanking("{'where': 'n=404'}");
        int unequal = addRanking("{'where': 'n!=404.0'}");
        int large = addRanking("{'where': 'n=9007199254740993'}");
        int version = addRanking("{'where': 'n=1.1'}");
        post("format=csv&key_field=n", "n\n404\n404.0\n+404\n4.04e2\n0404\n9007199254740992\n1.1\n1.10\n");
        assertThat(getCounts(equal)).containsOnlyKeys("404", "404.0", "+404", "4.04e2");
        assertThat(getCounts(unequal)).containsOnlyKeys("0404", "9007199254740992", "1.1", "1.10");
        assertThat(getCounts(large)).isEmpty();
        assertThat(getCounts(version)).containsOnlyKeys("1.1");
    }

    @Test
    void plainKeysHaveOneField() throws Exception {
        addRanking("{}");
        int videos = addRanking("{'where': 'key^=/v', 'window': '5m'}");
        int pairs = addRanking("{'key': ['key', 'key']}");
        int hosts = addRanking("{'key': 'host'}");
        post("", "/v1\n/a\n" + "v".repeat(4097));
        assertThat(getCounts(videos)).isEqualTo(Map.of("/v1", 1L));
        assertThat(getCounts(pairs)).isEqualTo(Map.of("/v1/v1", 1L, "/a/a", 1L));
        assertThat(sealCut(hosts).getEventCounts().skipped()).isEqualTo(3);
    }

    @Test
    void batchIsProjectedAgainForARankingThatIsCreatedWhileItWaits() throws Exception {
        addRanking("{}");
        beforeNextAppend = () -> addRanking("{'key': 'user', 'window': '5m'}");
        JsonNode ack = post("format=csv&time_field=t", "key,user,t\n/a,old,1\n/a,new," + NOW_MS);
        assertThat(ack.get("watermark").asLong()).isEqualTo(2);
        assertThat(getCounts(0)).isEqualTo(Map.of("/a", 2L));
        assertThat(getCounts(1)).isEqualTo(Map.of("new", 1L));
    }

    /** The batches grow and reuse the key buffer, and a filtered column gets its last key before the buffer grows. */
    @Test
    void randomRecordsMatchARecount() throws Exception {
        List<Map<String, Long>> expected = List.of(new HashMap<>(), new HashMap<>(), new HashMap<>());
        addRanking("{}");
        addRanking("{'key': ['a', 'key'], 'separator': '|', 'weight': 'n'}");
        addRanking("{'key': 'a', 'where': 'index<3'}");
        var random = new SplittableRandom(2);
        for (int recordCount : new int[] {1, 3000, 10, 20_000, 500}) {
            var body = new StringBuilder();
            for (int index = 0; index < recordCount; index++) {
                String key = "/".repeat(1 + random.nextInt(60));
                String field = "a\"" + random.nextInt(5);
                long weight = 1L + random.nextInt(1000);
                body.append(
                        Json.MAPPER.writeValueAsString(Map.of("key", key, "a", field, "n", weight, "index", index)));
                body.append('\n');
                expected.get(0).merge(key, 1L, Long::sum);
                expected.get(1).merge(field + "|" + key, weight, Long::sum);
                if (index < 3) {
                    expected.get(2).merge(field, 1L, Long::sum);
                }
            }
            assertThat(post("format=json", body.toString()).toString()).contains("\"rejected\":0");
        }
        assertThat(List.of(getCounts(0), getCounts(1), getCounts(2))).isEqualTo(expected);
    }

    @Override
    public synchronized CompletableFuture<AppendResult> submitBatch(EventBatch batch) {
        if (failure != null) {
            return CompletableFuture.failedFuture(failure);
        }
        beforeNextAppend.run();
        beforeNextAppend = () -> {};
        var result = new CompletableFuture<AppendResult>();
        batch.setTimeMs(NOW_MS);
        store.append(batch, result::complete);
        store.commit();
        return result;
    }

    @Override
    public boolean isAccepting() {
        return failure == null;
    }

    @Override
    public synchronized ActiveProjections getProjections() {
        return store.getProjections();
    }

    /** Returns the ranking's id. The definition is JSON with single quotes. */
    private synchronized int addRanking(String definition) {
        int id = rankings.size();
        Map<String, ?> fields = parseObject(definition.replace('\'', '"'));
        rankings.add(new RankingCatalog.Entry(id, "r" + id, RankingDefinition.fromFields(fields)));
        store.saveRegistrationAndSync(new Registration(1, 1, false, 1, new RankingCatalog(id + 1, rankings, false)));
        sealCut(id);
        return id;
    }

    private static Map<String, ?> parseObject(String json) {
        try {
            return Json.MAPPER.readerForMapOf(Object.class).readValue(json);
        } catch (IOException e) {
            throw new IllegalArgumentException(e);
        }
    }

    private synchronized Cut sealCut(int id) {
        return store.sealCut(
                id, rankings.get(id).definition().window().isAllTime() ? Coverage.NO_WINDOW : WINDOW_START_MS);
    }

    private Map<String, Long> getCounts(int id) {
        return sealCut(id).findLargest(0, 1000, Long.MAX_VALUE).keys().stream()
                .collect(Collectors.toMap(entry -> entry.key().toString(), entry -> entry.count()));
    }

    private JsonNode post(String query, String body) throws IOException, InterruptedException {
        return Json.MAPPER.readTree(send(query, body).body());
    }

    private HttpResponse<String> send(String query, String body, String... headers)
            throws IOException, InterruptedException {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url + query))
                .POST(HttpRequest.BodyPublishers.ofString(body, ISO_8859_1));
        return client.send(
                (headers.length == 0 ? request : request.headers(headers)).build(),
                HttpResponse.BodyHandlers.ofString());
    }
}
