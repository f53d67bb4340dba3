package io.edgetopk.client.ship;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.edgetopk.client.ClientOptions;
import io.edgetopk.client.FakeSite;
import io.edgetopk.client.SiteClient;
import io.edgetopk.client.ship.FileCursor.Kind;
import io.edgetopk.client.ship.StateFile.State;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The bytes of the state file, and the upgrade from files that edgetopk 0.1 wrote. */
class StateFormatTest {
    private static final Path RESOURCES = Path.of("src/test/resources");

    @TempDir
    private Path directory;

    @AutoClose
    private final FakeSite site = new FakeSite();

    private final SiteClient client = new SiteClient(site.getUrl(), ClientOptions.createDefault());
    private final List<String> notices = new ArrayList<>();
    private TestLog log;
    private ShipSettings settings;
    private StateDirectory states;

    @BeforeEach
    void createSettings() throws IOException {
        log = new TestLog(directory.toRealPath().resolve("access.log"));
        settings =
                new ShipSettings(TestLog.KEYS_FORMAT, directory.resolve("state"), Duration.ZERO, false, notices::add);
        states = new SenderFactory(client, settings).openStateDirectory();
    }

    @Test
    void writesAndReadsTheGoldenBytes() throws IOException {
        Path path = directory.resolve("state.bin");
        var stateFile = new StateFile(path, "log");
        stateFile.saveAndSync(createState(1), createState(2));
        stateFile.saveAndSync(createState(2), createState(3));
        assertThat(path).hasSameBinaryContentAs(RESOURCES.resolve("ship-state-v4.state"));
        StateFile.Content content = stateFile.load();
        assertThat(List.of(content.confirmed(), content.pending())).containsExactly(createState(2), createState(3));
    }

    @Test
    void ignoresATornAppendAndRefusesAnEarlierCorruptionOrANewerVersion() throws IOException {
        String golden = Files.readString(RESOURCES.resolve("ship-state-v4.state"), ISO_8859_1);
        Path path = directory.resolve("state.bin");
        for (int length = golden.lastIndexOf('\n', golden.length() - 2) + 1; length < golden.length() - 1; length++) {
            Files.writeString(path, golden.substring(0, length), ISO_8859_1);
            assertThat(new StateFile(path, "log").load().pending()).isEqualTo(createState(2));
        }
        Files.writeString(path, golden.replace("\"sequence\":2", "\"sequence\":7"), ISO_8859_1);
        assertThatThrownBy(new StateFile(path, "log")::load).hasMessageContaining("corrupt");
        Files.writeString(path, golden.replace("version 4", "version 5"), ISO_8859_1);
        assertThatThrownBy(new StateFile(path, "log")::load).hasMessageContaining("newer");
    }

