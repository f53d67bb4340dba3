package io.edgetopk.benchmarks.load;

import io.edgetopk.workload.load.AnswerReaders;
import io.edgetopk.workload.load.Feeders;
import io.edgetopk.workload.load.InitialClusterState;
import io.edgetopk.workload.load.LoadSettings;
import io.edgetopk.workload.load.RunClock;
import io.edgetopk.workload.load.Workers;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a run on several machines. Each writes a history file, and checks nothing. Feeders read no answers, so
 * they add no traffic to the links under test.
 */
public final class RecordedRun {
    private static final long POLL_INTERVAL_MS = 100;
    private static final Path INTERFACES_DIRECTORY = Path.of("/sys/class/net");

    /**
     * What the feeders of a run have in common, and how one of them records.
     *
     * @param siteCount the number of sites of the whole cluster
     * @param start the time at which the streams start; a feeder that starts later catches up
     * @param isResuming whether the sites may already hold events of this run
     * @param interfaceName a network interface that carries only the WAN traffic of this feeder's sites
     */
    public record FeedSettings(
            int siteCount,
            Instant start,
            Duration duration,
            boolean isResuming,
            @Nullable String interfaceName,
            Path historyFile) {}

    private RecordedRun() {}

    /** Feeds the sites of {@code settings} until the end of the run. Returns false if the history records a failure. */
    public static boolean feedSites(LoadSettings settings, FeedSettings feed) throws IOException, InterruptedException {
        long endMs = feed.start().plus(feed.duration()).toEpochMilli();
        if (endMs <= RunClock.getTimeMs()) {
            throw new IOException("the run has already ended, at " + Instant.ofEpochMilli(endMs));
        }
        InterfaceCounters counters = feed.interfaceName() == null
                ? null
                : new InterfaceCounters(INTERFACES_DIRECTORY.resolve(feed.interfaceName()));
        InitialClusterState initialState =
                InitialClusterState.fetch(settings, feed.siteCount(), /* requiresAllEvents= */ false);
        checkInitialState(initialState, feed);
        try (HistoryWriter history = new HistoryWriter(feed.historyFile(), initialState.run())) {
            Workers workers = new Workers(history);
            new Feeders(settings, initialState, history)
                    .startFeeding(workers, feed.start().toEpochMilli());
            if (counters != null) {
                workers.startTask(
                        "interface counters",
                        () -> counters.sampleUntilStopped(
                                workers, initialState.sites().size(), history));
            }
            return runUntil(workers, endMs, settings.recoveryTimeout());
        }
    }

    /** Records the answers of all coordinators for {@code duration}. Returns false if the history records a failure. */
    public static boolean readAnswers(
            List<URI> coordinatorUrls, LoadSettings.ClientFactory clients, Duration duration, Path historyFile)
            throws IOException, InterruptedException {
        try (HistoryWriter history = new HistoryWriter(historyFile, null)) {
            Workers workers = new Workers(history);
            AnswerReaders.startReading(workers, coordinatorUrls, clients, history);
            return runUntil(workers, RunClock.getTimeMs() + duration.toMillis(), Duration.ZERO);
        }
    }

    private static void checkInitialState(InitialClusterState initialState, FeedSettings feed) throws IOException {
        if (initialState.run().logs().size() != feed.siteCount()) {
            throw new IOException(
                    "the cluster has " + initialState.run().logs().size() + " sites, but --sites=" + feed.siteCount());
        }
        for (InitialClusterState.Site site : initialState.sites()) {
            if (site.status().watermark() > 0 && !feed.isResuming()) {
                throw new IOException("site " + site.status().site() + " already holds "
                        + site.status().watermark()
                        + " events; use an empty cluster, or --resume if they are of this run");
            }
        }
    }

    private static boolean runUntil(Workers workers, long endMs, Duration stopTimeout) throws InterruptedException {
        while (RunClock.getTimeMs() < endMs && !workers.hasFailed()) {
            workers.sleepUntil(Math.min(endMs, RunClock.getTimeMs() + POLL_INTERVAL_MS));
        }
        workers.stopTasks(stopTimeout);
        return !workers.hasFailed();
    }
}
