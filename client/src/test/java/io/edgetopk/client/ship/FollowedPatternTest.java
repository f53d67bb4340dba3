package io.edgetopk.client.ship;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Patterns of followed files, and rotations whose names are not logrotate's. */
class FollowedPatternTest extends ShipTestBase {
    @ParameterizedTest
    @CsvSource({"*.log, false", "*.log, true", "*.log*, false", "*, true"})
    void followsNewFilesAndTheirRotations(String pattern, boolean isDown) throws IOException {
        followPattern(pattern);
        log.append("old\n");
        log.rotateByRename();
        log.append(A);
        assertComplete(A);
        if (isDown) {
            follower.close();
        }
        var other = new TestLog(resolve("other.log"));
        other.append(B);
        other.rotateByCopy();
        other.compress(".1");
        other.append(C);
        log.rotateByRename();
        log.append("next\n");
        assertComplete(A + B + C + "next");
    }

    @Test
    void shipsADatedFileThatWasWrittenAndCompressedDuringAStop() throws IOException {
        followPattern("../*/access-*.log");
        var days = new TestLog(resolve("access-"));
        days.appendTo("06.log", "old\n");
        days.compress("06.log");
        days.appendTo("07.log", A);
        assertComplete(A);
        follower.close();
        days.appendTo("07.log", "rest\n");
        days.appendTo("08.log", B);
        days.appendTo("09.log", C);
        days.compress("07.log");
        days.compress("08.log");
        assertComplete(A + "rest\n" + B + C);
    }

    @Test
    void holdsACopyThatMatchesThePattern() throws IOException {
        configure("format=combined", false);
        followPattern("*.log");
        log.append(createRequests("/a"));
        assertComplete(listKeys("/a"));
        Files.copy(log.getPath(""), resolve("backup.log"));
        assertHeld(listKeys("/a"), "backup.log");
    }

    @ParameterizedTest
    @CsvSource({
        "access-2027-01-10T02-00-01.250.log, access-2027-01-10T02-00-09.750.log, access-*.log*",
        "access.2.log, access.1.log, access.*.log*",
        "access.log_edge1.20270110.00h.old, access.log_edge1.20270110.01h.old, *.old*",
        "monday, tuesday, *day*"
    })
    void holdsAnUnseenRotationWithAnUnknownName(String firstName, String secondName, String glob) throws Exception {
        log.useSystemClock();
        log.append(A);
        assertComplete(A);
        follower.close();
        for (String name : List.of(firstName, secondName)) {
            log.append(name.equals(firstName) ? "rest\n" : B);
            Files.move(log.getPath(""), resolve(name));
        }
        new TestLog(resolve(firstName)).compress("");
        log.append(C);
        assertHeld(A + "rest\n" + C, secondName);
        await().until(() -> {
            follower.reportSenders();
            return notices.stream().anyMatch(notice -> notice.contains(secondName) && notice.contains("ship adopt"));
        });
        nameRotatedFiles(glob);
        assertComplete(A + "rest\n" + B + C);
    }

    @Test
    void countsAFileThatWasAtThePathBetweenTwoPolls() throws IOException {
        log.append(A);
        assertComplete(A);
        follower.watch();
        Files.move(log.getPath(""), resolve("first"));
        log.append(B);
        Files.move(log.getPath(""), resolve("second"));
        log.append(C);
        await().atMost(Duration.ofSeconds(60)).untilAsserted(() -> assertComplete(A + B + C));
    }

    @Test
    void countsSeparatelyNamedLogsThatHaveEqualLines() throws IOException {
        configure("format=combined", false);
        var other = new TestLog(resolve("other.log"));
        follower = new TestFollower(client, settings, log.getPath(""), other.getPath(""));
        for (TestLog each : List.of(log, other)) {
            each.append(createRequests("/a"));
            follower.pollUntilIdle();
            follower.close();
            each.rotateByRename();
            each.append(createRequests("/b"));
            each.rotateByRename();
        }
        assertComplete(listKeys("/a", "/b").repeat(2));
        assertThat(notices).singleElement().asString().contains("other.log counts as a log of its own");
    }

    @Test
    void datedCopyDoesNotHideRotationsWithUnknownNames() throws IOException {
        log.append(A);
        assertFollowed(A);
        log.copyTo(".2027-01-09");
        assertComplete(A);
        log.append(C);
        Files.copy(log.getPath(""), resolve("access-1.log"));
        log.truncate();
        assertComplete(A + C);
        follower.close();
        log.append(B);
        Files.copy(log.getPath(""), resolve("access-2.log"));
        log.truncate();
        assertHeld(A + C, "access-2.log");
    }

    @Test
    void holdsAnUnseenRotationThatIsNamedAfterManyLaterOnes() throws IOException {
        Path oldDirectory = Files.createDirectory(directory.resolve("old"));
        log.append(A);
        assertComplete(A);
        follower.close();
        Files.move(log.getPath(""), oldDirectory.resolve("first"));
        log.append(B);
        Files.move(log.getPath(""), oldDirectory.resolve("unseen"));
        var expected = new StringBuilder(A);
        for (int index = 0; index < 40; index++) {
            String lines = TestLog.createLines("generation " + index);
            log.append(lines);
            expected.append(lines);
            follower.pollUntilIdle();
            Files.move(log.getPath(""), oldDirectory.resolve("seen-" + index));
        }
        log.append("");
        follower.pollUntilIdle();
        nameRotatedFiles("../old/*");
        assertHeld(expected.toString(), "unseen");
        getHeldFiles().adoptFile(oldDirectory.resolve("unseen"));
        assertComplete(expected + B);
    }

    /** logrotate with {@code copytruncate} and {@code extension .log} gives the copy a name that the pattern matches. */
    @ParameterizedTest
    @CsvSource({"access.1.log, false", "access.1.log, true", "access-20270110.log, false", "access-20270110.log, true"})
    void numberedCopyOfLinesWithoutTimesCountsOnce(String name, boolean isSeenBeforeTruncation) throws IOException {
        followPattern("*.log");
        log.append(A);
        assertComplete(A);
        log.append(B);
        Files.copy(log.getPath(""), resolve(name));
        if (isSeenBeforeTruncation) {
            follower.pollUntilIdle();
        }
        log.truncate();
        log.append(C);
        assertComplete(A + B + C);
    }
}
