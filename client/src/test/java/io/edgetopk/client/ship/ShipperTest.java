package io.edgetopk.client.ship;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import io.edgetopk.client.ClientOptions;
import io.edgetopk.client.FakeSite;
import io.edgetopk.client.FakeSite.Fault;
import io.edgetopk.client.SiteClient;
import io.edgetopk.records.LogFormat;
import io.edgetopk.records.Rejection;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ShipperTest {
    /** The first failure ends the run, as a crash would. */
    private static final ClientOptions NO_RETRIES =
            ClientOptions.builder().retryTimeout(Duration.ZERO).build();

    @TempDir
    private Path directory;

    @AutoClose
    private final FakeSite site = new FakeSite();

    private final List<String> notices = new ArrayList<>();
    private String formatQuery = "format=keys";
    private Path file;

    @BeforeEach
    void setFile() {
        file = directory.resolve("input");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void countsEachLineOnceWhenRunsFailAtAnyBatch(boolean isGzip) throws IOException {
        List<String> keys =
                IntStream.range(0, 100_000).mapToObj(i -> "k".repeat(80) + i).toList();
        byte[] content = String.join("\n", keys).getBytes(UTF_8);
        Files.write(file, isGzip ? TestLog.gzip(content) : content);
        var random = new Random(1);
        site.setMaxBodySize(2 << 20);
        site.setFaults(() -> random.nextBoolean() ? Fault.NONE : Fault.ALL.get(random.nextInt(Fault.ALL.size())));
        int failureCount = 0;
        for (boolean isDone = false; !isDone; ) {
            try {
                createShipper(site).shipFile(file, false);
                isDone = true;
            } catch (IOException e) {
                assertThat(++failureCount).isLessThan(100);
            }
        }
        assertThat(failureCount).isGreaterThan(3);
        assertThat(site.getKeys()).isEqualTo(keys);
    }

    @ParameterizedTest
    @ValueSource(longs = {20_000, 34_000, 60_000})
    void sendsABusyLogWhenItsBatchIsNearlyFull(long bytesPerMs) {
        long dueMs = 50 + Shipper.computeWaitNs(50_000_000, 50 * bytesPerMs) / 1_000_000;
        assertThat(dueMs * bytesPerMs).isBetween(LineReader.MAX_BATCH_SIZE * 3L / 4, LineReader.MAX_BATCH_SIZE - 1L);
    }

    @Test
    void waitsForABatchUntilTheIntervalEndsOrItIsFull() {
        assertThat(Shipper.computeWaitNs(50_000_000, 0)).isEqualTo(150_000_000);
        assertThat(Shipper.computeWaitNs(50_000_000, 1000)).isEqualTo(150_000_000);
        assertThat(Shipper.computeWaitNs(50_000_000, LineReader.MAX_BATCH_SIZE)).isZero();
        assertThat(Shipper.computeWaitNs(Long.MAX_VALUE, 1)).isZero();
    }

    @Test
    void sendsOnlyNewLinesOnARerunUnlessAskedToCountAgain() throws IOException {
        Files.writeString(file, "a\nb");
        assertThat(createShipper(site).shipFile(file, false)).isZero();
        assertThat(createShipper(site).shipFile(directory.resolve("./input"), false))
                .isEqualTo(2);
        Files.writeString(file, "\nc\n", StandardOpenOption.APPEND);
        createShipper(site).shipFile(file, false);
        assertThat(site.getKeys()).containsExactly("a", "b", "c");
        createShipper(site).shipFile(file, true);
        assertThat(site.getKeys()).containsExactly("a", "b", "c", "a", "b", "c");
    }

    @Test
    void countsOtherContentAtThePathAndEqualContentAtAnotherPath() throws IOException {
        createShipper(site).shipFile(Files.writeString(file, "a\n"), false);
        createShipper(site).shipFile(Files.writeString(file, "b\n"), false);
        createShipper(site).shipFile(Files.copy(file, directory.resolve("copy")), false);
        assertThat(site.getKeys()).containsExactly("a", "b", "b");
    }

    @Test
    void keepsOneStateForEachSiteLog() throws IOException {
        createShipper(site).shipFile(Files.writeString(file, "a\n"), false);
        try (var otherSite = new FakeSite()) {
            createShipper(otherSite).shipFile(file, false);
            assertThat(otherSite.getKeys()).containsExactly("a");
        }
        site.replaceLog();
        createShipper(site).shipFile(file, false);
        assertThat(site.getKeys()).containsExactly("a");
    }

    @Test
    void sendsAgainTheLinesThatTheSiteHasLost() throws IOException {
        createShipper(site).shipFile(Files.writeString(file, "a\n"), false);
        site.rollBackLog();
        createShipper(site).shipFile(Files.writeString(file, "a\nb\n"), false);
        createShipper(site).shipFile(Files.writeString(file, "a\nb\nc\n"), false);
        assertThat(site.getKeys()).containsExactly("a", "b", "c");
        assertThat(notices).singleElement().asString().contains("has lost lines");
    }

    @Test
    void countsOnceIfTheLogIsReplacedBeforeTheFirstBatch() throws IOException {
        Files.writeString(file, "a\n");
        site.replaceLogBeforeNextBatch();
        createShipper(site).shipFile(file, false);
        createShipper(site).shipFile(file, false);
        assertThat(site.getKeys()).containsExactly("a");
    }

    @Test
    void repeatsARunThatRejectedEveryLine() throws IOException {
        formatQuery = "format=combined";
        createShipper(site).shipFile(Files.writeString(file, "a\n"), false);
        formatQuery = "format=keys";
        createShipper(site).shipFile(file, false);
        assertThat(site.getKeys()).containsExactly("a");
    }

    @Test
    void accountsForEveryLineAndNamesTheCauses() throws IOException {
        String content = "a\n\nÿ\n" + "x".repeat(8193) + "\n" + "y".repeat(9_000_000) + "\nb\r\n";
        Shipper shipper = createShipper(site);
        shipper.shipFile(Files.writeString(file, content, ISO_8859_1), false);
        assertThat(site.getKeys()).containsExactly("a", "b");
        assertThat(shipper.getStatistics())
                .isEqualTo(new ShipStatistics.Snapshot(
                        2,
                        0,
                        Map.of(
                                Rejection.KEY_NOT_UTF8.getDescription(), 1L,
                                Rejection.KEY_TOO_LONG.getDescription(), 1L,
                                Rejection.LINE_TOO_LONG.getDescription(), 1L),
                        0,
                        Map.of()));
        assertThat(notices).hasSize(3).last().asString().contains("input:5: rejected, the line is longer");
    }

    @Test
    void splitsRandomInputAlikeForAnyReadSizes() throws IOException {
        var random = new Random(1);
        var expected = new ArrayList<String>();
        for (int i = 0; i < 100; i++) {
            var text = new StringBuilder();
            random.ints(200, 0, 30).forEach(index -> text.append(index == 0 ? '\r' : "ab é\n".charAt(index % 5)));
            text.append("z").append(random.nextBoolean() ? "\r\n" : "");
            Arrays.stream(text.toString().split("\n", -1))
                    .map(line -> line.replaceFirst("\r\\z", ""))
                    .filter(line -> !line.isEmpty() && !line.contains("\r"))
                    .forEach(expected::add);
            byte[] bytes = ((random.nextBoolean() ? "\uFEFF" : "") + text).getBytes(UTF_8);
            createShipper(site).shipStream("stream", new ByteArrayInputStream(bytes) {
                @Override
                public synchronized int read(byte[] target, int offset, int length) {
                    return super.read(target, offset, Math.min(length, 1 + random.nextInt(20)));
                }
            });
        }
        assertThat(site.getKeys()).isEqualTo(expected);
    }

    @Test
    void readsEveryGzipMemberOfAPipe() throws IOException {
        InputStream first = new ByteArrayInputStream(TestLog.gzip("a\n".getBytes(UTF_8)));
        InputStream second = new ByteArrayInputStream(TestLog.gzip("b\n".getBytes(UTF_8)));
        createShipper(site).shipStream("pipe", new SequenceInputStream(first, second));
        assertThat(site.getKeys()).containsExactly("a", "b");
    }

    @Test
    void reportsIncompleteGzipDataAndResumesInTheCompleteFile() throws IOException {
        List<String> keys = IntStream.range(0, 50_000).mapToObj(i -> "k" + i).toList();
        byte[] archive = TestLog.gzip(String.join("\n", keys).getBytes(UTF_8));
        Files.write(file, Arrays.copyOf(archive, archive.length / 2));
        assertThatThrownBy(() -> createShipper(site).shipFile(file, false)).hasMessageContaining("incomplete");
        createShipper(site).shipFile(Files.write(file, archive), false);
        assertThat(site.getKeys()).isEqualTo(keys);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "\n"})
    void rejectsCarriageReturnLineEndsAndShipsTheConvertedFile(String end) throws IOException {
        formatQuery = "format=combined";
        String line = "192.0.2.1 - - [07/Jan/2027:00:00:00 +0000] \"GET /a HTTP/1.1\" 200 1";
        Shipper shipper = createShipper(site);
        shipper.shipFile(Files.writeString(file, (line + "\r").repeat(3) + end), false);
        assertThat(shipper.getStatistics().rejectedByCause())
                .containsOnlyKeys(Rejection.LINE_HAS_CARRIAGE_RETURN.getDescription());
        shipper.shipFile(Files.writeString(file, (line + "\n").repeat(3)), false);
        assertThat(site.getKeys()).containsExactly("/a", "/a", "/a");
    }

    @Test
    void reportsALineThatWasShippedBeforeItWasComplete() throws IOException {
        createShipper(site).shipFile(Files.writeString(file, "a\nb"), false);
        createShipper(site).shipFile(Files.writeString(file, "a\nbc\nd\n"), false);
        assertThat(site.getKeys()).containsExactly("a", "b", "d");
        assertThat(notices).singleElement().asString().contains("input:2: the line was shipped before it was complete");
    }

    @Test
    void refusesUtf16() throws IOException {
        Files.writeString(file, "a\nb\n", UTF_16);
        assertThatThrownBy(() -> createShipper(site).shipFile(file, false)).hasMessageContaining("UTF-16");
        assertThat(site.getKeys()).isEmpty();
    }

    /** The first bytes of lz4 and zip. */
    @ParameterizedTest
    @CsvSource({"04224d186440a7, lz4", "504b03041400, zip"})
    void refusesOtherCompressionAlsoInsideGzipAndInAPipe(String hex, String name) throws IOException {
        byte[] content = HexFormat.of().parseHex(hex + "0a610a");
        for (byte[] input : List.of(content, TestLog.gzip(content))) {
            Files.write(file, input);
            assertThatThrownBy(() -> Shipper.checkIsText(file)).hasStackTraceContaining(name);
            assertThatThrownBy(() -> createShipper(site).shipFile(file, false)).hasMessageContaining(name);
            assertThatThrownBy(() -> createShipper(site).shipStream("pipe", new ByteArrayInputStream(input)))
                    .hasMessageContaining(name);
        }
        assertThat(site.getKeys()).isEmpty();
    }

    @Test
    void readsTextAndPaddingAfterGzip() throws IOException {
        Files.write(file, TestLog.gzip("a\n".getBytes(UTF_8)));
        Files.write(file, new byte[100], StandardOpenOption.APPEND);
        createShipper(site).shipFile(file, false);
        Files.writeString(file, "b\nc\n", StandardOpenOption.APPEND);
        createShipper(site).shipFile(file, false);
        assertThat(site.getKeys()).containsExactly("a", "b", "c");
        assertThat(notices).isEmpty();
    }

    @Test
    void continuesInAZstdArchiveOfSeveralFramesAndReportsAnIncompleteOne() throws IOException {
        createShipper(site).shipFile(Files.writeString(file, "a\n"), false);
        Files.delete(file);
        Path archive = Files.write(directory.resolve("input.1.zst"), Zstd.compress("a\nb".getBytes(UTF_8)));
        byte[] frame = Zstd.compress("c\nd\n".getBytes(UTF_8));
        Files.write(archive, Arrays.copyOf(frame, frame.length - 3), StandardOpenOption.APPEND);
        assertThatThrownBy(() -> createShipper(site).shipFile(archive, false))
                .hasMessageContaining("zstd data is incomplete");
        Files.write(archive, Arrays.copyOfRange(frame, frame.length - 3, frame.length), StandardOpenOption.APPEND);
        createShipper(site).shipFile(archive, false);
        assertThat(site.getKeys()).containsExactly("a", "bc", "d");
    }

    /** 1 MiB is the default limit of nginx. */
    @ParameterizedTest
    @ValueSource(ints = {1 << 20, 50_000})
    void dividesBatchesThatAProxyRefusesAndRejectsOnlyALargerLine(int maxBodySize) throws IOException {
        site.setMaxBodySize(maxBodySize);
        List<String> keys =
                IntStream.range(0, 30_000).mapToObj(i -> "k".repeat(80) + i).toList();
        Shipper shipper = createShipper(site);
        shipper.shipFile(Files.writeString(file, "x".repeat(maxBodySize) + "\n" + String.join("\n", keys)), false);
        assertThat(site.getKeys()).isEqualTo(keys);
        assertThat(shipper.getStatistics().getRejectedCount()).isEqualTo(1);
    }

    @Test
    void countsOnceIfASavedBatchIsRefusedAsTooLargeWhenItIsRepeated() throws IOException {
        List<String> keys = IntStream.range(0, 10_000).mapToObj(i -> "k" + i).toList();
        site.setFaults(() -> {
            site.setMaxBodySize(10_000);
            site.setFaults(() -> Fault.NONE);
            return Fault.LOSE_ACK;
        });
        var settings =
                new ShipSettings(TestLog.KEYS_FORMAT, directory.resolve("state"), Duration.ZERO, false, notices::add);
        new Shipper(new SiteClient(site.getUrl(), ClientOptions.createDefault()), settings)
                .shipFile(Files.write(file, keys), false);
        assertThat(site.getKeys()).isEqualTo(keys);
        assertThat(notices).isNotEmpty().allMatch(notice -> notice.contains("413"));
    }

    @Test
    void continuesIfASavedBatchIsInvalidWhenItIsRepeated() throws IOException {
        site.rejectDuplicates();
        site.setFaults(() -> {
            site.setFaults(() -> Fault.NONE);
            return Fault.LOSE_ACK;
        });
        var settings =
                new ShipSettings(TestLog.KEYS_FORMAT, directory.resolve("state"), Duration.ZERO, false, notices::add);
        new Shipper(new SiteClient(site.getUrl(), ClientOptions.createDefault()), settings)
                .shipFile(Files.writeString(file, "a\nb"), false);
        assertThat(site.getKeys()).containsExactly("a", "b");
    }

    @Test
    void stopsBeforeAnOddValidLineSavesAPositionBeyondLinesOfAnotherFormat() throws IOException {
        String line = "192.0.2.1 - - [07/Jan/2027:00:00:00 +0000] \"GET %s HTTP/1.1\" 200 1\n";
        Files.writeString(file, line.formatted("/a").repeat(2) + line.formatted("http://proxy.example/b"));
        formatQuery = "format=combined&key_part=host-path";
        assertThatThrownBy(() -> createShipper(site).followFiles(List.of(file))).hasStackTraceContaining("--key path");
        formatQuery = "format=combined&key_part=path";
        createShipper(site).shipFile(file, false);
        assertThat(site.getKeys()).containsExactly("/a", "/a", "/b");

        var format = LogFormat.fromQuery("format=combined&key_part=host-path");
        var settings = new ShipSettings(format, directory.resolve("other"), Duration.ZERO, false, true, notices::add);
        new Shipper(new SiteClient(site.getUrl(), NO_RETRIES), settings).shipFile(file, false);
        assertThat(site.getKeys()).hasSize(4).endsWith("proxy.example/b");
    }

    @Test
    void reportsARerunWithAnotherKey() throws IOException {
        formatQuery = "format=json&key_field=a";
        createShipper(site).shipFile(Files.writeString(file, "{\"a\": 1, \"b\": 2}\n"), false);
        createShipper(site).shipFile(file, false);
        assertThat(notices).isEmpty();
        formatQuery = "format=json&key_field=b";
        createShipper(site).shipFile(file, false);
        assertThat(notices).singleElement().asString().contains("has changed", "key_field=a", "key_field=b");
        assertThat(site.getKeys()).containsExactly("1");
    }

    @Test
    void refusesJsonInAStreamWithoutAFormat() {
        formatQuery = "";
        var input = new ByteArrayInputStream("{\"key\": \"a\"}\n".getBytes(UTF_8));
        assertThatThrownBy(() -> createShipper(site).shipStream("pipe", input))
                .hasMessageContaining("no format is named");
        assertThat(site.getKeys()).isEmpty();
    }

    @Test
    void refusesACorruptOrARestoredStateFile() throws IOException {
        createShipper(site).shipFile(Files.writeString(file, "a\n"), false);
        Path stateFile = directory.resolve("state/files");
        byte[] backup = Files.readAllBytes(stateFile);
        createShipper(site).shipFile(Files.writeString(file, "a\nb\n"), false);

        Files.write(stateFile, backup);
        Files.writeString(file, "a\nb\nc\n");
        assertThatThrownBy(() -> createShipper(site).shipFile(file, false)).hasMessageContaining("restored");
        assertThatThrownBy(() -> createShipper(site).shipFile(file, false)).hasMessageContaining("restored");
        backup[backup.length / 2] ^= 1;
        Files.write(stateFile, backup);
        assertThatThrownBy(() -> createShipper(site).shipFile(file, false)).hasMessageContaining("corrupt");
        assertThat(site.getKeys()).containsExactly("a", "b");
    }

    @Test
    void refusesToFollowAFileTogetherWithItsRotation() {
        assertThatThrownBy(() -> createShipper(site).followFiles(List.of(file, directory.resolve("input.1"))))
                .hasMessageContaining("would count twice");
    }

    private Shipper createShipper(FakeSite target) {
        return new Shipper(
                new SiteClient(target.getUrl(), NO_RETRIES),
                new ShipSettings(
                        LogFormat.fromQuery(formatQuery),
                        directory.resolve("state"),
                        Duration.ofSeconds(30),
                        false,
                        notices::add));
    }
}