    @Test
    void extendsAChecksumAsIfAllBytesWereReadAtOnce() {
        byte[] bytes = new byte[100_000];
        new Random(1).nextBytes(bytes);
        for (int split : new int[] {0, 1, 777, bytes.length}) {
            assertThat(Checksums.extendCrc32c(Checksums.computeCrc32c(bytes, 0, split), bytes, split, bytes.length))
                    .isEqualTo(Checksums.computeCrc32c(bytes, 0, bytes.length));
        }
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void continuesAFollowedLogOfVersion3(boolean wasPendingBatchSaved, boolean isRotatedMeanwhile) throws IOException {
        restoreFixture(
                "followed",
                states.getFollowState(log.getPath("")),
                List.of("archived", "rotated", "live"),
                wasPendingBatchSaved);
        log.append("new\n");
        log.appendTo(".1", "late\n");
        if (isRotatedMeanwhile) {
            log.rotateByRename();
            log.compress(".2");
            log.touch(".3.gz");
        }
        for (int run = 0; run < 2; run++) {
            try (var follower = new TestFollower(client, settings, log.getPath(""))) {
                follower.pollUntilIdle();
            }
            assertThat(site.getKeys()).containsExactly("archived", "rotated", "live", "pending", "late", "new");
        }
        for (Path file : log.listFiles()) {
            new Shipper(client, settings).shipFile(file, false);
        }
        assertThat(site.getKeys()).hasSize(7).endsWith("excluded");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void continuesAFileOfVersion3(boolean wasPendingBatchSaved) throws IOException {
        restoreFixture("one-shot", states.createFileState("live\n"), List.of("live"), wasPendingBatchSaved);
        log.append("new\n");
        assertThat(new Shipper(client, settings).shipFile(log.getPath(""), false))
                .isEqualTo(2);
        assertThat(site.getKeys()).containsExactly("live", "pending", "new");
        assertThat(notices).isEmpty();
    }

    @Test
    void namesStateFilesAsVersion3Did() throws IOException {
        var fixedStates = new StateDirectory(directory.resolve("fixed"), "log");
        List<String> lines = Files.readAllLines(RESOURCES.resolve("ship-state-v3/followed.files"));
        assertThat(fixedStates
                        .getFollowState(Path.of(lines.get(0), "access.log"))
                        .getPath())
                .hasFileName(lines.get(1));
        assertThat(fixedStates.createFileState("live\n").getPath().getParent())
                .hasFileName(Files.readAllLines(RESOURCES.resolve("ship-state-v3/one-shot.files"))
                        .get(1));
    }

    /** Recreates the logs and the site, and puts this machine's path, inodes and birth times into the state file. */
    private void restoreFixture(String name, StateFile target, List<String> savedKeys, boolean wasPendingBatchSaved)
            throws IOException {
        List<String> lines = Files.readAllLines(RESOURCES.resolve("ship-state-v3/" + name + ".files"));
        String state = Files.readString(RESOURCES.resolve("ship-state-v3/" + name + ".state"), ISO_8859_1)
                .replace(lines.get(0), directory.toRealPath().toString());
        for (String line : lines.subList(2, lines.size())) {
            List<String> fields = List.of(line.split(" "));
            Path file = log.getPath("").resolveSibling(fields.get(0));
            byte[] content = (String.join("\n", fields.subList(4, fields.size())) + "\n").getBytes(UTF_8);
            Files.write(file, fields.get(0).endsWith(".gz") ? TestLog.gzip(content) : content);
            Files.setLastModifiedTime(file, FileTime.from(Long.parseLong(fields.get(3)), TimeUnit.NANOSECONDS));
            FileStatus status = FileStatus.read(file);
            state = state.replaceAll(
                            "\\b" + fields.get(1) + "(,|,\"created_ns\":)" + fields.get(2),
                            status.inode() + "$1" + status.createdNs())
                    .replace("\"inode\":" + fields.get(1) + ",\"mod", "\"inode\":" + status.inode() + ",\"mod");
        }
        byte[] bytes = state.getBytes(ISO_8859_1);
        int end = bytes.length - Integer.BYTES;
        Files.write(
                target.getPath(),
                ByteBuffer.wrap(bytes)
                        .putInt(end, Checksums.computeCrc32c(bytes, 0, end))
                        .array());
        log.setClock(FileStatus.read(log.getPath("")).modifiedNs());

        String producerId = state.replaceFirst("(?s).*\"producer_id\":\"([^\"]+)\".*", "$1");
        for (int index = 0; index < savedKeys.size() + (wasPendingBatchSaved ? 1 : 0); index++) {
            String key = index < savedKeys.size() ? savedKeys.get(index) : "pending";
            client.send(producerId, index + 1, ("\n" + key + "\n").getBytes(UTF_8));
        }
    }

    private static State createState(int sequence) {
        byte[] content = ("url\n" + "/é\n".repeat(sequence)).getBytes(UTF_8);
        ReadPosition position =
                ReadPosition.START.advance(content, 0, content.length).addLines(1 + sequence, "url");
        var cursors = new ArrayList<FileCursor>();
        Arrays.stream(new Kind[] {Kind.MISSING, Kind.EXCLUDED, Kind.ROTATED})
                .forEach(kind -> cursors.add(
                        new FileCursor(kind, 1, 2, 3, 4, FileCursor.UNKNOWN_SIZE, true, ReadPosition.START)));
        cursors.add(new FileCursor(Kind.LIVE, 5, 6, 7, content.length, content.length, false, position));
        return new State("/var/log/access.log", "format=csv&origin=file", "ship-1", sequence, cursors);
    }
}
