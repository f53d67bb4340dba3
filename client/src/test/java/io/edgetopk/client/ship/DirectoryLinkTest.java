package io.edgetopk.client.ship;

import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A followed path whose directory is a link that a deployment moves. */
class DirectoryLinkTest extends ShipTestBase {
    private Path link;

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

    private FutureTask<Void> startFollowing() throws IOException {
        configure("format=keys", false);
        var run = new FutureTask<Void>(() -> {
            shipper.followFiles(List.of(link.resolve("access.log")));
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
