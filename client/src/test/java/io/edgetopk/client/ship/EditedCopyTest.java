package io.edgetopk.client.ship;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Locale;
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
        assertHeld(A + B, "access.log.1");
        log.rotateByRename();
        log.compress(".2");
        log.append(C);
        assertHeld(A + B + C, "access.log.2.gz");
        ignoreFile(".2.gz");
        assertComplete(A + B + C);
    }

    @ParameterizedTest
    @CsvSource({".1.bak", ".orig", "-unmasked"})
    void doesNotCountARotatedFileAgainAfterAnEditThatKeptABackup(String backupSuffix) throws IOException {
        log.append(A);
        assertFollowed(A);
        log.rotateByRename();
        log.append(B);
        assertFollowed(A + B);
        Files.move(log.getPath(".1"), log.getPath(backupSuffix));
        log.appendTo(".1", A.toUpperCase(Locale.ROOT));
        assertHeld(A + B, "access.log.1");
    }

    @Test
    void holdsARotatedFileThatAppearsWithoutARotation() throws IOException {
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
        assertHeld(A + B + "live\n", "access.log.1");
        adoptFile(".1");
        assertComplete(A + B + C + "live\n");
    }

    @Test
    void holdsARewrittenFileThatHadUnshippedLines() throws IOException {
        log.append(A);
        assertFollowed(A);
        log.append(B);
        log.rotateByRename();
        follower.watch();
        follower.close();
        assertCounted(A);
        rewriteRotatedFile();
        assertHeld(A, "access.log.1", "access.log.1"); // The original is missing, and the new file is held.
    }

    @Test
    void holdsACopyThatWasContinuedInAnotherDirectory() throws IOException {
        configure("format=combined", false);
        log.append(createRequests("/common") + createRequests("/here"));
        follower.pollUntilIdle();
        follower.close();
        log.rotateByRename();
        log.append(createRequests("/common") + createRequests("/elsewhere"));
        log.rotateByRename();
        assertHeld(listKeys("/common", "/here"), "access.log.1");
    }

    @Test
    void holdsAFileThatWasEditedDuringItsRotation() throws IOException {
        log.append(A);
        assertFollowed(A);
        follower.close();
        log.rotateByRename();
        rewriteRotatedFile();
        log.append(B);
        assertHeld(A + B, "access.log", "access.log.1");
        ignoreFile("");
        ignoreFile(".1");
        log.append(C);
        assertComplete(A + B + C);
    }

    @Test
    void holdsAnOlderFileThatWasEditedBetweenRotations() throws IOException {
        log.append(A);
        assertFollowed(A);
        log.rotateByRename();
        log.append(B);
        assertFollowed(A + B);
        follower.close();
        rewriteRotatedFile();
        log.rotateByRename();
        log.append(C);
        log.rotateByRename();
        assertHeld(A + B + C, "access.log.3");
    }

    @Test
    void holdsAnEditedOldestFileAfterAnUnseenRotationOfAnEmptyLog() throws IOException {
        log.append(A);
        assertFollowed(A);
        log.rotateByRename();
        assertFollowed(A);
        follower.close();
        rewriteRotatedFile();
        log.rotateByCopy();
        assertHeld(A, "access.log.2");
    }

    /** Acts as {@code sed -i} in a script that masks the client addresses. */
    private void rewriteRotatedFile() throws IOException {
        log.appendTo(".edited", Files.readString(log.getPath(".1")).toUpperCase(Locale.ROOT));
        Files.move(log.getPath(".edited"), log.getPath(".1"), StandardCopyOption.REPLACE_EXISTING);
    }

    @Test
    void retentionOfAFileThatWasFoundAfterANewerOneHoldsNothing() throws IOException {
        log.append(A);
        assertComplete(A);
        log.rotateByRename();
        assertComplete(A);
        follower.close();
        log.appendTo(".2", B);
        assertHeld(A, "access.log.2");
        adoptFile(".2");
        assertComplete(A + B);
        follower.close();
        log.append(C);
        log.rotateByCopy();
        Files.delete(log.getPath(".3"));
        assertComplete(A + B + C);
    }
}
