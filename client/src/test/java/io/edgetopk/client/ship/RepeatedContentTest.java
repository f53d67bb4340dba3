package io.edgetopk.client.ship;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.edgetopk.client.FakeSite.Fault;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files that repeat another generation, and files whose names or inodes misstate which generation they have. */
class RepeatedContentTest extends ShipTestBase {
    private static final String MANY_LINES = IntStream.range(0, 50)
            .mapToObj(index -> TestLog.createLines("line " + index))
            .collect(Collectors.joining());

    /** The archive can be seen empty, with its header only, or with some lines. */
    @ParameterizedTest
    @ValueSource(ints = {0, 10, 100, 2000})
    void ignoresAnArchiveThatIsWrittenFromATemporaryName(int writtenSize) throws IOException {
        log.append(A);
        assertFollowed(A);
        log.append(MANY_LINES);
        Path temporary = Files.move(log.getPath(""), log.getPath(".2027-01-09.0123.tmp"));
        byte[] archive = TestLog.gzip((A + MANY_LINES).getBytes(UTF_8));
        Files.write(log.getPath(".2027-01-09.0.gz"), Arrays.copyOf(archive, writtenSize));
        log.append(C);
        assertFollowed(A + MANY_LINES + C);
        Files.write(log.getPath(".2027-01-09.0.gz"), archive);
        assertFollowed(A + MANY_LINES + C);
        Files.delete(temporary);
        assertFollowed(A + MANY_LINES + C);
        assertThat(notices).isEmpty();
    }

