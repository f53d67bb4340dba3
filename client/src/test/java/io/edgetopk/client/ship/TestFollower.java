package io.edgetopk.client.ship;

import io.edgetopk.client.SiteClient;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;

/** A {@link FileFollower} that the test polls, so that the test decides what happens between two polls. */
final class TestFollower implements Closeable {
    private final PipelineFactory factory;
    private final Path path;
    private LinePipeline<FollowCheckpoint> pipeline;
    private FileFollower follower;

    TestFollower(SiteClient site, ShipSettings settings, Path path) {
        this.factory = new PipelineFactory(site, settings, new ShipStatistics());
        this.path = path;
    }

    /** Starts from the saved state, unless it is running. */
    boolean poll() throws IOException {
        if (follower == null) {
            StateDirectory states = factory.openStateDirectory();
            BatchSender<FollowCheckpoint> sender = factory.createSender(path.toString(), states.getFollowState(path));
            FollowCheckpoint saved = sender.recover();
            pipeline = factory.createPipeline(sender);
            follower = new FileFollower(
                    path,
                    saved,
                    pipeline,
                    status -> new OneShotShipper(factory, () -> false).findShippedPosition(states, status),
                    factory.settings().rotationWait(),
                    factory::reportNotice);
        }
        return follower.poll();
    }

    void flush() throws IOException {
        pipeline.finish();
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
            pipeline.close();
            follower.close();
            follower = null;
        }
    }
}
