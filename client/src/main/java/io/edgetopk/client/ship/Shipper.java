package io.edgetopk.client.ship;

import io.edgetopk.client.SiteClient;
import io.edgetopk.client.ship.Checkpoint.Cursor;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletionService;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends the lines of logs to one site. Each line of a file counts once, across crashes of either end. The state is kept
 * for each pair of a path and a site log, so the same file can go to two sites, and goes again to a site that is new.
 */
public final class Shipper {
    private static final long POLL_INTERVAL_MS = 50;

    private final SiteClient site;
    private final ShipSettings settings;
    private final ShipStatistics statistics = new ShipStatistics();
    private final CountDownLatch stopSignal = new CountDownLatch(1);
    private volatile Supplier<Optional<Progress>> progress = Optional::empty;

    /** The share of {@code path} that has been read, from 0 to 1. */
    public record Progress(Path path, double fraction) {}

    public Shipper(SiteClient site, ShipSettings settings) {
        this.site = site;
        this.settings = settings;
    }

    /** Returns the line counts of all sources so far. Thread-safe. */
    public ShipStatistics.Snapshot getStatistics() {
        return statistics.getSnapshot();
    }

    /** Returns the progress of the latest call of {@link #shipFile}. Thread-safe. */
    public Optional<Progress> getProgress() {
        return progress.get();
    }

    /** Makes the running call stop reading, and return once the lines that it has read are counted. Thread-safe. */
    public void requestStop() {
        stopSignal.countDown();
    }

    /** Ships {@code input}, which can be gzip, to its end. A stream has no saved state: shipping it again counts again. */
    public void shipStream(String name, InputStream input) throws IOException {
        site.getStatus(); // Fails on a wrong URL or token before any input is consumed.
        progress = Optional::empty;
        try (LinePipeline pipeline = createPipeline(createSender(name, null))) {
            var reader = new LineReader(InputDecoder.decode(input), ReadPosition.START);
            shipToEnd(name, reader, pipeline, position -> Checkpoint.EMPTY);
        }
    }

    /**
     * Ships the lines of a finished file that no earlier run has shipped.
     *
     * @param again whether to count the file again from its start
     * @return the number of lines, empty ones included, that an earlier run had shipped
     */
    public long shipFile(Path givenPath, boolean again) throws IOException {
        Path path = resolvePath(givenPath);
        FileStatus status = FileStatus.read(path);
        if (status == null) {
            throw new NoSuchFileException(givenPath.toString());
        }
        try (LogFile file = LogFile.open(status);
                StateFile stateFile = lockState(path)) {
            var sender = createSender(path.toString(), stateFile);
            Checkpoint saved = Objects.requireNonNullElse(sender.recover(), Checkpoint.EMPTY);
            ReadPosition start = again ? ReadPosition.START : findResumePosition(file, saved.live(), givenPath);
            // For a later run that follows this path.
            long horizonNs = start.hasContent() ? saved.horizonNs() : status.modifiedNs() - 1;
            progress = () -> Optional.of(new Progress(
                    givenPath, Math.min(1, (double) file.getLastReadOffset() / (double) Math.max(1, status.size()))));
            try (LinePipeline pipeline = createPipeline(sender)) {
                // A run with the wrong format rejects every line. It saves no position, so that it can be repeated.
                shipToEnd(
                        givenPath.toString(),
                        file.createReader(start),
                        pipeline,
                        position -> pipeline.hasAcceptedLine()
                                ? new Checkpoint(
                                        horizonNs,
                                        saved.rotated(),
                                        new Cursor(status.inode(), status.modifiedNs(), position))
                                : null);
            }
            return start.lineCount();
        }
    }

    /**
     * Ships the lines of {@code paths} as they are written, across rotations, until {@link #requestStop} or a failure.
     * A file need not exist yet.
     */
    public void followFiles(List<Path> givenPaths) throws IOException {
        List<Path> paths = resolveFollowedPaths(givenPaths);
        ExecutorService executor = Executors.newCachedThreadPool();
        try {
            CompletionService<Path> tasks = new ExecutorCompletionService<>(executor);
            for (Path path : paths) {
                var unused = tasks.submit(() -> followFile(path));
            }
            waitForFollowers(tasks, paths.size());
        } finally {
            requestStop();
            executor.shutdownNow();
        }
    }

