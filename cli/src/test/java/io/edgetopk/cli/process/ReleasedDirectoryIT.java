package io.edgetopk.cli.process;

import static io.edgetopk.cli.process.ProgramRun.runEdgetopk;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import io.edgetopk.cli.cluster.ClusterManifest;
import io.edgetopk.cli.cluster.ClusterSettings;
import io.edgetopk.cli.cluster.LocalCluster;
import io.edgetopk.client.ClientOptions;
import io.edgetopk.client.TopKReader;
import io.edgetopk.client.api.Json;
import io.edgetopk.client.api.KeyHistory;
import io.edgetopk.client.api.PeriodAnswer;
import io.edgetopk.client.api.TopK;
import io.edgetopk.protocol.FormatVersion;
import io.edgetopk.protocol.codec.BitReader;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens whole cluster directories that earlier releases wrote. The archives lack {@code tls/}, which expires. */
class ReleasedDirectoryIT {
    @TempDir
    private Path directory;

    /** What a release served at {@code time}, just before it stopped. */
    record Served(
            Instant time,
            Map<String, ServedRanking> rankings,
            @Nullable Map<String, PeriodAnswer> periods) {}

    record ServedRanking(TopK answer, TopK stored, KeyHistory points) {}

    /**
     * The directory is that of {@code cluster --sites 2 --coordinators 1 --mirrors 1}, after {@code load} with the options
     * below. The archive also has that cluster's last answer.
     */
    @Test
    void release01KeepsEveryEventAndVersionAndCountsMore() throws Exception {
        extractArchive("/cluster-0.1.0.zip");
        TopK before = Json.MAPPER.readValue(directory.resolve("answer.json").toFile(), TopK.class);

        try (LocalCluster cluster = LocalCluster.start(
                ClusterSettings.builder(directory.resolve("data")).basePort(0).build())) {
            var urls = List.of(cluster.getManifest().coordinators().get(0).url());
            var reader = new TopKReader(urls, ClientOptions.createDefault());
            checkContinuation(before, reader.getTopK()); // It can be degraded on a busy machine.
            checkContinuation(before, waitForLiveAnswer(reader, answer -> true));

            assertThat(runEdgetopk(
                            directory,
                            "load",
                            "--cluster=data",
                            "--workload=ties",
                            "--rate=500",
                            "--keys=1000",
                            "--duration=2s"))
                    .contains("PASSED");
        }
    }

    /**
     * {@code generate-cluster.py} wrote each archive, with five rankings, dormant keys in a coordinator's snapshot,
     * history, mirrors and a shipper's state. From 0.4.0 on, it is from a crash of three replicas with different snapshots, and
     * has a final answer. The processes run with the clock of that day, so that nothing has expired.
     */
    @ParameterizedTest
    @ValueSource(strings = {"0.2.0", "0.3.0", "0.4.0", "0.5.0"})
    @Tag("system")
    void releaseKeepsRankingsHistoryMirrorsAndShipperPositions(String version) throws Exception {
        extractArchive("/cluster-" + version + ".zip");
        Served served = readServed();
        relocateShipperStates();
        Files.move(directory.resolve("data/s2"), directory.resolve("lost-s2")); // Only its mirror has its events.

        try (ProgramRun cluster = startAt(served.time(), "cluster", "--data-dir=data", "--base-port=0")) {
            cluster.waitForStdout("Cluster ready");
            ClusterManifest manifest = ClusterManifest.read(directory.resolve("data"));
            var urls = List.of(manifest.coordinators().get(0).url());
            for (var entry : served.rankings().entrySet()) {
                var reader = new TopKReader(urls, ClientOptions.createDefault(), entry.getKey());
                ServedRanking before = entry.getValue();
                checkContinuation(
                        before.answer(),
                        waitForLiveAnswer(reader, answer -> answer.asOf().isAfter(served.time())));
                assertThat(reader.getTopKAt(served.time()))
                        .usingRecursiveComparison()
                        .comparingOnlyFields("version", "status", "asOf", "ranking")
                        .isEqualTo(before.stored());
                var history = reader.getKeyHistory("/k290", served.time().minus(Duration.ofDays(1)), served.time());
                for (var point : history.points()) {
                    TopK.Status status = reader.getTopKAt(point.time()).status();
                    assertThat(point.status()).isEqualTo(status == TopK.Status.LIVE ? null : status);
                    assertThat(point.incompleteSites() != null).isEqualTo(status != TopK.Status.LIVE);
                }
                assertThat(history)
                        .usingRecursiveComparison()
                        .ignoringFields("points.status", "points.incompleteSites") // No earlier release served these.
                        .isEqualTo(before.points());
            }
            checkFinalAnswers(served, manifest);
            // Site s1 continues its stream from the imported journal. A mirror has none.
            assertThat(readFirstJournalSequence("s1")).isPositive();
            assertThat(readFirstJournalSequence("s2")).isZero();

            // The first keys are dormant. Only with their offsets at both sites does /k1 pass /k290, and /k2 /k280.
            Files.writeString(
                    directory.resolve("s1.log"),
                    "{\"key\": \"/k1\"}\n".repeat(59) + "{\"key\": \"/k2\"}\n".repeat(57),
                    StandardOpenOption.APPEND);
            URI siteUrl = manifest.sites().get(0).url();
            runEdgetopk(directory, "ship", "--url=" + siteUrl, "--format=json", "--state-dir=ship", "s1.log");
            long lineCount = Files.readAllLines(directory.resolve("s1.log")).size();
            for (String name : List.of("default", "week", "today")) {
                TopK answer = waitForLiveAnswer(
                        new TopKReader(urls, ClientOptions.createDefault(), name),
                        latest -> latest.sites().get(0).watermark() >= lineCount);
                assertThat(answer.sites().get(0).watermark()).isEqualTo(lineCount);
                assertThat(listKeys(answer)).startsWith("/k1", "/k290", "/k2").isEqualTo(rankLoggedKeys(answer.k()));
            }
        }
    }

