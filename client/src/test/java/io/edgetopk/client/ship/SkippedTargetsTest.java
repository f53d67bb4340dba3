package io.edgetopk.client.ship;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A followed link whose targets have a date before their extension, and so are not named like rotations. */
class SkippedTargetsTest extends ShipTestBase {
    private TestLog target;

    @ParameterizedTest
    @CsvSource({"logs, false", "logs, true", "data, false", "data, true"})
    void shipsTheRestOfEachPreviousTarget(String directoryName, boolean isDown) throws IOException {
        startAt(directoryName, "-2027-01-10.log");
        String expected = A;
        for (int day = 11; day < 14; day++) {
            if (isDown) {
                follower.close();
            }
            log.append("rest " + day + "\n");
            moveLink("-2027-01-" + day + ".log", "start " + day + "\n");
            expected += "rest " + day + "\nstart " + day + "\n";
            assertFollowed(expected);
        }
        assertThat(notices).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"logs, false, ''", "logs, true, .gz", "data, false, .gz", "data, true, ''"})
    void stopsUntilASkippedTargetIsShipped(String directoryName, boolean isDown, String extension) throws IOException {
        startAt(directoryName, "-2027-01-10.log");
        if (isDown) {
            follower.close();
        }
        log.append("rest\n");
        moveLink("-2027-01-11.log", B);
        moveLink("-2027-01-12.log", "");
        moveLink("-2027-01-13.log", C);
        if (!extension.isEmpty()) {
            target.compress("-2027-01-11.log");
        }
        assertThatThrownBy(follower::pollUntilIdle)
                .hasMessageContainingAll("access-2027-01-11.log" + extension, "without --follow");
        follower.close();
        shipper.shipFile(target.getPath("-2027-01-11.log" + extension), false);
        assertFollowed(A + "rest\n" + B + C);
    }

    /** Each value has the first target, a file of another log or an old file, and the next target. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "-20270110-1935.log -20270110-2053.log -20270111-1935.log",
                "-20270110-02.log -20270111-01.log -20270111-02.log",
                "-8080-20270110.log -8443-20270111.log -8080-20270112.log",
                "-20270110.log -20270109.log -20270112.log",
                "-20270110.log -20270113.log -20270112.log",
                "-20270110.log -20270111.csv -20270112.log",
                "-1.log -2.log -3.log"
            })
    void otherFilesDoNotStopTheFollower(String names) throws IOException {
        String[] suffixes = names.split(" ", -1);
        startAt("data", suffixes[0]);
        target.appendTo(suffixes[1], B);
        moveLink(suffixes[2], C);
        assertFollowed(A + C);
    }

    private void startAt(String directoryName, String suffix) throws IOException {
        target = new TestLog(Files.createDirectories(directory.toRealPath().resolve(directoryName))
                .resolve("access"));
        moveLink(suffix, A);
        assertFollowed(A);
    }

    private void moveLink(String suffix, String lines) throws IOException {
        target.appendTo(suffix, lines);
        Files.deleteIfExists(log.getPath(""));
        Files.createSymbolicLink(log.getPath(""), target.getPath(suffix));
    }
}
