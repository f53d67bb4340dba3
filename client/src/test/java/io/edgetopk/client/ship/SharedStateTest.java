package io.edgetopk.client.ship;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.client.ClientOptions;
import io.edgetopk.client.FakeSite;
import io.edgetopk.client.SiteClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Followers for two sites with one state directory. */
class SharedStateTest extends ShipTestBase {
    @AutoClose
    private final FakeSite secondSite = new FakeSite();

    @AutoClose
    private TestFollower secondFollower;

    @Test
    void pausedFollowerShipsTheRotationsThatTheOtherHasFinished() throws IOException {
        log.append(A);
        startFollowers("access.log");
        for (String lines : List.of(B, C)) {
            log.rotateByRename();
            log.append(lines);
            follower.pollUntilIdle();
        }
        assertBothCount(A + B + C);
    }

    @Test
    void stoppedFollowerShipsTheFileOfAPatternThatTheOtherHasFinished() throws IOException {
        log.append(A);
        startFollowers("*.log");
        secondFollower.close();
        var next = new TestLog(resolve("next.log"));
        next.append(B);
        follower.pollUntilIdle();
        next.compress("");
        assertBothCount(A + B);
    }

    @Test
    void handlesATruncationOnce() throws IOException {
        log.append(A);
        startFollowers("access.log");
        log.rotateByCopy();
        log.append("b\n");
        assertBothCount(A + "b\n");
    }

    @Test
    void newSiteWithFromEndContinuesARotatedFile() throws IOException {
        log.append(A);
        assertComplete(A);
        follower.close();
        log.append(B);
        log.rotateByRename();
        configure("format=keys", true);
        createSecondFollower("access.log");
        secondFollower.pollUntilIdle();
        assertThat(secondSite.getKeys()).isEqualTo(B.lines().toList());
    }

    private void startFollowers(String pattern) throws IOException {
        followPattern(pattern);
        createSecondFollower(pattern);
        assertBothCount(A);
    }

    private void createSecondFollower(String pattern) {
        secondSite.setName("s2");
        secondFollower = new TestFollower(
                new SiteClient(secondSite.getUrl(), ClientOptions.createDefault()), settings, resolve(pattern));
    }

    private void assertBothCount(String expectedLines) throws IOException {
        follower.pollUntilIdle();
        secondFollower.pollUntilIdle();
        assertComplete(expectedLines);
        assertThat(secondSite.getKeys())
                .containsExactlyInAnyOrderElementsOf(expectedLines.lines().toList());
    }

    @Test
    void leavesTheArchiveOfTheOtherFollowersLogInASharedOlddir() throws IOException {
        Path oldDirectory = Files.createDirectory(directory.resolve("old"));
        var other =
                new TestLog(Files.createDirectory(directory.resolve("other")).resolve("other.log"));
        nameRotatedFiles("../old/*");
        createSecondFollower(other.getPath("").toString());
        other.append(B);
        secondFollower.pollUntilIdle();
        secondFollower.close();
        log.append(A);
        assertComplete(A);
        other.append(C);
        for (TestLog each : List.of(other, log)) {
            new TestLog(Files.move(
                            each.getPath(""),
                            oldDirectory.resolve(each.getPath(".1").getFileName())))
                    .compress("");
            each.append("");
        }
        assertComplete(A);
        secondFollower.pollUntilIdle();
        assertThat(secondSite.getKeys()).isEqualTo((B + C).lines().toList());
    }
}