    /** The truncation gives the new live file the old inode, as the reuse of a freed one does. */
    @Test
    void prefersTheTemporaryNameToItsPartialArchiveWhenTheLiveInodeIsUnchanged() throws IOException {
        log.append(MANY_LINES);
        assertFollowed(MANY_LINES);
        follower.close();
        log.copyTo(".2027-01-09.0123.tmp");
        log.truncate();
        log.writePartialArchive(".2027-01-09.0123.tmp", ".2027-01-09.0.gz");
        assertFollowed(MANY_LINES);
        Files.write(log.getPath(".2027-01-09.0.gz"), TestLog.gzip(MANY_LINES.getBytes(UTF_8)));
        Files.delete(log.getPath(".2027-01-09.0123.tmp"));
        log.append(C);
        assertFollowed(MANY_LINES + C);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ignoresADatedCopyAlsoAfterItsOriginalWasDeleted(boolean usesCopy) throws IOException {
        log.append(A);
        assertFollowed(A);
        follower.close();
        log.copyTo(".2027-01-09");
        log.append(B);
        if (usesCopy) {
            log.rotateByCopy();
        } else {
            log.rotateByRename();
        }
        assertFollowed(A + B);
        follower.close();
        Files.delete(log.getPath(".1"));
        log.append(C);
        log.rotateByRename();
        assertFollowed(A + B + C);
    }

    @Test
    void continuesInALiveFileThatWasCopiedToAnotherDisk() throws IOException {
        log.append(A);
        assertFollowed(A);
        follower.close();
        log.relocateFiles();
        log.append(B);
        assertFollowed(A + B);
        assertThat(notices).isEmpty();
    }

    @Test
    void continuesInALiveFileThatWasReplacedOrRestored() throws IOException {
        log.append(A);
        assertFollowed(A);
        log.replaceWithCopy("");
        log.append(B);
        assertFollowed(A + B);
        follower.close();
        Files.delete(log.getPath(""));
        assertFollowed(A + B);
        log.append(A + B + C);
        assertFollowed(A + B + C);
    }

    @Test
    void recognizesOneLineByItsTime() throws IOException {
        configure("format=combined", false);
        String line = "192.0.2.1 - - [07/Jan/2027:00:00:00 +0000] \"GET %s HTTP/1.1\" 200 1\n";
        log.append(line.formatted("/a"));
        assertFollowed("/a");
        follower.close();
        log.relocateFiles();
        log.append(line.formatted("/b"));
        assertFollowed("/a\n/b");
    }

    @Test
    void readsGenerationsWhoseIndexesGrowWithTime() throws IOException {
        log.append(A);
        assertFollowed(A);
        follower.close();
        Files.move(log.getPath(""), log.getPath(".1"));
        log.appendTo(".2", B);
        log.append(C);
        assertFollowed(A + B + C);
    }

    @Test
    void readsAnArchiveBesideADecompressedFileOfAnotherGeneration() throws IOException {
        log.appendTo(".1", A);
        log.append("");
        assertFollowed("");
        follower.close();
        log.append(B);
        Files.write(log.getPath(".1.gz"), TestLog.gzip(B.getBytes(UTF_8)));
        log.truncate();
        assertFollowed(B);
    }

    @Test
    void leavesOutAnOldGenerationThatAppearsDuringARotation() throws IOException {
        log.append(B);
        assertFollowed(B);
        log.rotateByRename();
        Files.setLastModifiedTime(Files.writeString(log.getPath(".5"), A), FileTime.fromMillis(0));
        assertFollowed(B);
        assertThat(notices).singleElement().asString().contains("access.log.5 is left out");
    }

    /** An interrupted {@code copytruncate} and two generations that start alike leave the same directory. */
    @Test
    void stopsAtACopyThatIsWhereARotationLeavesAGeneration() throws IOException {
        log.append("");
        assertFollowed("");
        follower.close();
        log.append(A);
        log.copyToRotatedFile();
        log.append(B);
        log.rotateByCopy();
        assertThatThrownBy(follower::pollUntilIdle).hasMessageContainingAll("access.log.1", "access.log.2", "Move");
        assertCounted("");
        follower.close();
        Files.delete(log.getPath(".2"));
        assertFollowed(A + B);
    }

    /** A restore from a backup leaves such a file, and so does a reboot after the log's disk has failed a write. */
    @Test
    void stopsAtALiveFileThatHasLostShippedLines() throws IOException {
        String lines = A + B + C + TestLog.createLines("d") + TestLog.createLines("e");
        log.append(lines + TestLog.createLines("lost"));
        assertFollowed(lines + TestLog.createLines("lost"));
        follower.close();
        log.truncate();
        log.append(lines + TestLog.createLines("next"));
        assertThatThrownBy(follower::pollUntilIdle).hasMessageContainingAll("access.log starts like", "120 lines");
        assertCounted(lines + TestLog.createLines("lost"));
    }

    @Test
    void shipsNothingOfAnIncompleteArchiveOfAShippedFile() throws IOException {
        log.appendTo(".1", MANY_LINES);
        shipFile(".1");
        log.writePartialArchive(".1", ".1.gz");
        shipFile(".1.gz");
        assertCounted(MANY_LINES);
        assertThat(notices).singleElement().asString().contains("access.log.1.gz is left out");
    }

    @Test
    void shipsNothingOfACopyThatIsShorterThanAFingerprint() throws IOException {
        log.append(A);
        log.copyTo(".2027-01-09");
        log.append(MANY_LINES);
        shipFile("");
        shipFile(".2027-01-09");
        assertCounted(A + MANY_LINES);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void continuesInAnArchiveInAnotherDirectory(boolean wasFollowed) throws IOException {
        log.append(A);
        if (wasFollowed) {
            assertFollowed(A);
            follower.close();
        } else {
            shipFile("");
        }
        log.append(B);
        log.rotateByRename();
        log.compress(".1");
        Path archive = Files.move(log.getPath(".1.gz"), directory.resolve("access.log.1.gz"));
        log.append(C);
        for (int run = 0; run < 2; run++) {
            shipFile("");
            shipper.shipFile(archive, false);
            assertCounted(A + B + C);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "a\n"})
    void continuesAFollowedFileUnderAnyName(String followedLines) throws IOException {
        log.append(followedLines);
        assertFollowed(followedLines);
        follower.close();
        log.append("b\n");
        Path renamed = Files.move(log.getPath(""), log.getPath("").resolveSibling("access.1.log"));
        log.append("c\n");
        shipper.shipFile(renamed, false);
        shipFile("");
        assertCounted(followedLines + "b\nc\n");
    }

    @Test
    void refusesAnEqualFileOfAnotherLogUnlessAskedToCountAgain() throws IOException {
        log.append(A);
        shipFile("");
        Path other = Files.writeString(log.getPath("").resolveSibling("other.log"), A);
        assertThatThrownBy(() -> shipper.shipFile(other, false)).hasMessageContainingAll("access.log", "--again");
        assertCounted(A);
        shipper.shipFile(other, true);
        shipper.shipFile(other, false);
        shipFile("");
        assertCounted(A + A);
    }

    /** A run asks the site about the pending batch of an earlier run after it has read the file's first bytes. */
    @Test
    void findsTheStateOfAFileWhoseFirstLineIsCompletedDuringTheRun() throws IOException {
        log.append("a");
        site.setFaults(() -> Fault.REFUSE);
        assertThatThrownBy(() -> shipFile("")).hasMessageContaining("503");
        site.setFaults(() -> {
            site.setFaults(() -> Fault.NONE);
            try {
                log.append("1\nb\n");
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            return Fault.NONE;
        });
        shipFile("");
        shipFile("");
        assertCounted("a1\nb\n");
    }

    /** The shell writes the name, which a JVM in the POSIX locale cannot encode. */
    @Test
    void ignoresAnUnrelatedArchiveWithANonAsciiName() throws Exception {
        Process shell = new ProcessBuilder("sh", "-c", "echo > \"$(printf 'm\\303\\274nchen.log.2.gz')\"")
                .directory(log.getPath("").getParent().toFile())
                .start();
        assertThat(shell.waitFor()).isZero();
        log.append(A);
        assertFollowed(A);
    }
}
