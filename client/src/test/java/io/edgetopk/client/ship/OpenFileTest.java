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

    /** Asserts the symptom of a known issue: a closed file cannot be found in a directory that nothing names. */
    @Test
    void knownBugLateLinesOfAFileInAnUnknownDirectoryAreLost() throws IOException {
        rotationWait = Duration.ZERO;
        configure("format=keys", false);
        log.append(A);
        assertComplete(A);
        TestLog moved = moveToOtherDirectory();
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
