package io.edgetopk.client.ship;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The syntax of patterns, and files of a pattern that are no ordinary logs. */
class PatternFilesTest extends ShipTestBase {
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "**/*.log|**",
                "*.log.gz|compressed",
                "[[:digit:]].log|[0-9]",
                "{1..3}.log|{1,2,3}",
                "{,*/}*.log|invalid"
            })
    void refusesAPatternWithTheCause(String pattern, String cause) {
        followPattern(pattern);
        assertThatThrownBy(follower::watch).isInstanceOf(IOException.class).hasMessageContaining(cause);
    }

    @Test
    void matchesAsAShellDoes() throws IOException {
        followPattern("[^i]*.log");
        log.append(A);
        Files.writeString(resolve("internal.log"), B);
        Files.writeString(resolve(".hidden.log"), C);
        assertComplete(A);
        assertThat(Globs.listMatches(resolve("[^i]*.log"))).containsExactly(log.getPath(""));
    }

    @Test
    void nameWithAWildcardStaysLiteralWhileItsFileIsAbsent() throws IOException {
        var literal = new TestLog(resolve("*.log"));
        literal.append(A);
        log.append(B);
        followPattern("*.log");
        assertComplete(A);
        Files.move(literal.getPath(""), literal.getPath(".1"));
        assertComplete(A);
        follower.close();
        assertComplete(A);
        literal.append(C);
        assertComplete(A + C);
    }

    /** The kubelet compresses into a name that {@code *.log*} matches. */
    @ParameterizedTest
    @CsvSource({"true, false", "false, true", "true, true"})
    void temporaryArchiveIsNoLog(boolean isSeenEmpty, boolean isSeenComplete) throws IOException {
        followPattern("*.log*");
        log.append(A);
        assertComplete(A);
        Path rotated = Files.move(log.getPath(""), log.getPath(".20270110-100000"));
        log.append(B);
        Path temporary = Files.createFile(Path.of(rotated + ".tmp"));
        if (isSeenEmpty) {
            assertComplete(A + B);
        }
        Files.write(temporary, TestLog.gzip(Files.readAllBytes(rotated)));
        if (isSeenComplete) {
            assertFollowed(A + B);
        }
        Files.move(temporary, Path.of(rotated + ".gz"));
        Files.delete(rotated);
        log.append(C);
        assertComplete(A + B + C);
    }

    @Test
    void countsAnArchiveThatAppearsWithAnOldTime() throws IOException {
        followPattern("*");
        assertComplete("");
        Path archive = Files.write(directory.resolve("edge.gz"), TestLog.gzip(A.getBytes(UTF_8)));
        Files.setLastModifiedTime(archive, FileTime.fromMillis(0));
        Files.move(archive, resolve("edge.gz"));
        assertComplete(A);
    }

    @Test
    void holdsAnOlderRotationThatGrows() throws IOException {
        followPattern("access.log*");
        log.append("");
        log.appendTo(".20270110", A);
        assertComplete("");
        log.appendTo(".20270110", B);
        assertHeld("", "access.log.20270110");
        adoptFile(".20270110");
        assertComplete(A + B);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void newFileWithOtherLinesStopsNoLog(boolean isRestarted) throws IOException {
        configure("format=combined", false);
        followPattern("*.log");
        log.append(createRequests("/a"));
        assertComplete(listKeys("/a"));
        if (isRestarted) {
            follower.close();
        }
        Files.writeString(resolve("new.log"), A + B + createRequests("/b"));
        assertComplete(listKeys("/a", "/b"));
        assertThat(site.getDryRunCount()).isOne();
    }

    @Test
    void binaryFileStopsNoLog() throws IOException {
        followPattern("*.log");
        Files.write(resolve("binary.log"), "text\n".getBytes(UTF_16));
        log.append(A);
        assertHeld(A, "binary.log");
        getHeldFiles().ignoreFile(resolve("binary.log"));
        assertComplete(A);
    }

    @Test
    void closesAnErrorLogAndDoesNotMissIt() throws IOException {
        rotationWait = Duration.ZERO;
        configure("format=combined", false);
        followPattern("*.log");
        var errors = new TestLog(resolve("error.log"));
        errors.append(A);
        log.append(createRequests("/a"));
        assertComplete(listKeys("/a"));
        errors.rotateByRename();
        assertComplete(listKeys("/a"));
        assertThat(follower.getOpenFileCount()).isEqualTo(2);
        follower.close();
        Files.delete(errors.getPath(".1"));
        assertComplete(listKeys("/a"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ignoredCopySkipsAllThatItRepeats(boolean isIgnoredDuringTheCopy) throws IOException {
        configure("format=combined", false);
        followPattern("*.log");
        log.append(createRequests("/a") + createRequests("/b"));
        assertComplete(listKeys("/a", "/b"));
        var copy = new TestLog(resolve("backup.log"));
        copy.append(createRequests("/a"));
        assertHeld(listKeys("/a", "/b"), "backup.log");
        if (isIgnoredDuringTheCopy) {
            getHeldFiles().ignoreFile(copy.getPath(""));
            assertComplete(listKeys("/a", "/b"));
        }
        copy.append(createRequests("/b"));
        if (!isIgnoredDuringTheCopy) {
            getHeldFiles().ignoreFile(copy.getPath(""));
        }
        copy.append(createRequests("/c"));
        assertComplete(listKeys("/a", "/b", "/c"));
    }

    @Test
    void continuesALogWhoseDirectoryReturns() throws IOException {
        rotationWait = Duration.ZERO;
        configure("format=keys", false);
        followPattern("*.log");
        log.append(A);
        assertComplete(A);
        Path away = Files.move(log.getPath("").getParent(), directory.resolve("away"));
        assertComplete(A);
        site.restart();
        assertComplete(A);
        Files.move(away, log.getPath("").getParent());
        log.append(B);
        log.rotateByRename();
        log.append(C);
        assertComplete(A + B + C);
    }

    @Test
    void holdsAFileThatWasEmptyAtThePathAndRepeatsAnotherAfterItsRotation() throws IOException {
        configure("format=combined", false);
        followPattern("*.log");
        var copy = new TestLog(resolve("backup.log"));
        copy.append("");
        log.append(createRequests("/a"));
        assertComplete(listKeys("/a"));
        copy.append(createRequests("/a"));
        copy.rotateByRename();
        assertHeld(listKeys("/a"), "backup.log.1");
    }

    /** Asserts the symptom of a known issue: without {@code --rotated}, such a copy is a log of the pattern. */
    @Test
    void knownBugCopyOfAFewLinesCountsAgainIfThePatternMatchesItsName() throws IOException {
        followPattern("*.log");
        log.append("a\n");
        assertComplete("a\n");
        Files.copy(log.getPath(""), resolve("access.1.log"));
        assertComplete("a\na\n");
    }

    @Test
    void correctedOptionsCountANewFileWhoseLinesWereAllRejected() throws IOException {
        rotationWait = Duration.ZERO;
        configure("format=combined", false);
        followPattern("*.log");
        log.append(createRequests("/a"));
        assertComplete(listKeys("/a"));
        var next = new TestLog(resolve("next.log"));
        next.append(B);
        next.rotateByRename();
        assertComplete(listKeys("/a"));
        follower.close();
        configure("format=keys", false);
        followPattern("*.log");
        assertComplete(listKeys("/a") + B);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void countsANewFileWithTheNameAndTheLinesOfADeletedOne(boolean isDistinctive) throws IOException {
        String lines = isDistinctive ? A : "a\n";
        rotationWait = Duration.ZERO;
        configure("format=keys", false);
        followPattern("*.log");
        log.append(lines);
        assertComplete(lines);
        Files.delete(log.getPath(""));
        assertComplete(lines);
        follower.close();
        log.append(lines + B);
        assertComplete(lines + lines + B);
    }
}
