package io.edgetopk.client.ship;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.client.ClientOptions;
import io.edgetopk.client.FakeSite;
import io.edgetopk.client.SiteClient;
import io.edgetopk.client.format.WholeLineParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The test calls {@link FileFollower#poll} itself, so it decides what happens between two polls. */
@Timeout(60)
class FileFollowerTest {
    private static final ClientOptions OPTIONS = ClientOptions.createDefault();
    private static final String LONG_HEADER = "h".repeat(ReadPosition.FINGERPRINT_LENGTH) + "\n";

    @TempDir
    private Path directory;

    @AutoClose
    private final FakeSite site = new FakeSite();

    private final List<String> notices = new ArrayList<>();
    private Duration rotationWait = Duration.ofHours(1);
    private TestLog log;
    private StateFile stateFile;
    private LinePipeline pipeline;
    private FileFollower follower;

    @BeforeEach
    void createLog() throws IOException {
        log = new TestLog(Files.createDirectory(directory.resolve("logs")).resolve("access.log"));
    }

    /** Stops without any further write, as a crash does. */
    @AfterEach
    void stopFollower() throws IOException {
        if (follower != null) {
            pipeline.close();
            follower.close();
            stateFile.close();
            follower = null;
        }
    }

    @Test
    void waitsForTheFileAndForTheEndOfAPartialLine() throws IOException {
        assertCounted("");
        log.append("a");
        assertCounted("");
        log.append("1\nb");
        assertCounted("a1\n");
        stopFollower();
        log.append("2\r\n");
        assertCounted("a1\nb2\n");
    }

    @Test
    void leavesOutFilesThatWereRotatedBeforeTheFirstRun() throws IOException {
        log.append("old\n");
        log.rotateByRename();
        assertCounted("");
        log.append("a\n");
        log.rotateByRename();
        log.compress(".2");
        assertCounted("a\n");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsLateWritesToARenamedFile(boolean isDown) throws IOException {
        log.append("a\nhal");
        assertCounted("a\n");
        stopIf(isDown);
        log.rotateByRename();
        log.append("b\n");
        assertCounted("a\nb\n");
        stopIf(isDown);
        log.appendTo(".1", "f\nlate\n");
        assertCounted("a\nb\nhalf\nlate\n");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsEveryGenerationAfterSeveralRotationsWithCompression(boolean isDown) throws IOException {
        log.append("a\n");
        assertCounted("a\n");
        stopIf(isDown);
        for (String line : List.of("b\n", "c\n", "d\n")) {
            log.append(line);
            log.rotateByRename();
            log.compress(".1");
        }
        log.append("e\n");
        assertCounted("a\nb\nc\nd\ne\n");
        assertThat(notices).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"-20270107", ".2027-01-07_23", ".old"})
    void findsAFileThatWasRenamedWhileDown(String suffix) throws IOException {
        log.append("a\n");
        assertCounted("a\n");
        stopFollower();
        log.append("b\n");
        Files.move(log.getPath(""), log.getPath(suffix));
        log.append("c\n");
        assertCounted("a\nb\nc\n");
    }

    @Test
    void readsAFileThatWasMovedToAnotherDirectory() throws IOException {
        log.append("a\n");
        assertCounted("a\n");
        Path moved = Files.move(log.getPath(""), directory.resolve("moved"));
        log.append("b\n");
        assertCounted("a\nb\n");
        new TestLog(moved).append("late\n");
        assertCounted("a\nb\nlate\n");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void countsIdenticalGenerationsSeparately(boolean isDown) throws IOException {
        log.append("same\n");
        assertCounted("same\n");
        for (int generation = 2; generation <= 4; generation++) {
            stopIf(isDown);
            log.rotateByRename();
            log.compress(".2");
            log.append("same\n");
            assertCounted("same\n".repeat(generation));
        }
    }

    /** Truncation stands in for the reuse of an inode: the follower sees the same number with other content. */
    @Test
    void detectsAReusedInodeWhoseContentStartsAlike() throws IOException {
        log.append(LONG_HEADER);
        assertCounted(LONG_HEADER);
        stopFollower();
        log.append("a\n");
        log.rotateByCopy();
        log.compress(".1");
        log.append(LONG_HEADER + "b\nc\n");
        assertCounted(LONG_HEADER + "a\n" + LONG_HEADER + "b\nc\n");
    }

    @Test
    void reportsATruncationWithoutACopy() throws IOException {
        log.append(LONG_HEADER + "a\n");
        assertCounted(LONG_HEADER + "a\n");
        log.truncate();
        log.append(LONG_HEADER + "b\nc\n");
        assertCounted(LONG_HEADER + "a\n" + LONG_HEADER + "b\nc\n");
        assertThat(notices).singleElement().asString().contains("truncated", "after line 2");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void doesNotCountACopyTwiceWhenLinesFollowItBeforeTheTruncation(boolean isDown) throws IOException {
        log.append("a\n");
        log.touch("");
        assertCounted("a\n");
        log.copyToRotatedFile();
        stopIf(isDown);
        log.append("between\n");
        assertCounted("a\nbetween\n");
        stopIf(isDown);
        log.truncate();
        log.append("b\n");
        assertCounted("a\nbetween\nb\n");
        assertThat(notices).isEmpty();
    }

    /** logrotate gives an archive the time that the live file had before it was copied. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recognizesAnArchiveThatIsOlderThanItsCopy(boolean isDown) throws IOException {
        log.append("");
        assertCounted("");
        log.append("a\n");
        FileTime timeBeforeCopy = Files.getLastModifiedTime(log.getPath(""));
        log.rotateByCopy();
        assertCounted("a\n");
        stopIf(isDown);
        log.compress(".1");
        Files.setLastModifiedTime(log.getPath(".1.gz"), timeBeforeCopy);
        log.append("b\n");
        assertCounted("a\nb\n");
    }

    @Test
    void skipsTheLeadingNulsOfAWriterThatDoesNotAppend() throws IOException {
        log.append("a\n");
        assertCounted("a\n");
        log.rotateByCopy();
        log.writeAt(3_000_000, "b\n");
        assertCounted("a\nb\n");
        log.writeAt(3_000_002, "c\n");
        stopFollower();
        log.rotateByCopy();
        log.writeAt(3_000_004, "d\n");
        assertCounted("a\nb\nc\nd\n");
    }

    @Test
    void countsTheUnterminatedLastLineOfARotatedFileOnceItIsIdle() throws IOException {
        rotationWait = Duration.ZERO;
        log.append("a\nlast");
        assertCounted("a\n");
        log.rotateByRename();
        assertCounted("a\nlast\n");
    }

    @Test
    void ignoresOldArchivesThatAreTouched() throws IOException {
        log.append("old\n");
        log.rotateByRename();
        log.compress(".1");
        log.append("a\n");
        assertCounted("a\n");
        log.touch(".1.gz");
        log.rotateByRename();
        assertCounted("a\n");
    }

    static IntStream getSeeds() {
        IntStream seedsThatFoundBugs = IntStream.of(564, 640);
        return IntStream.concat(seedsThatFoundBugs, IntStream.range(0, Integer.getInteger("seeds", 40)));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("getSeeds")
    void countsEachLineOnceInARandomHistory(int seed) throws IOException {
        var random = new Random(seed * 0x9E3779B97F4A7C15L);
        rotationWait = random.nextBoolean() ? Duration.ZERO : rotationWait;
        boolean usesCopy = random.nextBoolean();
        String compressedSuffix = List.of(".1", ".2", ".none").get(random.nextInt(3));
        String header = List.of("", "header\n", LONG_HEADER).get(random.nextInt(3));
        var expected = new StringBuilder();
        log.append("");
        assertCounted("");
        for (int step = 0; step < 80; step++) {
            String line = "line " + step + "\n";
            switch (random.nextInt(8)) {
                case 0, 1, 2 -> {
                    String text = Files.size(log.getPath("")) == 0 ? header + line : line;
                    log.append(text);
                    expected.append(text);
                }
                case 3 -> {
                    if (usesCopy) {
                        log.copyToRotatedFile();
                        pollTimes(random.nextInt(3));
                        log.truncate();
                    } else {
                        log.rotateByRename();
                    }
                    pollTimes(random.nextInt(3));
                    log.compress(compressedSuffix);
                }
                case 4 -> {
                    if (!usesCopy && Files.exists(log.getPath(".1"))) {
                        log.appendTo(".1", line);
                        expected.append(line);
                    }
                }
                case 5 -> stopFollower();
                default -> pollTimes(1 + random.nextInt(4));
            }
        }
        assertCounted(expected.toString());
    }

    /** Restarts keep the resolver running, so that some truncations fall between two of its reads. */
    @Test
    void countsEachLineOnceWhileAnotherThreadCopiesAndTruncates() throws Exception {
        log.useSystemClock();
        log.append("");
        assertCounted("");
        var expected = new StringBuilder();
        var rotator = new FutureTask<Void>(() -> {
            var random = new Random(1);
            for (int generation = 0; generation < 90; generation++) {
                log.append("line " + generation + "\n");
                expected.append("line " + generation + "\n");
                Thread.sleep(25); // Longer than a tick of the file system's clock.
                log.copyToRotatedFile();
                LockSupport.parkNanos(random.nextInt(10_000_000));
                log.truncate();
            }
            return null;
        });
        new Thread(rotator).start();
        while (!rotator.isDone()) {
            pollTimes(2);
            stopFollower();
        }
        rotator.get();
        assertCounted(expected.toString());
    }

    private void stopIf(boolean isDown) throws IOException {
        if (isDown) {
            stopFollower();
        }
    }

    private void pollTimes(int count) throws IOException {
        for (int i = 0; i < count; i++) {
            getFollower().poll();
            pipeline.finish();
        }
    }

    private void assertCounted(String expectedLines) throws IOException {
        boolean hasWork = true;
        while (hasWork) {
            hasWork = getFollower().poll();
        }
        pipeline.finish();
        assertThat(site.getKeys().stream().sorted().toList())
                .isEqualTo(expectedLines.lines().sorted().toList());
    }

    private FileFollower getFollower() throws IOException {
        if (follower == null) {
            Path path = log.getPath("");
            var statistics = new ShipStatistics();
            var client = new SiteClient(site.getUrl(), OPTIONS);
            stateFile = StateFile.lock(
                    directory.resolve("state"), client.getStatus().logId(), path);
            var sender = new BatchSender(client, "test", stateFile, statistics, notice -> {});
            Checkpoint saved = sender.recover();
            pipeline = new LinePipeline(new WholeLineParser(), sender, statistics, notices::add);
            follower = new FileFollower(path, saved, pipeline, rotationWait, notices::add);
        }
        return follower;
    }
}
