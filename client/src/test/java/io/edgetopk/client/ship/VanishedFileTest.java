package io.edgetopk.client.ship;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.edgetopk.client.FakeSite.Fault;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Generations that leave the followed directory, or become unreadable, before they are shipped. */
class VanishedFileTest extends ShipTestBase {
    @ParameterizedTest
    @EnumSource(names = {"REFUSE", "LOSE_ACK"})
    void unacknowledgedBatchSurvivesItsFile(Fault fault) throws IOException {
        failBatch(fault);
        Files.delete(log.getPath(""));
        log.append(C);
        assertFollowed(A + B + C);
    }

    @Test
    void tornCopyOfABatchIsReadFromTheLogAgain() throws IOException {
        failBatch(Fault.REFUSE);
        List<Path> copies = TestLog.listDirectory(directory.resolve("state")).stream()
                .filter(file -> file.toString().endsWith(".batch"))
                .toList();
        assertThat(copies).hasSize(1);
        byte[] bytes = Files.readAllBytes(copies.get(0));
        bytes[bytes.length - 2] ^= 1;
        Files.write(copies.get(0), bytes);
        assertFollowed(A + B);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stopsAtUnshippedLinesInAnUnsupportedArchive(boolean isDown) throws IOException {
        log.append(A);
        assertFollowed(A);
        if (isDown) {
            follower.close();
        } else {
            rotateToXz("-20270107"); // The follower has this generation open, and not the next.
        }
        log.append(B);
        String content = Files.readString(log.getPath(""));
        rotateToXz("-20270108");
        log.append(C);
        assertThatThrownBy(follower::pollUntilIdle).hasMessageContainingAll("access.log-20270108.xz", "Decompress");
        follower.close();
        Files.setLastModifiedTime(
                Files.writeString(log.getPath("-20270108"), content),
                Files.getLastModifiedTime(log.getPath("-20270108.xz")));
        Files.delete(log.getPath("-20270108.xz"));
        assertFollowed(A + B + C);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void continuesPastUnsupportedArchivesOfShippedLines(boolean isDown) throws IOException {
        String expected = "";
        for (int day = 1; day <= 4; day++) {
            log.append("day " + day + "\n");
            expected += "day " + day + "\n";
            assertFollowed(expected);
            if (isDown) {
                follower.close();
            }
            rotateToXz("-2027010" + day);
            if (!isDown) { // Some compressors do not keep the modification time.
                log.setClock(FileStatus.read(log.getPath("")).modifiedNs() + 100_000_000_000L);
                log.touch("-2027010" + day + ".xz");
                log.setClock(FileStatus.read(log.getPath("")).modifiedNs());
            }
        }
        assertFollowed(expected);
    }

    @Test
    void openGenerationExplainsOnlyOneUnsupportedArchive() throws IOException {
        log.append(A);
        assertFollowed(A);
        rotateToXz("-20270107");
        log.append(B);
        assertFollowed(A + B);
        rotateToXz("-20270108");
        log.append(C);
        rotateToXz("-20270109");
        assertThatThrownBy(follower::pollUntilIdle).hasMessageContaining("access.log-20270109.xz");
    }

    @Test
    void stopsAtAnUnsupportedArchiveThatWasWrittenWithoutALiveCursor() throws IOException {
        log.append(A);
        assertFollowed(A);
        rotateToXz("-20270107");
        Files.delete(log.getPath(""));
        assertFollowed(A);
        follower.close();
        assertFollowed(A);
        follower.close();
        log.append(B);
        rotateToXz("-20270108");
        assertThatThrownBy(follower::pollUntilIdle).hasMessageContaining("access.log-20270108.xz");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stopsAtTheUnsupportedArchiveOfATruncation(boolean isDown) throws IOException {
        log.append(A);
        assertFollowed(A);
        if (isDown) {
            follower.close();
        }
        log.append(B);
        copyAndTruncateToXz();
        assertThatThrownBy(follower::pollUntilIdle).hasMessageContaining("access.log.1.xz");
    }

    @ParameterizedTest
    @CsvSource({"pods, _8080", "pods, .8080", "pods, -2", "logs, _8080"})
    void numberedSiblingOfALinkTargetIsAnotherLog(String directoryName, String suffix) throws IOException {
        var target = new TestLog(
                Files.createDirectories(directory.resolve(directoryName)).resolve("access_log"));
        Files.createSymbolicLink(log.getPath(""), target.getPath(""));
        target.appendTo(suffix, "");
        target.append(A);
        assertFollowed(A);
        target.appendTo(suffix, B);
        assertFollowed(A);
    }

    /** The new generation repeats the header, which is all that the cursor knows of the old one. */
    @Test
    void stopsAtAnUnsupportedArchiveAlthoughTheLiveFileStartsAlike() throws IOException {
        configure("format=csv", false);
        log.append("key\n");
        assertFollowed("");
        follower.close();
        log.append(A);
        writeXzArchive(".1");
        log.touch(".1.xz");
        log.truncate();
        log.append("key\n" + B);

        assertThatThrownBy(follower::pollUntilIdle).hasMessageContaining("access.log.1.xz");
    }

    /** As logrotate's {@code renamecopy} does. */
    @Test
    void growingCopyOfALinkTargetsTemporaryFileCountsOnce() throws IOException {
        var target =
                new TestLog(Files.createDirectory(directory.resolve("data")).resolve("www.log"));
        Files.createSymbolicLink(log.getPath(""), target.getPath(""));
        target.append(A + B);
        assertFollowed(A + B);
        Files.move(target.getPath(""), target.getPath(".tmp"));
        target.append(C);
        target.appendTo(".1", A);
        assertFollowed(A + B + C);
        target.appendTo(".1", B);
        assertFollowed(A + B + C);
        Files.delete(target.getPath(".tmp"));
        assertFollowed(A + B + C);
    }

    @ParameterizedTest
    @ValueSource(strings = {"_8080.20270109", ".202612"})
    void siblingWithAnotherFormOfDateIsAnotherLog(String suffix) throws IOException {
        var target =
                new TestLog(Files.createDirectory(directory.resolve("data")).resolve("access_log"));
        Path link = Files.createSymbolicLink(log.getPath(""), target.getPath(".20270108"));
        target.appendTo(".20270108", A);
        assertFollowed(A);
        target.appendTo(suffix, B);
        target.appendTo(".20270109", C);
        Files.delete(link);
        Files.createSymbolicLink(link, target.getPath(".20270109"));
        follower.close();
        Files.delete(target.getPath(".20270108"));
        assertFollowed(A + C);
    }

    @Test
    void portAfterADateIsNoTimeOfDay() {
        assertThat(RotationNames.isDatedSibling(Path.of("/log.20270108.8080"), Path.of("/log.20270109.8443")))
                .isFalse();
        assertThat(RotationNames.isDatedSibling(Path.of("/log.2027-01-08-2330"), Path.of("/log.2027-01-09-0000.gz")))
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource({
        "2026-40, 2026-41, true",
        "20270108.8080, 20270109.8080, true",
        "20270108.1935, 20270109.8080, false",
    })
    void recognizesWeeksAndPorts(String suffix, String otherSuffix, boolean expected) {
        assertThat(RotationNames.isDatedSibling(Path.of("/log." + suffix), Path.of("/log." + otherSuffix)))
                .isEqualTo(expected);
    }

    @Test
    void earlierDateAfterAClockChangeIsNew() throws IOException {
        var target =
                new TestLog(Files.createDirectory(directory.resolve("data")).resolve("access_log"));
        target.appendTo(".2026-10-25-0255", A);
        Path link = Files.createSymbolicLink(log.getPath(""), target.getPath(".2026-10-25-0255"));
        assertFollowed(A);
        follower.close();
        target.appendTo(".2026-10-25-0205", B);
        target.appendTo(".2026-10-25-0220", C);
        Files.delete(link);
        Files.createSymbolicLink(link, target.getPath(".2026-10-25-0220"));
        assertFollowed(A + B + C);
    }

    @Test
    void earlierDatedFileThatIsEditedDuringAStopIsNotNew() throws IOException {
        var target =
                new TestLog(Files.createDirectory(directory.resolve("data")).resolve("access_log"));
        target.appendTo(".20270107", A);
        target.appendTo(".20270108", B);
        Path link = Files.createSymbolicLink(log.getPath(""), target.getPath(".20270108"));
        assertFollowed(B);
        follower.close();
        Files.delete(target.getPath(".20270107"));
        target.appendTo(".20270107", "edited\n");
        target.appendTo(".20270109", C);
        Files.delete(link);
        Files.createSymbolicLink(link, target.getPath(".20270109"));
        assertFollowed(B + C);
    }

    @Test
    void rotationsOfADatedTargetKeepTheirOrder() throws IOException {
        configure("format=csv", false);
        var target =
                new TestLog(Files.createDirectory(directory.resolve("data")).resolve("events.csv.20270108"));
        Files.createSymbolicLink(log.getPath(""), target.getPath(""));
        target.append("");
        assertFollowed("");
        follower.close();
        for (String text : List.of("key\n" + A, B)) {
            target.append(text);
            target.rotateByCopy();
        }
        assertFollowed(A + B);
    }

    @Test
    void linkThatAppearsAfterTheFirstStartLeavesOutTheEarlierDates() throws IOException {
        var target =
                new TestLog(Files.createDirectory(directory.resolve("data")).resolve("access_log"));
        target.appendTo(".20270107", A);
        assertFollowed("");
        target.appendTo(".20270108", B);
        Files.createSymbolicLink(log.getPath(""), target.getPath(".20270108"));
        assertFollowed(B);
    }

    @Test
    void oldArchiveInAnotherFormatDoesNotStopAQuietLog() throws IOException {
        log.append(A);
        assertFollowed(A);
        follower.close();
        log.append(B);
        writeXzArchive(".5");
        log.touch(".5.xz");
        assertFollowed(A + B);
    }

    @Test
    void archiveInAnotherFormatOfALogThatWasShippedInTwoBatchesIsNoError() throws IOException {
        log.append(A);
        assertFollowed(A);
        log.append(B);
        assertFollowed(A + B);
        follower.close();
        rotateToXz(".1");
        log.append(C);
        assertFollowed(A + B + C);
    }

    /** The archives are the output of xz and bzip2 for no input. */
    @ParameterizedTest
    @CsvSource({
        "xz, fd377a585a000004e6d6b446000000001cdf44211fb6f37d010000000004595a",
        "bz2, 425a683917724538509000000000"
    })
    void emptyArchiveInAnotherFormatIsNoError(String extension, String hexContent) throws IOException {
        log.append(A);
        assertFollowed(A);
        follower.close();
        rotateToXz(".2");
        Files.write(log.getPath(".1." + extension), HexFormat.of().parseHex(hexContent));
        log.touch(".1." + extension);
        log.append(B);
        assertFollowed(A + B);
    }

    /** As {@code cronolog --symlink} does. */
    @ParameterizedTest
    @CsvSource({"data, access.log, false", "data, access.log, true", "logs, www.log, true"})
    void readsEachDatedFileThatALinkHasNamed(String directoryName, String name, boolean isDown) throws IOException {
        var target = new TestLog(
                Files.createDirectories(directory.resolve(directoryName)).resolve(name));
        target.appendTo("-20270101", "old\n");
        target.appendTo("-20270102", A);
        Files.createSymbolicLink(log.getPath(""), target.getPath("-20270102"));
        assertFollowed(A);
        if (isDown) {
            follower.close();
        }
        target.appendTo("-20270102", "rest\n");
        target.appendTo("-20270103", B);
        target.appendTo("-20270104", C);
        Files.delete(log.getPath(""));
        Files.createSymbolicLink(log.getPath(""), target.getPath("-20270104"));
        assertFollowed(A + "rest\n" + B + C);
    }

    @Test
    void incompleteArchiveWithLessThanAFingerprintOfShippedLinesIsNotNew() throws IOException {
        log.append(A + B);
        assertFollowed(A + B);
        log.rotateByRename();
        log.append(C);
        assertFollowed(A + B + C);
        follower.close();
        log.writePartialArchive(".1", ".2.gz");
        Files.delete(log.getPath(".1"));
        Files.move(log.getPath(""), log.getPath(".1"));
        log.append("");

        assertFollowed(A + B + C);
    }

    @Test
    void shipsTheReadableLinesOfAnIncompleteArchive() throws IOException {
        log.append(A);
        assertFollowed(A);
        follower.close();
        log.rotateByRename();
        for (int index = 0; index < 500; index++) {
            log.append(TestLog.createLines("line " + index));
        }
        log.rotateByRename();
        log.writePartialArchive(".1", ".1.gz");
        Files.delete(log.getPath(".1"));
        var readable = new ByteArrayOutputStream();
        try (var input = new GZIPInputStream(Files.newInputStream(log.getPath(".1.gz")))) {
            assertThatThrownBy(() -> input.transferTo(readable)).isInstanceOf(EOFException.class);
        }
        String text = readable.toString(StandardCharsets.UTF_8);

        assertFollowed(A + text.substring(0, text.lastIndexOf('\n') + 1));
    }

    @ParameterizedTest
    @CsvSource({"'', ''", "'', .80", "'', -20270101", "-20270102, -20270101"})
    void refusesALinkToARotationOfAnotherLinksTarget(String suffix, String otherSuffix) throws IOException {
        log.appendTo(suffix, A);
        log.appendTo(otherSuffix, B);
        List<Path> links = List.of(
                Files.createSymbolicLink(directory.resolve("main.log"), log.getPath(suffix)),
                Files.createSymbolicLink(directory.resolve("admin.log"), log.getPath(otherSuffix)));
        shipper.requestStop();
        assertThatThrownBy(() -> shipper.followFiles(links)).hasMessageContaining("would count twice");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsTheRotationsOfALinkTarget(boolean isDown) throws IOException {
        var target =
                new TestLog(Files.createDirectory(directory.resolve("pods")).resolve("0.log"));
        Files.createSymbolicLink(log.getPath(""), Path.of("../pods/0.log"));
        target.append("old\n");
        target.rotateByRename();
        target.append("a\n");
        assertFollowed("a\n");
        if (isDown) {
            follower.close();
        }
        for (String line : List.of("b\n", "c\n", "d\n")) {
            target.append(line);
            target.rotateByRename();
            target.compress(".2");
        }
        target.append("e\n");
        assertFollowed("a\nb\nc\nd\ne\n");
    }

    /** The state of a version that did not list the target's directory has no cursor for the older files there. */
    @Test
    void leavesOutAnOldRotationOfALinkTargetThatHasNoCursor() throws IOException {
        var target =
                new TestLog(Files.createDirectory(directory.resolve("pods")).resolve("0.log"));
        Files.createSymbolicLink(log.getPath(""), target.getPath(""));
        target.appendTo(".hidden", "old\n");
        target.append("a\n");
        assertFollowed("a\n");
        follower.close();
        Files.move(target.getPath(".hidden"), target.getPath(".1"));
        assertFollowed("a\n");
    }

    /** logrotate gives that name to a file that is in the way, as after a failed compression or a change of its rule. */
    @Test
    void readsAGenerationThatLogrotateRenamedToABackup() throws IOException {
        log.appendTo(".hidden", "old\n");
        log.append(A);
        assertFollowed(A);
        follower.close();
        Files.move(log.getPath(".hidden"), log.getPath(".1-2026010100.backup"));
        log.rotateByCopy();
        log.append(B);
        log.rotateByCopy();
        Files.move(log.getPath(".1"), log.getPath(".1-2027010917.backup"));
        log.append(C);
        assertFollowed(A + B + C);
    }

    private void failBatch(Fault fault) throws IOException {
        log.append(A);
        assertFollowed(A);
        log.append(B);
        site.setFaults(() -> fault);
        assertThatThrownBy(follower::pollUntilIdle).hasMessageContaining("/v1/events");
        follower.close();
        site.setFaults(() -> Fault.NONE);
    }

    private void copyAndTruncateToXz() throws IOException {
        writeXzArchive(".1");
        log.touch(".1.xz");
        log.truncate();
    }

    private Path writeXzArchive(String suffix) throws IOException {
        return Files.write(log.getPath(suffix + ".xz"), new byte[] {(byte) 0xFD, '7', 'z', 'X', 'Z', 0});
    }

    private void rotateToXz(String suffix) throws IOException {
        Path archive = writeXzArchive(suffix);
        Files.setLastModifiedTime(archive, Files.getLastModifiedTime(log.getPath("")));
        Files.delete(log.getPath(""));
        log.append("");
    }
}
