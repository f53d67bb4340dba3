package io.edgetopk.coordinator.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.edgetopk.client.api.KeyHistory;
import io.edgetopk.client.api.TopK;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HourFilesTest {
    private static final long START_MS = Instant.parse("2027-01-08T10:00:00Z").toEpochMilli();
    private static final long MINUTE_MS = 60_000;
    private static final String RANKING = "r.1";

    private final AtomicInteger lostFileCount = new AtomicInteger();
    private Path root;
    private HourFiles files;

    @BeforeEach
    void createFiles(@TempDir Path directory) {
        root = directory;
        files = new HourFiles(root.resolve("first"), lostFileCount::incrementAndGet);
    }

    @Test
    void concurrentReadersSetACorruptFileAsideOnce() throws IOException {
        Path file = root.resolve("first").resolve(RANKING).resolve("2027-01-08T10.answers");
        storeAnswers(files, 1, 3);
        byte[] truncated = Arrays.copyOf(Files.readAllBytes(file), (int) Files.size(file) - 1);
        for (int round = 1; round <= 100; round++) {
            Files.write(file, truncated);
            IntStream.range(0, 8)
                    .parallel()
                    .forEach(unused -> assertThatCode(() -> files.findAnswer(RANKING, START_MS + 59 * MINUTE_MS))
                            .doesNotThrowAnyException());
            assertThat(lostFileCount).hasValue(round);
        }
    }

    @Test
    void readsAKeyFromTheEarliestTime() throws IOException {
        NavigableMap<Long, TopK> answers = storeAnswers(files, 1, 3);
        Instant from = Instant.ofEpochMilli(Long.MIN_VALUE);

        assertThat(files.readKeyHistory(RANKING, "a", from, Instant.ofEpochMilli(answers.lastKey()))
                        .points())
                .hasSize(answers.size());
    }

    @Test
    void returnsEveryAnswerAndEveryKeysSeriesAsStored() throws IOException {
        NavigableMap<Long, TopK> answers = storeAnswers(files, 1, 130);

        assertThat(files.findAnswer(RANKING, answers.firstKey() - 1)).isEmpty();
        for (long timeMs : answers.keySet()) {
            assertThat(files.findAnswer(RANKING, timeMs)).contains(answers.get(timeMs));
            assertThat(files.findAnswer(RANKING, timeMs - 1))
                    .isEqualTo(Optional.ofNullable(answers.lowerEntry(timeMs)).map(Map.Entry::getValue));
        }
        List<Long> times = List.copyOf(answers.keySet()).subList(5, 125);
        for (String key : List.of("/é 0", "/é 7", "absent")) {
            List<KeyHistory.Point> expected = times.stream()
                    .map(timeMs -> findPoint(timeMs, answers.get(timeMs), key))
                    .toList();
            assertThat(expected).anyMatch(point -> point.incompleteSites() != null && point.status() != null);
            assertThat(files.readKeyHistory(
                                    RANKING,
                                    key,
                                    expected.get(0).time(),
                                    expected.get(119).time())
                            .points())
                    .isEqualTo(expected);
        }
    }

    @Test
    void seriesStatesPartialScopesAndOmitsAPrefixWithoutTheKey() throws IOException {
        assertThat(HourCodec.readPoints(
                        new ByteArrayInputStream(HourCodec.encodeAnswers(createPartialAnswers())), "/1"))
                .containsExactly(
                        new KeyHistory.Point(Instant.ofEpochMilli(0), null, null, null),
                        new KeyHistory.Point(Instant.ofEpochMilli(1), 1, 5L, 6L, TopK.Scope.REACHABLE, null, null));
    }

    @Test
    void readsFormatVersion2() throws IOException {
        String hex = """
                02000000040d00f2100300020000000008b2f0fa2801000102022f303800000012f1e16bec789c6366d23760d23764d23702
                000553012a000000163628ee050306000101020a0206010101020a0206020101020a02000000aecdc79794789ccd8fc10ac2
                300c8627be49ce553a2fb23e87274546d6655a56d6d1766322be9e20f850c60daf1e761a84903ffce4cfb77eaeeed0930fc6
                35a05201f5d843c4d80550604d4f200043ee2a9669b6971b99721da454636da59447b614d6e99acabcb8813a9d05786c6ad3
                5c26114ca4308d3468db956cfced20ece06bd1ae258e406bf95a74112da84c80f68491ed18ffe53fde4be3e0b7f5150b4b73
                685e4ba3693d5566988392241fb4e1b31c""";
        byte[] bytes = HexFormat.of().parseHex(hex.replace("\n", ""));
        assertThat(HourCodec.readAnswers(new ByteArrayInputStream(bytes))).isEqualTo(createPartialAnswers());
        assertThat(HourCodec.readPoints(new ByteArrayInputStream(bytes), "/1"))
                .isEqualTo(HourCodec.readPoints(
                        new ByteArrayInputStream(HourCodec.encodeAnswers(createPartialAnswers())), "/1"));
    }

    @Test
    void findsEveryKeyOfAnHourWithManyBlocks() throws IOException {
        List<TopK.Entry> ranking = IntStream.rangeClosed(1, 400)
                .mapToObj(rank -> new TopK.Entry(rank, "/" + rank, 1000 - rank, 1000 - rank))
                .toList();
        var answer = new TopK(1, 400, TopK.Status.LIVE, Instant.EPOCH, List.of(), null, ranking, List.of(), List.of());
        files.addAnswers(RANKING, new TreeMap<>(Map.of(START_MS, answer)));

        assertThat(files.findAnswer(RANKING, START_MS)).contains(answer);
        Instant time = Instant.ofEpochMilli(START_MS);
        for (int number = -1; number <= 401; number++) {
            assertThat(files.readKeyHistory(RANKING, "/" + number, time, time).points())
                    .containsExactly(findPoint(START_MS, answer, "/" + number));
        }
    }

    @Test
    void mergeGivesBothReplicasTheUnion() throws IOException {
        var other = new HourFiles(root.resolve("second"), lostFileCount::incrementAndGet);
        NavigableMap<Long, TopK> answers = storeAnswers(files, 1, 70);
        answers.putAll(storeAnswers(other, 2, 10));
        assertThat(other.computeDigests(RANKING)).isNotEqualTo(files.computeDigests(RANKING));

        for (long hourMs : files.computeDigests(RANKING).keySet()) {
            other.importHour(RANKING, hourMs, files.exportHour(RANKING, hourMs));
            files.importHour(RANKING, hourMs, other.exportHour(RANKING, hourMs));
        }
        assertThat(other.computeDigests(RANKING)).hasSize(2).isEqualTo(files.computeDigests(RANKING));
        for (long timeMs : answers.keySet()) {
            assertThat(other.findAnswer(RANKING, timeMs)).contains(answers.get(timeMs));
        }
    }

    @Test
    void deletesOnlyTheHoursThatHaveEnded() throws IOException {
        storeAnswers(files, 1, 130);
        files.deleteHoursBefore(RANKING, START_MS + 2 * HourFiles.HOUR_MS - 1);
        assertThat(files.computeDigests(RANKING).keySet())
                .containsExactly(START_MS + HourFiles.HOUR_MS, START_MS + 2 * HourFiles.HOUR_MS);
    }

    @Test
    void fileWithAnyDamagedOrMissingByteIsSetAside() throws IOException {
        storeAnswers(files, 1, 2);
        Path file = root.resolve("first/r.1/2027-01-08T10.answers");
        byte[] intact = Files.readAllBytes(file);
        for (int offset = 1; offset < intact.length; offset++) {
            byte[] damaged = intact.clone();
            damaged[offset] ^= 0x41;
            for (byte[] bytes : List.of(damaged, Arrays.copyOf(intact, offset))) {
                Files.write(file, bytes);
                assertThat(files.findAnswer(RANKING, Long.MAX_VALUE)).isEmpty();
                assertThat(lostFileCount.getAndSet(0)).isOne();
            }
        }
        intact[0]++;
        Files.write(file, intact);
        assertThatThrownBy(() -> files.findAnswer(RANKING, Long.MAX_VALUE))
                .hasMessageContaining("version=4, expected at most 3");
    }

    /** A change of these bytes needs a new format version. Deflate's output can differ, so only reading is pinned. */
    @Test
    void readsFormatVersion1() throws IOException {
        String hex = """
                010000000bc813e9630380a4edcbde68c0a9070000000015c305c23c789c6361d23760d23764d23762d24f040009a301bd00
                0000238ddd43d4040600010104020006010101040200060201010402000c000107020000006400000202000000e2d3c48cf4
                789ccd91c14ac4400c8667f4b0e063e4dc95e95ec4790e4f8a94b44debd0d9294cd2adb2ec651f629fc9c732b62878f1aa90
                c0fce127f992b93edb231c287318137857c0007e57000bcac4e02186034101c8d5d8a92cefefdcd6951a0fcef9256e9d738f
                6aa9e3d80cd456f51bf8a7e70232a621a47e151c84787dd26b13a7568ddfb5d30f86f21f30ecfe86c15e1422b4da5ffbf494
                28a37cf1cc2894f79887e597942b12f80e23938e206c5eb0feac489e68c55601d8c8ca1db1aff63a64abd7ed426659ee3c87
                d48e73a5ee2cbf2d75b2575c1abb31c6dc68be5bf301a520a878""";
        var expected = new TreeMap<Long, TopK>();
        for (int minute = 0; minute < 3; minute++) {
            var site = new TopK.Site(
                    "s1", 2, 100L * minute, false, true, TopK.SiteState.ACTIVE, -1, 5, Instant.EPOCH, null, null, null);
            var ranking =
                    List.of(new TopK.Entry(1, "/a", 50L * minute, 51L * minute), new TopK.Entry(2, "/" + minute, 1, 1));
            expected.put(
                    START_MS + minute * MINUTE_MS,
                    new TopK(
                            minute,
                            2,
                            TopK.Status.LIVE,
                            Instant.EPOCH,
                            List.of(),
                            null,
                            ranking,
                            List.of(site),
                            List.of()));
        }
        assertThat(HourCodec.readAnswers(new ByteArrayInputStream(HexFormat.of().parseHex(hex.replace("\n", "")))))
                .isEqualTo(expected);
    }

    /** Returns an answer of each scope. Only the one at time n ranks the key /n. */
    private static NavigableMap<Long, TopK> createPartialAnswers() {
        var answers = new TreeMap<Long, TopK>();
        for (TopK.Scope scope : List.of(TopK.Scope.ALL, TopK.Scope.REACHABLE, TopK.Scope.PREFIX)) {
            long timeMs = answers.size();
            var ranking = List.of(new TopK.Entry(1, "/" + timeMs, 5, 6));
            answers.put(
                    timeMs,
                    new TopK(
                            1,
                            1,
                            TopK.Status.LIVE,
                            Instant.EPOCH,
                            List.of(),
                            null,
                            ranking,
                            List.of(),
                            List.of("s2"),
                            scope,
                            BigInteger.valueOf(9),
                            Instant.EPOCH,
                            null));
        }
        return answers;
    }

    /** The first attempt may have ended between the rename and its sync. */
    @Test
    void repeatedWriteOfAnAnswerSyncsItsDirectories() throws IOException {
        NavigableMap<Long, TopK> answers = storeAnswers(files, 1, 1);
        Path events = root.resolve("events.jfr");
        try (var recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            files.addAnswers(RANKING, answers);
            recording.stop();
            recording.dump(events);
        }
        assertThat(RecordingFile.readAllEvents(events))
                .extracting(event ->
                        Path.of(Objects.toString(event.getString("path"))).normalize())
                .contains(root.resolve("first/" + RANKING), root.resolve("first"), root);
    }

    /** Stores an answer a minute, whose keys and sites come and go, with counts up to the limit of a long. */
    private static NavigableMap<Long, TopK> storeAnswers(HourFiles target, long seed, int answerCount)
            throws IOException {
        var random = new SplittableRandom(seed);
        var answers = new TreeMap<Long, TopK>();
        for (int minute = 0; minute < answerCount; minute++) {
            long timeMs = START_MS + minute * MINUTE_MS + 1 + random.nextInt(1_500);
            var ranking = new ArrayList<TopK.Entry>();
            for (int key :
                    random.ints(0, 12).distinct().limit(random.nextInt(6)).toArray()) {
                long countMin = random.nextLong(Long.MAX_VALUE);
                ranking.add(new TopK.Entry(
                        ranking.size() + 1, "/é " + key, countMin, random.nextLong(countMin, Long.MAX_VALUE)));
            }
            List<TopK.Site> sites = random.ints(3, 0, 5).distinct().sorted().boxed().toList().stream()
                    .map(site -> new TopK.Site(
                            "s" + site,
                            random.nextInt(1, 3),
                            random.nextLong(1L << 50),
                            random.nextBoolean(),
                            random.nextBoolean(),
                            List.of(TopK.SiteState.values()).get(random.nextInt(3)),
                            -1,
                            random.nextInt(1, 99),
                            random.nextBoolean() ? null : Instant.ofEpochMilli(timeMs),
                            random.nextBoolean() ? null : "s9",
                            random.nextBoolean() ? null : true,
                            random.nextBoolean() ? null : -3_000L,
                            random.nextInt(3)))
                    .toList();
            var answer = new TopK(
                    timeMs,
                    5,
                    TopK.Status.BLOCKED,
                    Instant.ofEpochMilli(timeMs),
                    List.of("s1"),
                    TopK.BlockedReason.RESOLVING,
                    ranking,
                    sites,
                    List.of("s7"),
                    TopK.Scope.ALL,
                    BigInteger.valueOf(random.nextLong(Long.MAX_VALUE)),
                    Instant.EPOCH,
                    null);
            answers.put(timeMs, answer);
            target.addAnswers(RANKING, new TreeMap<>(Map.of(timeMs, answer)));
        }
        return answers;
    }

    private static KeyHistory.Point findPoint(long timeMs, TopK answer, String key) {
        Optional<TopK.Entry> entry = answer.ranking().stream()
                .filter(ranked -> ranked.key().equals(key))
                .findAny();
        int incompleteCount =
                (int) answer.sites().stream().filter(TopK.Site::lacksEvents).count();
        return new KeyHistory.Point(
                Instant.ofEpochMilli(timeMs),
                entry.map(TopK.Entry::rank).orElse(null),
                entry.map(TopK.Entry::countMin).orElse(null),
                entry.map(TopK.Entry::countMax).orElse(null),
                null,
                answer.status() == TopK.Status.LIVE ? null : answer.status(),
                incompleteCount == 0 ? null : incompleteCount);
    }
}