    /** Site s2 has lost its log and its mirror, so only the imported certificates have its counts. */
    @ParameterizedTest
    @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0"})
    @Tag("system")
    void lostSiteStaysCounted(String version) throws Exception {
        extractArchive("/cluster-" + version + ".zip");
        TopK before = version.equals("0.1.0")
                ? Json.MAPPER.readValue(directory.resolve("answer.json").toFile(), TopK.class)
                : readServed().rankings().get("default").answer();
        Files.move(directory.resolve("data/s2"), directory.resolve("lost-s2"));
        Files.move(directory.resolve("data/s2.m1"), directory.resolve("lost-s2.m1"));

        try (ProgramRun cluster = startAt(before.asOf(), "cluster", "--data-dir=data", "--base-port=0")) {
            // The command would wait 20 s for s2 before it writes the manifest.
            await().atMost(ProgramRun.TIMEOUT).until(() -> Files.exists(directory.resolve("data/logs/s2.log")));
            int port = Json.MAPPER
                    .readTree(directory.resolve("data/layout.json").toFile())
                    .get("base_port")
                    .asInt();
            var reader = new TopKReader(List.of(URI.create("http://127.0.0.1:" + port)), ClientOptions.createDefault());
            // A fresh watermark of s1 shows a new proof, which needs the certificate of s2.
            TopK after = await().atMost(ProgramRun.TIMEOUT)
                    .ignoreExceptionsInstanceOf(IOException.class)
                    .until(
                            reader::getTopK,
                            answer -> !answer.sites().get(0).stale()
                                    && answer.sites().get(1).state() == TopK.SiteState.LOG_LOST);
            checkContinuation(before, after);
            assertThat(after.status()).isEqualTo(TopK.Status.DEGRADED);
        }
    }

    /** The cluster starts on a later day, so the day that was open closes. */
    @ParameterizedTest
    @CsvSource({"0.3.0, DEGRADED", "0.4.0, LIVE", "0.5.0, LIVE"})
    @Tag("system")
    void openPeriodClosesAndIsFlaggedUnlessRelease04CountedIt(String version, TopK.Status expectedStatus)
            throws Exception {
        extractArchive("/cluster-" + version + ".zip");
        Served served = readServed();

        try (ProgramRun cluster =
                startAt(served.time().plus(Duration.ofHours(26)), "cluster", "--data-dir=data", "--base-port=0")) {
            cluster.waitForStdout("Cluster ready");
            URI url = ClusterManifest.read(directory.resolve("data"))
                    .coordinators()
                    .get(0)
                    .url();
            var reader = new TopKReader(List.of(url), ClientOptions.createDefault(), "today");
            TopK answer = await().atMost(ProgramRun.TIMEOUT)
                    .until(() -> reader.getPeriod(served.time()), PeriodAnswer::isFinal)
                    .answer();

            assertThat(answer.ranking())
                    .isEqualTo(served.rankings().get("today").answer().ranking());
            assertThat(answer.status()).isEqualTo(expectedStatus);
            assertThat(answer.sites())
                    .hasSize(2)
                    .allMatch(site -> site.stale() == (expectedStatus != TopK.Status.LIVE));
        }
    }

