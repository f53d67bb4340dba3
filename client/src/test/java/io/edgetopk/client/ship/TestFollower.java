package io.edgetopk.client.ship;

import io.edgetopk.client.SiteClient;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;

/** A {@link FileFollower} that the test polls, so that the test decides what happens between two polls. */
final class TestFollower implements Closeable {
    private final SenderFactory factory;
    private final Path path;
    private BatchSender sender;
    private FileFollower follower;

    TestFollower(SiteClient site, ShipSettings settings, Path path) {
        this.factory = new SenderFactory(site, settings);
        this.path = path;
    }

    /** Starts from the saved state, unless it is running. */
    boolean poll() throws IOException {
        if (follower == null) {
            var start = new FollowStart(factory, path);
            start.recordFiles();
            StateDirectory states = factory.openStateDirectory();
            sender = factory.createSender(path.toString(), states.getFollowState(path));
            follower = new FileFollower(
                    path,
                    sender,
                    start.loadCursors(),
                    start.readSaveTimeNs(states),
                    (status, filter) ->
                            new OneShotShipper(factory, () -> false).findShippedPosition(states, status, filter),
                    factory.settings());
            boolean hasWork = follower.poll();
            start.complete(states);
            return hasWork;
        }
        return follower.poll();
    }

    void flush() throws IOException {
        sender.finish();
    }

    void pollUntilIdle() throws IOException {
        boolean hasWork = true;
        while (hasWork) {
            hasWork = poll();
        }
        flush();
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
