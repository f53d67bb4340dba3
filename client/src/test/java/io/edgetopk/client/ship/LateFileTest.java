package io.edgetopk.client.ship;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Links and rotated files that appear after the follower's start. */
class LateFileTest extends ShipTestBase {
    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, true"})
    void stopsBeforeASecondNameOfAFollowedFileCounts(boolean isSymbolic, boolean isLate) throws Exception {
        Path target = log.getPath("");
        Path link = directory.toRealPath().resolve("link.log");
        log.append(A);
        if (!isLate) {
            Files.createLink(link, target);
        }
        var run = new FutureTask<Void>(() -> {
            shipper.followFiles(List.of(target, link));
            return null;
        });
        new Thread(run).start();
        if (isLate) {
            waitForCount(run, A);
            if (isSymbolic) {
                Files.createSymbolicLink(link, target);
            } else {
                Files.createLink(link, target);
            }
        }
        waitForCount(run, A + A);
        shipper.requestStop();

        assertThatThrownBy(run::get).rootCause().hasMessageContainingAll(target.toString(), link.toString(), "twice");
        assertCounted(isLate ? A : "");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shipsTheDatedFilesThatWereWrittenSinceTheFirstStart(boolean isSiteAvailable) throws IOException {
        var target =
                new TestLog(Files.createDirectory(directory.resolve("data")).resolve("access_log"));
        target.setClock(0);
        target.appendTo(".20270106", "old\n");
        site.setAvailable(isSiteAvailable);
        if (isSiteAvailable) {
            assertFollowed("");
        } else {
            assertThatThrownBy(follower::poll).isInstanceOf(IOException.class);
        }
        follower.close();
        site.setAvailable(true);
        writeLaterDays(target);

        assertFollowed(A + B + C);
        follower.close();
        assertFollowed(A + B + C);
    }

    @Test
    void datedFileOfALateLinkCountsOnceIfItWasShippedWithoutFollowing() throws IOException {
        var target = new TestLog(log.getPath("").resolveSibling("www.log"));
        assertFollowed("");
        follower.close();
        writeLaterDays(target);
        shipper.shipFile(target.getPath(".20270107"), false);

        shipFile("");
        assertCounted(A + B + C);
        assertFollowed(A + B + C);
    }

    /** The writer creates the live file for its first line, and the rotation leaves none. */
    @Test
    void shipsTheRotatedFilesThatAppearedWhileTheLiveFileWasAbsent() throws IOException {
        assertFollowed("");
        log.appendTo("-20270107", A);
        log.appendTo("-20270108", B);
        log.append(C);
        assertFollowed(A + B + C);
        assertThat(notices).isEmpty();
    }

    /** Asserts the symptom of a known issue: the rotated file is read only at the next live file. */
    @Test
    void knownBugRotatedFileWaitsWhileTheLiveFileIsAbsent() throws IOException {
        assertFollowed("");
        log.appendTo("-20270107", A);
        for (int count = 0; count < 100; count++) {
            follower.poll();
        }
        assertFollowed("");

        log.append(B);
        assertFollowed(A + B);
    }

    /** bzip2, xz and {@code cp -p} restore the modification time after their last write. */
    @Test
    void oldFileThatIsRestoredWhileTheLiveFileIsAbsentIsNotNew() throws IOException {
        log.appendTo(".hidden", "old\n");
        log.append(A);
        assertFollowed(A);
        Files.move(log.getPath(""), log.getPath("-20270109"));
        assertFollowed(A);
        log.appendTo("-20261201", "old\n");
        for (int count = 0; count < 100; count++) {
            follower.poll();
        }
        Files.setLastModifiedTime(log.getPath("-20261201"), Files.getLastModifiedTime(log.getPath(".hidden")));
        log.append(B);
        assertFollowed(A + B);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void emptyGenerationDoesNotMakeARestoredOldFileNew(boolean isCompressed) throws IOException {
        log.append("");
        assertFollowed("");
        log.rotateByRename();
        if (isCompressed) {
            log.compress(".1");
        }
        log.appendTo(".hidden", "old\n");
        log.append(A);
        log.rotateByRename();
        log.append(B);
        assertFollowed(A + B);
        Files.move(log.getPath(".hidden"), log.getPath(".9"));
        log.rotateByRename();
        log.append(C);
        assertFollowed(A + B + C);
    }

    @Test
    void datedFileThatIsEditedWithABackupDuringAStopIsNotNew() throws IOException {
        var target = new TestLog(log.getPath("").resolveSibling("www.log"));
        for (String suffix : List.of(".20270107", ".20270108")) {
            target.appendTo(suffix, suffix.endsWith("7") ? A : B);
            moveLink(target.getPath(suffix));
            follower.pollUntilIdle();
        }
        follower.close();
        Files.move(target.getPath(".20270107"), target.getPath(".20270107.bak"));
        target.appendTo(".20270107", "edited\n");
        target.appendTo(".20270109", C);
        moveLink(target.getPath(".20270109"));
        assertFollowed(A + B + C);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void filesFromBeforeTheFirstStartStayLeftOutWhileTheLinkIsAbsent(boolean restarts) throws IOException {
        var target =
                new TestLog(Files.createDirectory(directory.resolve("data")).resolve("www.log"));
        target.appendTo(".20270105", TestLog.createLines("compressed"));
        target.appendTo(".20270106", "touched\n");
        target.appendTo(".20270107", A);
        moveLink(target.getPath(".20270107"));
        assertFollowed(A);
        Files.delete(log.getPath(""));
        assertFollowed(A);
        if (restarts) {
            follower.close();
            assertFollowed(A);
        }
        target.compress(".20270105");
        target.touch(".20270105.gz");
        target.touch(".20270106");
        target.appendTo(".20270108", B);
        target.appendTo(".20270109", C);
        moveLink(target.getPath(".20270109"));
        assertFollowed(A + B + C);
    }

    /** The times of the files are after that of any state file. */
    private void writeLaterDays(TestLog target) throws IOException {
        target.setClock(
                TimeUnit.SECONDS.toNanos(Instant.now().plus(Duration.ofDays(1)).getEpochSecond()));
        target.appendTo(".20270107", A);
        target.appendTo(".20270108", B);
        target.appendTo(".20270109", C);
        moveLink(target.getPath(".20270109"));
    }

    private void moveLink(Path target) throws IOException {
        Files.deleteIfExists(log.getPath(""));
        Files.createSymbolicLink(log.getPath(""), target);
    }

    private void waitForCount(FutureTask<Void> run, String lines) {
        await().atMost(Duration.ofSeconds(100))
                .until(() ->
                        run.isDone() || site.getKeys().size() >= lines.lines().count());
    }
}
