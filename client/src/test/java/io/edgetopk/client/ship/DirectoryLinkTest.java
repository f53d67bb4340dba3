package io.edgetopk.client.ship;

import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A followed path whose directory is a link that a deployment moves. */
class DirectoryLinkTest extends ShipTestBase {
    private Path link;
    private boolean startsAtEnd;

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void finishesThePreviousTargetAndFollowsTheNext(boolean isDown, boolean isCopied) throws Exception {
        rotationWait = Duration.ZERO;
        link = Files.createSymbolicLink(directory.resolve("current"), directory.resolve("logs"));
        log.append(A);
        FutureTask<Void> run = startFollowing();
        waitForLines(run, A);
        if (isDown) {
            stopFollowing(run);
        }
        log.append(B);
        Path next = Files.createDirectory(directory.resolve("next"));
        new TestLog(next.resolve("access.log")).append(isCopied ? A + B + C : C);
        Files.delete(link);
        Files.createSymbolicLink(link, next);
        if (isDown) {
            run = startFollowing();
        }
        waitForLines(run, A + B + C);
        stopFollowing(run);
        assertCounted(A + B + C);
    }

    @Test
    void followsThePreviousTargetWhileTheNextHasNoLog() throws Exception {
        rotationWait = Duration.ZERO;
        link = Files.createSymbolicLink(directory.resolve("current"), directory.resolve("logs"));
        log.append(A);
        FutureTask<Void> run = startFollowing();
        waitForLines(run, A);
        moveLink(link, Files.createDirectory(directory.resolve("next")));
        for (String lines : List.of(B, C, "d\n")) {
            log.append(lines);
            waitForLines(run, lines);
        }
        stopFollowing(run);
        assertCounted(A + B + C + "d\n");
    }

    @Test
    void reportsNoLagAfterTheDirectoryBecameALink() throws Exception {
        rotationWait = Duration.ofMinutes(5);
        link = directory.resolve("logs");
        log.append(A);
        FutureTask<Void> run = startFollowing();
        waitForLines(run, A);
        Files.createSymbolicLink(link, Files.move(link, directory.resolve("moved")));
        int skippedCount = site.getSenderReports().size() + 2;
        await().atMost(Duration.ofSeconds(30))
                .until(() -> site.getSenderReports().stream()
                        .skip(skippedCount)
                        .anyMatch(report -> report.lagMs() != null && report.lagMs() < 2000));
        stopFollowing(run);
        assertCounted(A);
    }

    @Test
    void logThatMovesBackWithItsLinkContinuesWhereItWas() throws Exception {
        rotationWait = Duration.ZERO;
        Path first = directory.resolve("logs");
        Path second = Files.createDirectory(directory.resolve("next"));
        link = Files.createSymbolicLink(directory.resolve("current"), first);
        Path source = first;
        for (String lines : List.of(A, B, C)) {
            Path target = lines.equals(B) ? second : first;
            if (!target.equals(source)) {
                Files.move(source.resolve("access.log"), target.resolve("access.log"));
                moveLink(link, target);
            }
            new TestLog(target.resolve("access.log")).append(lines);
            FutureTask<Void> run = startFollowing();
            waitForLines(run, lines);
            stopFollowing(run);
            source = target;
        }
        assertCounted(A + B + C);
    }

    @Test
    void startsAtTheEndOfTheFirstTargetOnly() throws Exception {
        rotationWait = Duration.ZERO;
        startsAtEnd = true;
        link = Files.createSymbolicLink(directory.resolve("current"), directory.resolve("logs"));
        log.append("");
        FutureTask<Void> run = startFollowing();
        await().atMost(Duration.ofSeconds(100))
                .until(() -> !site.getSenderReports().isEmpty());
        Path next = Files.createDirectory(directory.resolve("next"));
        new TestLog(next.resolve("access.log")).append(A);
        moveLink(link, next);
        waitForLines(run, A);
        stopFollowing(run);
        assertCounted(A);
    }

    @Test
    void followsTwoLinksThatAreSwapped() throws Exception {
        rotationWait = Duration.ZERO;
        Path green = Files.createDirectory(directory.resolve("green"));
        var greenLog = new TestLog(green.resolve("access.log"));
        link = Files.createSymbolicLink(directory.resolve("active"), directory.resolve("logs"));
        Path standby = Files.createSymbolicLink(directory.resolve("standby"), green);
        log.append(A);
        greenLog.append(B);
        FutureTask<Void> run = startFollowing(List.of(link, standby));
        waitForLines(run, A + B);
        moveLink(link, green);
        moveLink(standby, directory.resolve("logs"));
        log.append("c\n");
        greenLog.append("d\n");
        waitForLines(run, "c\nd\n");
        stopFollowing(run);
        log.append("e\n");
        greenLog.append("f\n");
        run = startFollowing(List.of(link, standby));
        waitForLines(run, "e\nf\n");
        stopFollowing(run);
        assertCounted(A + B + "c\nd\ne\nf\n");
    }

    @Test
    void readsAnOpenFileAfterItsDirectoryWasDeleted() throws Exception {
        link = directory.resolve("logs");
        log.append(A);
        FutureTask<Void> run = startFollowing();
        waitForLines(run, A);
        try (var writer = Files.newBufferedWriter(log.getPath(""), StandardOpenOption.APPEND)) {
            Files.delete(log.getPath(""));
            Files.delete(link);
            for (String lines : List.of(B, C)) {
                writer.write(lines);
                writer.flush();
                waitForLines(run, lines);
            }
        }
        stopFollowing(run);
        assertCounted(A + B + C);
    }

    @Test
    void continuesAfterTheDirectoryWasReplacedByALink() throws Exception {
        link = directory.resolve("logs");
        log.append(A);
        FutureTask<Void> run = startFollowing();
        waitForLines(run, A);
        stopFollowing(run);
        Files.createSymbolicLink(link, Files.move(link, directory.resolve("moved")));
        log.append(B);
        run = startFollowing();
        waitForLines(run, B);
        stopFollowing(run);
        assertCounted(A + B);
    }

    private static void moveLink(Path link, Path target) throws IOException {
        Files.move(Files.createSymbolicLink(Path.of(link + ".new"), target), link, StandardCopyOption.ATOMIC_MOVE);
    }

    private FutureTask<Void> startFollowing() {
        return startFollowing(List.of(link));
    }

    private FutureTask<Void> startFollowing(List<Path> directories) {
        configure("format=keys", startsAtEnd);
        var run = new FutureTask<Void>(() -> {
            shipper.followFiles(
                    directories.stream().map(path -> path.resolve("access.log")).toList());
            return null;
        });
        new Thread(run).start();
        return run;
    }

    private void stopFollowing(FutureTask<Void> run) throws Exception {
        shipper.requestStop();
        run.get();
    }

    private void waitForLines(FutureTask<Void> run, String lines) {
        await().atMost(Duration.ofSeconds(100))
                .until(() ->
                        run.isDone() || site.getKeys().containsAll(lines.lines().toList()));
    }
}
