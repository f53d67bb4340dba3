package io.edgetopk.client.ship;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files that the watcher has open while they are compressed, moved to an unknown directory or deleted. */
class OpenFileTest extends ShipTestBase {
    @ParameterizedTest
    @ValueSource(strings = {"keys", "combined"})
    void openFileWhoseGenerationIsInAnArchiveCountsOnce(String format) throws IOException {
        configure("format=" + format, false);
        String expected = format.equals("keys") ? A : listKeys("/a");
        log.append(format.equals("keys") ? A : createRequests("/a"));
        assertComplete(expected);
        follower.close();
        try (LogFile opened = openFile("")) {
            log.rotateByRename();
            log.compress(".1");
            var table = new FileTable(settings.stateDirectory());
            scanLog(table, opened);
            scanLog(table, opened); // The watcher repeats a scan if a file is renamed before it has opened it.
        }
        assertComplete(expected);
    }

    /** With a pattern, the copy of {@code copytruncate} can be at a followed path until it is compressed. */
    @Test
    void openCopyOfATruncatedFileCountsOnce() throws IOException {
        configure("format=combined", false);
        log.append(createRequests("/a"));
        assertComplete(listKeys("/a"));
        follower.close();
        log.append(createRequests("/b"));
        log.rotateByCopy();
        try (LogFile opened = openFile(".1")) {
            log.compress(".1");
            scanLog(new FileTable(settings.stateDirectory()), opened);
        }
        assertComplete(listKeys("/a", "/b"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void unshippedLinesOfAMovedFileAreMissingAfterACrash(boolean isWrittenAfterTheMove) throws IOException {
        String lines = "line\n".repeat(LogFile.SAMPLE_SIZE / 4);
        log.append(lines);
        follower.pollUntilIdle();
        if (!isWrittenAfterTheMove) {
            log.append(B);
        }
        TestLog moved = moveToOtherDirectory();
        follower.watch();
        if (isWrittenAfterTheMove) {
            moved.append(B);
            follower.watch();
        }
        follower.close();
        follower.pollUntilIdle();
        assertThat(follower.listProblems()).singleElement().asString().contains("access.log is missing");
        nameRotatedFiles("../old/*");
        follower.pollUntilIdle();
        assertThat(follower.listProblems()).isEmpty();
        assertThat(site.getKeys()).isEqualTo((lines + B).lines().toList());
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "first\n"})
    void readsAFileInAnUnknownDirectoryUntilItsWriterUsesTheNextFile(String firstLines) throws IOException {
        rotationWait = Duration.ZERO;
        configure("format=keys", false);
        log.append(firstLines);
        assertComplete(firstLines);
        TestLog moved = moveToOtherDirectory();
        assertComplete(firstLines);
        moved.append(B);
        assertComplete(firstLines + B);
        log.append(C);
        assertComplete(firstLines + B + C);
        assertThat(follower.getOpenFileCount()).isOne();
    }

    /** Asserts the symptom of a known issue: nothing tells such a file from that of a deleted pod, which must be closed. */
    @Test
    void knownBugLateLinesAreLostIfThePathOfAPatternHasNoNextFile() throws IOException {
        rotationWait = Duration.ZERO;
        configure("format=keys", false);
        follower = new TestFollower(client, settings, log.getPath("*"));
        log.append(A);
        assertComplete(A);
        var moved = new TestLog(Files.move(log.getPath(""), directory.resolve("moved")));
        assertComplete(A);
        moved.append(B);
        assertComplete(A);
    }

    private TestLog moveToOtherDirectory() throws IOException {
        Path oldDirectory = Files.createDirectory(directory.resolve("old"));
        var moved = new TestLog(Files.move(log.getPath(""), oldDirectory.resolve("access.log.1")));
        log.append("");
        return moved;
    }

    private LogFile openFile(String suffix) throws IOException {
        return LogFile.open(FileStatus.read(log.getPath(suffix)));
    }

    private void scanLog(FileTable table, LogFile opened) throws IOException {
        var observation = new LogScan.Observation(
                FileStatus.read(log.getPath("")),
                FileStatus.readClockNs(),
                -1,
                List.of(opened),
                Map.of(),
                Set.of(),
                Set.of());
        table.update(() ->
                new LogScan(table, table.getLogs().iterator().next(), observation, new Directories(), settings).run());
    }
}
