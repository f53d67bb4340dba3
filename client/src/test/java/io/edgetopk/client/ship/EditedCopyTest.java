package io.edgetopk.client.ship;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Files that have the requests of a shipped generation, and are neither a prefix of it nor begin with all of it. */
class EditedCopyTest extends ShipTestBase {
    @ParameterizedTest
    @CsvSource({"false, 0", "false, 3600", "true, 0"})
    void doesNotCountARotatedFileAgainAfterItWasRewritten(boolean isDown, int rotationWaitSeconds) throws IOException {
        rotationWait = Duration.ofSeconds(rotationWaitSeconds);
        configure("format=keys", false);
        log.append(A);
        assertFollowed(A);
        log.rotateByRename();
        log.append(B);
        assertFollowed(A + B);
        if (isDown) {
            follower.close();
        }
        rewriteRotatedFile();
        assertFollowed(A + B);
        assertThat(notices).singleElement().asString().contains("access.log.1 is left out");
        log.rotateByRename();
        log.compress(".2");
        log.append(C);
        assertFollowed(A + B + C);
    }

    @ParameterizedTest
    @CsvSource({".1.bak", ".orig"})
    void doesNotCountARotatedFileAgainAfterAnEditThatKeptABackup(String backupSuffix) throws IOException {
        log.append(A);
        assertFollowed(A);
        log.rotateByRename();
        log.append(B);
        assertFollowed(A + B);
        Files.move(log.getPath(".1"), log.getPath(backupSuffix));
        log.appendTo(".1", A.toUpperCase(Locale.ROOT));
        assertFollowed(A + B);
    }

    /** logrotate's {@code renamecopy} fills {@code .1} after the live file is new, and then deletes the oldest file. */
    @Test
    void newestRotationIsNoEditOfADeletedOlderOne() throws IOException {
        for (String lines : new String[] {A, B}) {
            log.append(lines);
            follower.pollUntilIdle();
            log.rotateByRename();
        }
        log.append("live\n");
        assertFollowed(A + B + "live\n");
        follower.close();
        Files.delete(log.getPath(".2"));
        Files.move(log.getPath(".1"), log.getPath(".2"));
        log.appendTo(".1", C);
        assertFollowed(A + B + C + "live\n");
    }

    @Test
    void newRotationIsNoEditOfAFileThatWasRenamedByHand() throws IOException {
        log.append(A);
        assertFollowed(A);
        log.rotateByRename();
        log.append(B);
        assertFollowed(A + B);
        follower.close();
        Files.move(log.getPath(".1"), log.getPath("-incident"));
        log.appendTo(".1", C);
        assertFollowed(A + B + C);
    }

    @Test
    void stopsAtARewrittenFileThatHadUnshippedLines() throws IOException {
        log.append(A);
        assertFollowed(A);
        log.append(B);
        log.rotateByRename();
        follower.poll();
        follower.flush();
        follower.close();
        assertCounted(A);
        rewriteRotatedFile();
        assertThatThrownBy(follower::pollUntilIdle).hasMessageContainingAll("access.log.1", "has replaced");
        assertCounted(A);
    }

    @Test
    void stopsAtACopyThatWasContinuedInAnotherDirectory() throws IOException {
        configure("format=combined", false);
        log.append(createRequests("/common") + createRequests("/here"));
        follower.pollUntilIdle();
        follower.close();
        log.rotateByRename();
        log.append(createRequests("/common") + createRequests("/elsewhere"));
        log.rotateByRename();
        assertThatThrownBy(follower::pollUntilIdle).hasMessageContainingAll("access.log.1", "access.log.2");
        assertThat(site.getKeys()).hasSize(40);
    }

    /** Acts as {@code sed -i} in a script that masks the client addresses. */
    private void rewriteRotatedFile() throws IOException {
        log.appendTo(".edited", Files.readString(log.getPath(".1")).toUpperCase(Locale.ROOT));
        Files.move(log.getPath(".edited"), log.getPath(".1"), StandardCopyOption.REPLACE_EXISTING);
    }

    private static String createRequests(String path) {
        return IntStream.range(10, 30)
                .mapToObj(second -> "192.0.2.1 - - [01/Jan/2027:00:00:%d +0000] \"GET %s HTTP/1.1\" 200 1 \"-\" \"-\"\n"
                        .formatted(second, path))
                .collect(Collectors.joining());
    }
}