    /** Returns the number of the certificate that the site's first report of the ranking default has extended. */
    private long readFirstJournalSequence(String siteId) throws IOException {
        byte[] journal = Files.readAllBytes(directory.resolve("data/" + siteId + "/certificates/0"));
        var firstRecord = new BitReader(Arrays.copyOfRange(journal, 2 * Integer.BYTES, journal.length));
        assertThat(firstRecord.readUnsigned()).isEqualTo(FormatVersion.LATEST);
        return firstRecord.readUnsigned();
    }

    private Served readServed() throws IOException {
        return Json.MAPPER.readValue(directory.resolve("expected.json").toFile(), Served.class);
    }

    private static void checkFinalAnswers(Served served, ClusterManifest manifest) throws IOException {
        for (var entry : requireNonNullElse(served.periods(), Map.<String, PeriodAnswer>of())
                .entrySet()) {
            for (ClusterManifest.Node replica : manifest.coordinators()) {
                var reader = new TopKReader(List.of(replica.url()), ClientOptions.createDefault(), entry.getKey());
                assertThat(reader.getPeriod(entry.getValue().periodStart())).isEqualTo(entry.getValue());
            }
        }
    }

    /** A state has its log's absolute path. Each record is the CRC32C of its JSON in eight digits, and that JSON. */
    private void relocateShipperStates() throws IOException {
        String source = Matcher.quoteReplacement("\"source\":\"" + directory.toRealPath() + "/");
        try (Stream<Path> files = Files.walk(directory.resolve("ship"))) {
            for (Path file :
                    files.filter(path -> path.toString().endsWith(".state")).toList()) {
                List<String> lines = Files.readAllLines(file);
                lines.subList(1, lines.size()).replaceAll(line -> {
                    String json = line.substring(8).replaceFirst("\"source\":\"[^\"]*/", source);
                    var checksum = new CRC32C();
                    checksum.update(json.getBytes(StandardCharsets.UTF_8));
                    return "%08x%s".formatted(checksum.getValue(), json);
                });
                Files.write(file, lines);
            }
        }
    }

    private static void checkContinuation(TopK before, TopK after) {
        assertThat(after.version()).isGreaterThan(before.version());
        assertThat(listKeys(after)).hasSize(before.k()).isEqualTo(listKeys(before));
        assertThat(after.sites())
                .extracting(TopK.Site::generation, TopK.Site::first, TopK.Site::watermark)
                .isEqualTo(before.sites().stream()
                        .map(site -> tuple(site.generation(), site.first(), site.watermark()))
                        .toList());
    }

    private static TopK waitForLiveAnswer(TopKReader reader, Predicate<TopK> condition) {
        return await().atMost(ProgramRun.TIMEOUT)
                .until(reader::getTopK, condition.and(answer -> answer.status() == TopK.Status.LIVE));
    }

    private List<String> rankLoggedKeys(int k) throws IOException {
        var counts = new TreeMap<String, Integer>();
        for (String file : List.of("s1.log", "s2.log")) {
            for (String line : Files.readAllLines(directory.resolve(file))) {
                counts.merge(Json.MAPPER.readTree(line).get("key").asText(), 1, Integer::sum);
            }
        }
        return counts.keySet().stream()
                .sorted(Comparator.comparing(counts::get, Comparator.reverseOrder()))
                .limit(k)
                .toList();
    }

    /** Starts the runnable jar with a wall clock that runs on from {@code time}, as do those of its child processes. */
    private ProgramRun startAt(Instant time, String... arguments) throws IOException {
        ProcessBuilder builder = ProgramRun.createEdgetopkCommand((Object[]) arguments);
        builder.environment()
                .putAll(Map.of(
                        "LD_PRELOAD", "/usr/$LIB/faketime/libfaketimeMT.so.1",
                        "FAKETIME",
                                "%+d"
                                        .formatted(Duration.between(Instant.now(), time)
                                                        .toSeconds()
                                                + 1),
                        "FAKETIME_DONT_FAKE_MONOTONIC", "1",
                        "FAKETIME_FORCE_MONOTONIC_FIX", "0"));
        return new ProgramRun(builder, directory);
    }

    private static List<String> listKeys(TopK answer) {
        return answer.ranking().stream().map(TopK.Entry::key).toList();
    }

    private void extractArchive(String resource) throws IOException {
        try (var archive = new ZipInputStream(getClass().getResourceAsStream(resource))) {
            for (ZipEntry entry; (entry = archive.getNextEntry()) != null; ) {
                if (entry.isDirectory()) {
                    Files.createDirectories(directory.resolve(entry.getName()));
                } else {
                    Files.createDirectories(directory.resolve(entry.getName()).getParent());
                    Files.copy(archive, directory.resolve(entry.getName()));
                }
            }
        }
    }
}
