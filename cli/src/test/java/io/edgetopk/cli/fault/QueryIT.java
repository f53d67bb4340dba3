package io.edgetopk.cli.fault;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.edgetopk.cli.cluster.ClusterSettings;
import io.edgetopk.cli.process.ProgramRun;
import io.edgetopk.client.AdminClient;
import io.edgetopk.client.ApiException;
import io.edgetopk.client.ClientOptions;
import io.edgetopk.client.QueryClient;
import io.edgetopk.client.TopKReader;
import io.edgetopk.client.api.Json;
import io.edgetopk.client.api.QueryAnswer;
import io.edgetopk.client.api.QuerySpec;
import io.edgetopk.client.api.RecordRetention;
import io.edgetopk.client.api.TopK;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Queries and backfills on real processes. Every answer is compared with a recount of the acknowledged records at the positions that it states. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class QueryIT {
    private static final ClientOptions OPTIONS =
            ClientOptions.builder().retryTimeout(ProgramRun.TIMEOUT).build();
    private static final int K = 10;
    private static final String ATTACKED_KEY = "/login?next=\"a b\"&" + "x".repeat(300);

    private record Event(
            String siteId, long position, Instant time, String key, String client, int status, long bytes) {}

    private final HttpClient http = HttpClient.newHttpClient();
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Event> events = new ArrayList<>();
    private FaultCluster cluster;
    private QueryClient client;
    private Instant start;

    @BeforeAll
    void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
        var settings = ClusterSettings.builder(directory)
                .siteCount(3)
                .coordinatorCount(3)
                .basePort(0);
        cluster = new FaultCluster(settings.build(), true, spec -> spec);
        client = new QueryClient(cluster.getUrls(cluster.getCoordinatorIds()), OPTIONS);
    }

    @AfterAll
    void stopCluster() throws IOException {
        try (FaultCluster running = cluster) {
            running.checkNoUnexpectedExit();
        }
    }

    @BeforeEach
    void retainRecords() throws Exception {
        waitUntilSitesReport();
        cluster.runAdminCommand("c1", "records", "retain", "--fields", "key,client,status,bytes", "--retention", "10m");
        // A site knows the times of the records that it lacks to within 1 s.
        start = Instant.now().plusSeconds(events.isEmpty() ? 0 : 2);
        await().atMost(ProgramRun.TIMEOUT).until(() -> Instant.now().isAfter(start));
        cluster.getSiteIds().forEach(this::postEvents);
    }

    @Test
    void explainsAKeyRefusesWhatIsNotRetainedAndErasesEverything() throws Exception {
        String json = cluster.runAdminCommand(
                "c2", "explain", ATTACKED_KEY, "--by", "client,status", "--since", start, "--k", K, "--output", "json");
        List<QueryAnswer> answers = Json.MAPPER
                .readerFor(QueryAnswer.class)
                .<QueryAnswer>readValues(json)
                .readAll();
        checkCounts(answers.get(0), event -> event.key().equals(ATTACKED_KEY), Event::client, event -> 1);
        checkCounts(
                answers.get(1), event -> event.key().equals(ATTACKED_KEY), event -> "" + event.status(), event -> 1);
        assertThat(answers)
                .allMatch(answer ->
                        answer.status() == TopK.Status.LIVE && answer.sites().size() == 3);
        assertThat(cluster.runAdminCommand("c3", "query", "--key", "status", "--match", "client=10.0.0.0"))
                .contains("RANK", "500");
        assertThat(cluster.runAdminCommand("c3", "records", "show"))
                .contains("10m", "20GiB", "key,client,status,bytes", "s3");
        await().atMost(ProgramRun.TIMEOUT)
                .until(
                        () -> cluster.fetchResource("c1", "/v1/admin/records", RecordRetention.class)
                                .siteBytes()
                                .values(),
                        sizes -> sizes.size() == 3 && sizes.stream().allMatch(size -> size > 10_000));
        checkRefusal(
                new QuerySpec(List.of("host"), null, null, null, null, null, null, null, null),
                "'host' is not retained");
        checkRefusal(createQuery().withInterval("11m", null), "beyond the retention of 10m");
        checkRefusal(createQuery().withInterval("1m", "2m"), "before to=");
        String cancelledId = client.startQuery(createQuery());
        client.cancelQuery(cancelledId);
        assertThatThrownBy(() -> client.getAnswer(cancelledId)).hasMessageContaining("unknown_query");

        assertThat(cluster.runAdminCommand("c1", "records", "purge")).contains("purged the retained records at");

        await().atMost(ProgramRun.TIMEOUT)
                .until(() -> cluster.getSiteIds().stream().noneMatch(this::hasRetainedRecords));
        assertThatThrownBy(() -> client.getAnswer(answers.get(0).id())).hasMessageContaining("unknown_query");
        checkRefusal(createQuery(), "run 'edgetopk records retain'");
    }

    @Test
    @Tag("system")
    void queryOutlastsAFailoverAndTheCrashOfASite() throws Exception {
        postEvents("s1");
        String leaderId = cluster.waitForLeader();
        String queryId = client.startQuery(createQuery());
        cluster.killNodes(List.of(leaderId, "s1"));
        cluster.restartNodes(List.of("s1"));

        QueryAnswer answer = client.awaitAnswer(queryId, progress -> {});

        checkAnswer(answer);
        cluster.restartNodes(List.of(leaderId));
        assertThat(new QueryClient(cluster.getUrls(List.of(leaderId)), OPTIONS).getAnswer(queryId))
                .isEqualTo(answer);
        waitUntilSitesReport();
        postEvents("s1");
        checkAnswer(runQueryOverAllSites());
    }

    @Test
    @Tag("system")
    void queryNamesASiteThatIsCutOffAndCountsItsRecordsAfterItsReturn() throws Exception {
        cluster.getNetwork().partitionNodes(List.of("s3"), cluster.getCoordinatorIds());
        postEvents("s3");

        QueryAnswer partial = client.runQuery(createQuery());

        cluster.getNetwork().healAll();
        checkAnswer(partial);
        assertThat(partial.excludedSites()).contains("s3");
        assertThat(partial.status()).isEqualTo(TopK.Status.DEGRADED);
        QueryAnswer complete = runQueryOverAllSites();
        checkAnswer(complete);
        assertThat(complete.status()).isEqualTo(TopK.Status.LIVE);
    }

    @Test
    @Tag("system")
    void lostRecordsAreAGapAndAnOrderlyStopLeavesNone() throws Exception {
        cluster.stopNode("s1");
        cluster.killNodes(List.of("s2"));
        for (Path segment : listSegments("s2")) {
            Files.delete(segment);
        }
        long lostWatermark =
                events.stream().filter(event -> event.siteId().equals("s2")).count();
        cluster.restartNodes(List.of("s1", "s2"));
        waitUntilSitesReport();
        postEvents("s2");

        QueryAnswer answer = runQueryOverAllSites();

        checkAnswer(answer);
        assertThat(answer.status()).isEqualTo(TopK.Status.DEGRADED);
        assertThat(answer.sites().get(0).gaps()).isEmpty();
        assertThat(answer.sites().get(1).gaps())
                .singleElement()
                .matches(gap -> gap.first() == 1 && gap.last() == lostWatermark);
    }

    @Test
    void newRankingsStartWithTheRetainedRecords() throws Exception {
        long firstPosition =
                events.stream().filter(event -> event.siteId().equals("s1")).count() - 2999;
        cluster.runAdminCommand(
                "c1", "rankings", "create", "window", "--key", "client", "--window", "10m", "--exact-counts", "--k", K);
        cluster.runAdminCommand(
                "c2", "rankings", "create", "all", "--key", "client", "--backfill", "5m", "--exact-counts", "--k", K);
        cluster.getSiteIds().forEach(this::postEvents);

        for (String name : List.of("window", "all")) {
            checkRanking(awaitRanking(name, site -> site.first() <= firstPosition));
        }
        var admin = new AdminClient(cluster.getUrls(cluster.getCoordinatorIds()), OPTIONS);
        Map.of(
                        Map.of("key", "host", "backfill", "1m"),
                        "retain only key, client",
                        Map.of("backfill", "11m"),
                        "for 10m",
                        Map.of("backfill", "soon"),
                        "must be none, or a duration")
                .forEach((definition, cause) -> assertThatThrownBy(
                                () -> admin.put("/v1/admin/rankings/refused", definition, Object.class))
                        .hasMessageContaining(cause));
        assertThatThrownBy(() ->
                        admin.put("/v1/admin/rankings/all", Map.of("key", "client", "backfill", "6m"), Object.class))
                .hasMessageContaining("another definition");
        cluster.runAdminCommand("c2", "rankings", "create", "all", "--key", "client", "--k", K);
        List.of("window", "all").forEach(this::deleteRanking);
    }

    @Test
    @Tag("system")
    void siteThatIsCutOffFillsItsGapAndLostRecordsStayFlagged() throws Exception {
        // The cluster's time is known 5 s after an election, and a new retention is complete after as long.
        Instant settled = Instant.now().plusSeconds(6);
        await().atMost(ProgramRun.TIMEOUT).until(() -> Instant.now().isAfter(settled));
        postEvents("s2");
        cluster.stopNode("s2");
        for (Path segment : listSegments("s2")) {
            Files.delete(segment);
        }
        cluster.restartNodes(List.of("s2"));
        waitUntilSitesReport();
        cluster.getNetwork().partitionNodes(List.of("s3"), cluster.getCoordinatorIds());
        assertThat(cluster.runAdminCommand(
                        "c1",
                        "rankings",
                        "create",
                        "window",
                        "--key",
                        "client",
                        "--window",
                        "10m",
                        "--exact-counts",
                        "--k",
                        K))
                .contains("counts the retained records from");
        cluster.runAdminCommand("c1", "rankings", "create", "all", "--key", "client", "--exact-counts", "--k", K);
        long firstPosition =
                1 + events.stream().filter(event -> event.siteId().equals("s3")).count();
        cluster.getSiteIds().forEach(this::postEvents);

        cluster.getNetwork().healAll();

        TopK all = awaitRanking("all", site -> site.gapFirst() == null);
        checkRanking(all);
        assertThat(all.sites().get(2).first()).isEqualTo(firstPosition);
        TopK window = awaitRanking("window", site -> !site.id().equals("s3") || site.first() < firstPosition);
        checkRanking(window);
        assertThat(window.countedFrom()).isBefore(window.createdAt());
        assertThat(window.sites().get(1).gapFirst()).isEqualTo(1);
        await().atMost(ProgramRun.TIMEOUT)
                .until(() -> cluster.runAdminCommand("c1", "rankings", "list").contains("incomplete:"));
        List.of("window", "all").forEach(this::deleteRanking);
    }

    @Test
    void networksAndPartsOfTextsMeanTheSameLiveBackfilledAndInAQuery() throws Exception {
        cluster.runAdminCommand(
                "c1",
                "rankings",
                "create",
                "networks",
                "--key",
                "client/28",
                "--backfill",
                "5m",
                "--exact-counts",
                "--k",
                K,
                "--where",
                "key!*=login",
                "--where",
                "key!^=/9",
                "--where",
                "status$=0",
                "--where",
                "client not in 10.0.0.16/29");
        long firstPosition =
                events.stream().filter(event -> event.siteId().equals("s1")).count() - 2999;
        cluster.getSiteIds().forEach(this::postEvents);
        ToIntFunction<Event> lastOctet =
                event -> Integer.parseInt(event.client().substring("10.0.0.".length()));
        Predicate<Event> filter = event -> !event.key().contains("login")
                && !event.key().startsWith("/9")
                && event.status() != 404
                && lastOctet.applyAsInt(event) / 8 != 2;
        Function<Event, String> network = event -> "10.0.0." + lastOctet.applyAsInt(event) / 16 * 16 + "/28";

        checkRanking(awaitRanking("networks", site -> site.first() <= firstPosition), filter, network);
        String json = cluster.runAdminCommand(
                "c2",
                "explain",
                "10.0.0.16/28",
                "--ranking",
                "networks",
                "--by",
                "client/30",
                "--since",
                start,
                "--k",
                K,
                "--output",
                "json");

        checkCounts(
                Json.MAPPER.readValue(json, QueryAnswer.class),
                filter.and(event -> lastOctet.applyAsInt(event) / 16 == 1),
                event -> "10.0.0." + lastOctet.applyAsInt(event) / 4 * 4 + "/30",
                event -> 1);
        deleteRanking("networks");
    }

    private TopK awaitRanking(String name, Predicate<TopK.Site> isFilled) {
        var reader = new TopKReader(cluster.getUrls(cluster.getCoordinatorIds()), OPTIONS, name);
        return await().atMost(ProgramRun.TIMEOUT)
                .until(
                        reader::getTopK,
                        answer -> answer.status() == TopK.Status.LIVE
                                && answer.sumSites().watermarkSum() == events.size()
                                && answer.sites().stream().allMatch(isFilled));
    }

    private void deleteRanking(String name) {
        assertThatCode(() -> cluster.runAdminCommand("c1", "rankings", "delete", name))
                .doesNotThrowAnyException();
    }

    private void checkRanking(TopK answer) {
        checkRanking(answer, event -> true, Event::client);
    }

    private void checkRanking(TopK answer, Predicate<Event> filter, Function<Event, String> key) {
        Map<String, Long> firsts = answer.sites().stream().collect(Collectors.toMap(TopK.Site::id, TopK.Site::first));
        Map<String, Long> counts = events.stream()
                .filter(event -> event.position() >= firsts.get(event.siteId()))
                .filter(filter)
                .collect(Collectors.groupingBy(key, Collectors.counting()));
        assertThat(answer.ranking()).isNotEmpty().isEqualTo(rankCounts(counts));
        assertThat(answer.total())
                .isEqualTo(counts.values().stream().mapToLong(Long::longValue).sum());
    }

    private QuerySpec createQuery() {
        return new QuerySpec(
                List.of("client"), null, List.of("status>=404"), "bytes", null, null, start.toString(), null, K);
    }

    private QueryAnswer runQueryOverAllSites() {
        return await().atMost(ProgramRun.TIMEOUT)
                .until(
                        () -> client.runQuery(createQuery()),
                        answer -> answer.excludedSites().isEmpty());
    }

    private void checkAnswer(QueryAnswer answer) {
        checkCounts(answer, event -> event.status() >= 404, Event::client, Event::bytes);
    }

    private void checkCounts(
            QueryAnswer answer, Predicate<Event> filter, Function<Event, String> key, ToLongFunction<Event> weight) {
        Instant from = Instant.parse(answer.query().from());
        Instant to = Instant.parse(answer.query().to());
        Map<String, QueryAnswer.Site> sites =
                answer.sites().stream().collect(Collectors.toMap(QueryAnswer.Site::id, site -> site));
        Map<String, Long> counts = events.stream()
                .filter(event -> !event.time().isBefore(from) && event.time().isBefore(to))
                .filter(event -> !answer.excludedSites().contains(event.siteId()))
                .filter(event -> sites.get(event.siteId()).gaps().stream()
                        .noneMatch(gap -> gap.first() <= event.position() && event.position() <= gap.last()))
                .filter(filter)
                .collect(Collectors.groupingBy(key, Collectors.summingLong(weight)));
        assertThat(answer.ranking()).isNotEmpty().isEqualTo(rankCounts(counts));
        assertThat(answer.total())
                .isEqualTo(counts.values().stream().mapToLong(Long::longValue).sum());
    }

    private static List<TopK.Entry> rankCounts(Map<String, Long> counts) {
        List<TopK.Entry> expected = new ArrayList<>();
        counts.entrySet().stream()
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed().thenComparing(Map.Entry::getKey))
                .limit(K)
                .forEach(count -> expected.add(
                        new TopK.Entry(expected.size() + 1, count.getKey(), count.getValue(), count.getValue())));
        return expected;
    }

    private void checkRefusal(QuerySpec query, String cause) {
        assertThatThrownBy(() -> client.startQuery(query))
                .isInstanceOf(ApiException.class)
                .hasMessageContaining(cause);
    }

    /** Sends a batch twice, with an invalid record among the others. */
    private void postEvents(String siteId) {
        Instant time = Instant.now().truncatedTo(ChronoUnit.MILLIS);
        long first = 1
                + events.stream().filter(event -> event.siteId().equals(siteId)).count();
        var body = new StringBuilder("{\"bytes\": 7}\n");
        for (int index = 0; index < 3000; index++) {
            String key = random.nextInt(3) == 0 ? ATTACKED_KEY : "/" + random.nextInt(100);
            String address = "10.0.0." + random.nextInt(1 + random.nextInt(200));
            var event = new Event(
                    siteId,
                    first + index,
                    time,
                    key,
                    address,
                    List.of(200, 404, 500).get(random.nextInt(3)),
                    random.nextInt(1, 1 << 30));
            events.add(event);
            body.append(new String(Json.toBytes(event), UTF_8)).append('\n');
        }
        HttpRequest request = HttpRequest.newBuilder(
                        cluster.getSpec(siteId).url().resolve("/v1/events?format=json&time_field=time"))
                .header("Producer-Id", "from-" + first)
                .header("Producer-Sequence", "1")
                .POST(HttpRequest.BodyPublishers.ofString(body.toString()))
                .build();
        for (int attempt = 0; attempt < 2; attempt++) {
            HttpResponse<String> response = await().atMost(ProgramRun.TIMEOUT)
                    .pollDelay(Duration.ZERO)
                    .ignoreExceptionsInstanceOf(IOException.class)
                    .until(
                            () -> http.send(request, HttpResponse.BodyHandlers.ofString()),
                            reply -> reply.statusCode() != 503);
            assertThat(response.body()).contains("\"first\":" + first + ",");
        }
    }

    private void waitUntilSitesReport() {
        var reader = new TopKReader(cluster.getUrls(cluster.getCoordinatorIds()), OPTIONS);
        await().atMost(ProgramRun.TIMEOUT)
                .until(reader::getTopK, answer -> answer.sites().size() == 3 && answer.status() == TopK.Status.LIVE);
        for (String siteId : cluster.getSiteIds()) {
            await().atMost(ProgramRun.TIMEOUT)
                    .pollDelay(Duration.ZERO)
                    .ignoreExceptionsInstanceOf(IOException.class)
                    .until(() -> cluster.fetchResource(siteId, "/v1/status", Map.class)
                            .containsKey("leader"));
        }
    }

    private boolean hasRetainedRecords(String siteId) {
        return !listSegments(siteId).isEmpty();
    }

    private List<Path> listSegments(String siteId) {
        try (Stream<Path> files = Files.list(cluster.getSpec(siteId).dataDirectory())) {
            return files.filter(file -> file.getFileName().toString().startsWith("records-"))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
