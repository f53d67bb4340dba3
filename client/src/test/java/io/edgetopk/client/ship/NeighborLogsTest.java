package io.edgetopk.client.ship;

import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files beside a followed log, and in its {@code olddir}, that are none of its rotations. */
class NeighborLogsTest extends ShipTestBase {
    @ParameterizedTest
    @CsvSource({"old/*, %s.log.1", "old/*.log*, %s.log-20270110", "old/*, %s.1.log"})
    void leavesOutTheRotationsOfAnotherLogInTheSameOlddir(String glob, String rotatedName) throws IOException {
        Files.createDirectory(resolve("old"));
        nameRotatedFiles(glob);
        log.append(A);
        assertComplete(A);
        follower.close();
        new TestLog(resolve("internal.log")).append(B);
        for (String name : List.of("internal", "access")) {
            Files.move(resolve(name + ".log"), resolve("old/" + rotatedName.formatted(name)));
            Files.createFile(resolve(name + ".log"));
        }
        log.append(C);
        assertComplete(A + C);
    }

    @Test
    void countsAnArchiveOnceThatTheGlobNamesForTwoLogs() throws IOException {
        Files.createDirectory(resolve("old"));
        nameRotatedFiles("old/*");
        var other = new TestLog(resolve("www.log"));
        follower = new TestFollower(client, settings, log.getPath(""), other.getPath(""));
        log.append(A);
        other.append(B);
        assertComplete(A + B);
        follower.close();
        other.append(C);
        for (String name : List.of("access.log", "www.log")) {
            new TestLog(Files.move(resolve(name), resolve("old/" + name + ".1"))).compress("");
            Files.createFile(resolve(name));
        }
        assertComplete(A + B + C);
    }

    @Test
    void deletionAndTheNextCreationAreNoRename() throws IOException {
        followPattern("*.log");
        log.append(A);
        assertComplete(A);
        log.compress("");
        new TestLog(resolve("extract.txt")).append(B);
        // Events arrive in order, so those of the extract have been read when this rename has been reported.
        var other = new TestLog(resolve("other.log"));
        other.append("other\n");
        assertComplete(A + "other\n");
        Files.move(other.getPath(""), resolve("first"));
        other.append(C);
        Files.move(other.getPath(""), resolve("second"));
        await().atMost(Duration.ofSeconds(60)).untilAsserted(() -> assertComplete(A + "other\n" + C));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void continuesALogThatWasMovedToAnotherDisk(boolean isDistinctive) throws IOException {
        String lines = isDistinctive ? A : "a\n";
        log.append(lines);
        assertComplete(lines);
        follower.close();
        Path moved = Files.copy(
                log.getPath(""),
                Files.createDirectory(directory.resolve("disk")).resolve("access.log"));
        Files.setLastModifiedTime(moved, Files.getLastModifiedTime(log.getPath("")));
        Files.delete(log.getPath(""));
        follower = new TestFollower(client, settings, moved);
        assertComplete(lines);
        new TestLog(moved).append(B);
        assertComplete(lines + B);
    }

    @Test
    void countsNumberedFilesThatRepeatTheFewLinesOfADeletedOne() throws IOException {
        for (int index = 1; index <= 2; index++) {
            Path batch = Files.writeString(resolve("batch-000" + index + ".txt"), "/health\n");
            Files.setLastModifiedTime(batch, FileTime.fromMillis(index));
            shipper.shipFile(batch, false);
            Files.move(batch, directory.resolve("done-" + index));
        }
        assertCounted("/health\n/health\n");
    }

    /** Asserts the symptom of a known issue: only the start of a file is compared with the start of earlier ones. */
    @Test
    void knownBugLastLinesThatReplaceTheLogCountAgain() throws IOException {
        log.append(A + B);
        assertComplete(A + B);
        Files.move(Files.writeString(resolve("tail"), B), log.getPath(""), StandardCopyOption.REPLACE_EXISTING);
        assertComplete(A + B + B);
    }

    @Test
    void holdsAnUnseenRotationThatRepeatsAnotherLog() throws IOException {
        var other = new TestLog(resolve("other.log"));
        other.append(B);
        follower = new TestFollower(client, settings, log.getPath(""), other.getPath(""));
        log.append(A);
        assertComplete(A + B);
        follower.close();
        Files.move(log.getPath(""), log.getPath("_edge.1.old"));
        log.append(B);
        Files.move(log.getPath(""), log.getPath("_edge.2.old"));
        log.append(C);
        assertHeld(A + B + C, "access.log_edge.2.old");
    }

    @ParameterizedTest
    @CsvSource({
        "access-443.log, access-443-*.log*, access-443-2027010%d.log",
        "www.log, old/*, old/2027010%d_080000.log",
        "www.log, old/**, old/www.log-2027010%d.log"
    })
    void countsTheUnseenRotationsThatTheGlobNames(String liveName, String glob, String rotatedName) throws IOException {
        Files.createDirectory(resolve("old"));
        nameRotatedFiles(glob);
        followPattern(liveName);
        log.append("not followed\n");
        new TestLog(resolve(rotatedName.formatted(1))).append("older\n");
        var followed = new TestLog(resolve(liveName));
        followed.append(A);
        assertComplete(A);
        follower.close();
        Files.move(followed.getPath(""), resolve(rotatedName.formatted(2)));
        followed.append(B);
        Files.move(followed.getPath(""), resolve(rotatedName.formatted(3)));
        followed.append(C);
        assertComplete(A + B + C);
    }

    @Test
    void numberedLogLeavesOutTheRotationsOfTheLogWithoutTheNumber() throws IOException {
        Files.createDirectory(resolve("old"));
        nameRotatedFiles("old/*");
        followPattern("access.8080.log");
        var followed = new TestLog(resolve("access.8080.log"));
        followed.append(A);
        assertComplete(A);
        log.append(B);
        for (String name : List.of("access.log", "access.8080.log")) {
            Files.move(resolve(name), resolve("old/" + name + ".1"));
            Files.createFile(resolve(name));
        }
        assertComplete(A);
    }

    @Test
    void countsTheUnseenPartsOfADatedFileBehindALink() throws IOException {
        nameRotatedFiles("app-*");
        Path first = resolve("app-20270110.log.1");
        new TestLog(first).append(A);
        moveLink(log.getPath(""), first);
        assertComplete(A);
        follower.close();
        new TestLog(resolve("app-20270111.log")).append(B);
        new TestLog(resolve("app-20270111.log.1")).append(C);
        new TestLog(resolve("app-20270112.log.1")).append("live\n");
        moveLink(log.getPath(""), resolve("app-20270112.log.1"));
        assertComplete(A + B + C + "live\n");
    }

    @Test
    void countsTheUnseenPartsOfADatedRotation() throws IOException {
        nameRotatedFiles("app-*");
        log.append(A);
        assertComplete(A);
        follower.close();
        Files.move(log.getPath(""), resolve("app-20270110.log"));
        log.append(B);
        Files.move(log.getPath(""), resolve("app-20270110.1.log"));
        log.append(C);
        assertComplete(A + B + C);
    }
}