    private static void waitForFollowers(CompletionService<Path> tasks, int taskCount) throws IOException {
        try {
            for (int i = 0; i < taskCount; i++) {
                tasks.take().get();
            }
        } catch (ExecutionException e) {
            if (e.getCause() instanceof IOException failure) {
                throw failure;
            }
            throw new IllegalStateException(e.getCause());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted");
        }
    }

    private Path followFile(Path path) throws IOException, InterruptedException {
        try (StateFile stateFile = lockState(path)) {
            var sender = createSender(path.toString(), stateFile);
            Checkpoint saved = sender.recover();
            try (LinePipeline pipeline = createPipeline(sender);
                    var follower = new FileFollower(
                            path, saved, pipeline, settings.rotationWait(), settings.noticeListener())) {
                boolean isStopped = false;
                while (!isStopped) {
                    // Pausing even while lines arrive makes them share the syncs and the request of one batch.
                    boolean isBehind = follower.poll() && follower.hasBacklog();
                    isStopped = stopSignal.await(isBehind ? 0 : POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
                }
                pipeline.finish();
            }
            return path;
        } catch (IOException e) {
            throw new IOException("cannot follow " + path, e);
        }
    }

    private List<Path> resolveFollowedPaths(List<Path> givenPaths) throws IOException {
        var paths = new ArrayList<Path>();
        for (Path givenPath : givenPaths) {
            Path path = resolvePath(givenPath);
            if (!Files.exists(path)) {
                settings.noticeListener().accept(path + " does not exist yet");
            } else if (!Files.isRegularFile(path)) {
                throw new IOException("cannot follow " + givenPath + ": not a regular file");
            }
            paths.add(path);
        }
        for (Path path : paths) {
            for (Path other : paths) {
                if (RotationListing.isRotationOf(path, other)) {
                    throw new IOException("cannot follow both " + path + " and " + other
                            + ": the second has the name of a rotation of the first, and would count twice");
                }
            }
        }
        return paths.stream().distinct().toList();
    }

    private ReadPosition findResumePosition(LogFile file, @Nullable Cursor cursor, Path givenPath) throws IOException {
        if (cursor == null) {
            return ReadPosition.START;
        } else if (file.compare(cursor.position()) == LogFile.Match.FULL) {
            return cursor.position();
        }
        settings.noticeListener().accept(givenPath + " has other content than in the last run; shipping all of it");
        return ReadPosition.START;
    }

    /** {@code toCheckpoint} returns null for a position that must not be saved. */
    private void shipToEnd(
            String name,
            LineReader reader,
            LinePipeline pipeline,
            Function<ReadPosition, @Nullable Checkpoint> toCheckpoint)
            throws IOException {
        boolean hasChunk = true;
        while (hasChunk && stopSignal.getCount() > 0) {
            try {
                hasChunk = reader.readChunk();
            } catch (IOException e) {
                pipeline.finish();
                String cause = e instanceof EOFException ? "the gzip data is incomplete" : e.getMessage();
                throw new IOException(
                        cause + " after line " + reader.getPosition().lineCount(), e);
            }
            pipeline.parseLines(name, reader, !hasChunk);
            Checkpoint checkpoint = toCheckpoint.apply(reader.getPosition());
            if (checkpoint != null) {
                pipeline.commit(checkpoint);
            }
        }
        pipeline.finish();
    }

    private BatchSender createSender(String source, @Nullable StateFile stateFile) {
        return new BatchSender(site, source, stateFile, statistics, settings.noticeListener());
    }

    private LinePipeline createPipeline(BatchSender sender) {
        return new LinePipeline(settings.parserFactory().get(), sender, statistics, settings.noticeListener());
    }

    private StateFile lockState(Path path) throws IOException {
        return StateFile.lock(settings.stateDirectory(), site.getStatus().logId(), path);
    }

    /** Resolves the directory only: the file can be absent, or a symbolic link that moves at each rotation. */
    private static Path resolvePath(Path path) throws IOException {
        return path.toAbsolutePath().resolveSibling(".").toRealPath().resolve(Objects.toString(path.getFileName(), ""));
    }
}
