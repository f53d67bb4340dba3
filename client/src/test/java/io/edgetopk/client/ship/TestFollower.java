package io.edgetopk.client.ship;

import io.edgetopk.client.SiteClient;
import io.edgetopk.client.ship.FileCursor.Result;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** A {@link Follower} that the test polls, so that the test decides what happens between two polls. */
final class TestFollower implements Closeable {
    private final SiteClient site;
    private final ShipSettings settings;
    private final List<Path> arguments;
    private Follower follower;

    TestFollower(SiteClient site, ShipSettings settings, Path... arguments) {
        this.site = site;
        this.settings = settings;
        this.arguments = List.of(arguments);
    }

    /** Looks at the files without the site. It starts from the saved state, unless it is running. */
    void watch() throws IOException {
        if (follower == null) {
            var statistics = new ShipStatistics(settings.noticeListener());
            follower = new Follower(site, new FileTable(settings.stateDirectory()), arguments, settings, statistics);
        }
        boolean isComplete = false;
        while (!isComplete) {
            isComplete = follower.getWatcher().poll(true);
        }
    }

    /** Returns false if there was nothing to do. */
    boolean poll() throws IOException {
        watch();
        return follower.shipRound() != Result.IDLE;
    }

    void pollUntilIdle() throws IOException {
        watch();
        follower.reportSenders();
        for (int idleCount = 0; idleCount < 2; ) {
            idleCount = poll() ? 0 : idleCount + 1;
        }
    }

    /** Returns the messages about the files that are held or missing. */
    List<String> listProblems() throws IOException {
        return new HeldFiles(settings.stateDirectory()).listProblems();
    }

    void adoptHeldFiles() throws IOException {
        pollUntilIdle();
        for (String problem : listProblems()) {
            if (problem.contains(" is held: ")) {
                new HeldFiles(settings.stateDirectory()).adoptFile(Path.of(problem.substring(0, problem.indexOf(' '))));
            }
        }
    }

    int getOpenFileCount() {
        return follower.getWatcher().getCursors().size();
    }

    void reportSenders() throws IOException {
        follower.reportSenders();
    }

    /** Stops without any further write, as a crash does. */
    @Override
    public void close() throws IOException {
        if (follower != null) {
            follower.close();
            follower = null;
        }
    }
}
