package io.edgetopk.client.ship;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.edgetopk.client.SiteClient;
import io.edgetopk.client.ship.FileCursor.Result;
import io.edgetopk.client.ship.SiteSession.RemoteStream;
import io.edgetopk.records.BinaryFormats;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletionService;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * Sends the lines of logs to one site. Each line of a file counts once, across crashes of either end and across
 * rotations. The site holds the position in each file, so it also gets what a restore or a reset has taken from it.
 */
public final class Shipper {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    private static final Duration PROBLEM_INTERVAL = Duration.ofMillis(500);
    static final Duration REPORT_INTERVAL = Duration.ofSeconds(2);

    /** A batch costs three syncs and a request whatever its size, so the next waits this long unless it is nearly full. */
    static final long MIN_BATCH_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(200);

    /** Leaves a margin, because the lines that exceed a batch take a request of their own. */
    private static final int TARGET_BATCH_SIZE = LineReader.MAX_BATCH_SIZE / 8 * 7;

    private final SiteClient site;
    private final ShipSettings settings;
    private final ShipStatistics statistics;
    private final CountDownLatch stopSignal = new CountDownLatch(1);
    private @Nullable FileTable table;
    private @Nullable SiteSession session;
    private volatile @Nullable Follower follower;
    private volatile LongSupplier backlogSize = () -> 0;
    private volatile Supplier<Optional<Progress>> progress = Optional::empty;

    /** The share of {@code path} that has been read, from 0 to 1. */
    public record Progress(Path path, double fraction) {}

    private interface Step {
        void run() throws IOException, InterruptedException;
    }

    public Shipper(SiteClient site, ShipSettings settings) {
        this.site = site;
        this.settings = settings;
        this.statistics = new ShipStatistics(settings.noticeListener());
    }

    /** Throws if the file is in an unsupported format, so that a caller can check all files before it ships the first. */
    public static void checkIsText(Path path) throws IOException {
        try (InputStream input = Files.newInputStream(path);
                var content = new InputDecoder(input)) {
            byte[] head = content.readNBytes(BinaryFormats.HEAD_LENGTH);
            InputDecoder.checkIsText(head, head.length);
        } catch (InvalidContentException e) {
            throw new IOException("cannot ship " + path, e);
        }
    }

    /** Returns whether {@code path} is a glob pattern. {@link #shipFile} accepts one that has been followed. */
    public static boolean isPattern(Path path) {
        return Directories.isPattern(path);
    }

    /** Returns the line counts of all sources so far. Thread-safe. */
    public ShipStatistics.Snapshot getStatistics() {
        return statistics.getSnapshot();
    }

    /** Returns the progress of the latest call of {@link #shipFile}. Thread-safe. */
    public Optional<Progress> getProgress() {
        return progress.get();
    }

    /** Returns the bytes of the followed files, or about those of the topic, that are not shipped yet. Thread-safe. */
    public long getBacklogSize() {
        return backlogSize.getAsLong();
    }

    /** Returns the number of followed files that are held or missing. Thread-safe. */
    public int getHeldFileCount() {
        Follower current = follower;
        return current == null ? 0 : current.getProblemCount();
    }

    /** Makes the running call stop reading, and return once the lines that it has read are counted. Thread-safe. */
    public void requestStop() {
        stopSignal.countDown();
    }

    /** Ships {@code input}, which can be compressed, to its end. A stream has no saved state: shipping it again counts again. */
    public void shipStream(String name, InputStream input) throws IOException {
        progress = Optional::empty;
        new PipeShipper(site, name, settings)
                .shipToEnd(input, new BatchSender(site, name, null, settings, statistics), this::isStopped);
    }

    /**
     * Ships the lines of a file that the site lacks, under this name or before a rotation. If the path has been followed,
     * its log is shipped to its end instead, with its rotated files.
     *
     * @param again whether to count the file again from its start
     * @return the number of skipped lines, empty ones included, that an earlier call of this method had shipped
     */
    public long shipFile(Path givenPath, boolean again) throws IOException {
        Path path = givenPath.toAbsolutePath().normalize();
        FileTable files = getTable();
        FollowedLog log = files.compute(
                        () -> Optional.ofNullable(FollowedPaths.findLog(files, path, List.of(), site.getUrl())))
                .orElse(null);
        try (Closeable unused = lockArguments(log == null ? List.of() : List.of(log.argument))) {
            if (log == null || again) {
                return shipNamedFile(givenPath, again);
            }
            settings.reportNotice(givenPath + ": continuing " + log.argument
                    + " and its rotations from where --follow stopped" + " (--again counts the file from its start)");
            progress = Optional::empty;
            boolean keepsGlobs = settings.rotatedGlobs().isEmpty() && log.rotatedGlobs != null;
            ShipSettings logSettings =
                    keepsGlobs ? settings.withRotatedGlobs(Objects.requireNonNull(log.rotatedGlobs)) : settings;
            Path argument = log.argument.equals(log.path) ? path : log.argument;
            try (var finisher = new Follower(site, files, List.of(argument), logSettings, statistics)) {
                finisher.shipToEnd(this::isStopped);
            }
            return 0;
        }
    }

    /**
     * Ships the lines of files as they are written, across rotations, until {@link #requestStop} or a failure.
     *
     * @param givenPaths paths, which need not exist yet, and glob patterns
     */
    public void followFiles(List<Path> givenPaths) throws IOException {
        List<Path> arguments = givenPaths.stream()
                .map(path -> path.toAbsolutePath().normalize())
                .distinct()
                .toList();
        checkArguments(arguments);
        ExecutorService executor = Executors.newCachedThreadPool(Follower::createDaemonThread);
        try (Closeable unused = lockArguments(arguments);
                var running = new Follower(site, getTable(), arguments, settings, statistics)) {
            follower = running;
            backlogSize = running::getBacklogSize;
            LogWatcher watcher = running.getWatcher();
            while (!watcher.poll(true) && !isStopped()) {
                Thread.onSpinWait(); // The first scan fixes where following starts, and needs no site.
            }
            CompletionService<Boolean> tasks = new ExecutorCompletionService<>(executor);
            var unusedWatching = repeatStep(tasks, Duration.ZERO, () -> {
                if (watcher.poll(false)) {
                    watcher.waitForEvents(POLL_INTERVAL);
                }
            });
            var unusedLogging = repeatStep(tasks, PROBLEM_INTERVAL, running::reportProblems);
            var unusedReporting = repeatStep(tasks, REPORT_INTERVAL, running::reportSenders);
            Future<Boolean> shipping = repeatStep(tasks, Duration.ZERO, () -> shipRound(running));
            try {
                tasks.take().get();
                shipping.get();
            } finally {
                requestStop();
                executor.shutdownNow();
                executor.awaitTermination(REPORT_INTERVAL.toSeconds(), TimeUnit.SECONDS);
            }
        } catch (ExecutionException | InterruptedException e) {
            throw convertFailure(e);
        }
    }

    /** Ships the records of a topic as they arrive, each once, until {@link #requestStop} or a failure. It needs Kafka's client library. */
    public void followTopic(KafkaSettings kafka) throws IOException {
        KafkaSource.shipTopic(site, kafka, settings, statistics, source -> backlogSize = source, this::isStopped);
    }

    static IOException convertFailure(Exception failure) {
        if (failure instanceof InterruptedException) {
            Thread.currentThread().interrupt();
            return new InterruptedIOException("interrupted");
        } else if (failure.getCause() instanceof IOException cause) {
            return cause;
        }
        throw new IllegalStateException(failure.getCause());
    }

    private long shipNamedFile(Path givenPath, boolean again) throws IOException {
        FileTable files = getTable();
        session = session == null ? new SiteSession(site, files, settings) : session;
        FileStatus status = FileStatus.readReal(givenPath);
        if (status == null && isPattern(givenPath)) {
            throw new IOException("no such file, and only --follow expands a pattern; remove its quotes");
        } else if (status == null) {
            throw new NoSuchFileException(givenPath.toString());
        }
        try (LogFile file = LogFile.open(status)) {
            Generation generation = files.compute(
                            () -> Optional.ofNullable(NamedFiles.findGeneration(files, status, again, settings)))
                    .orElse(null);
            if (generation == null) {
                return 0;
            }
            session.connect();
            session.includeGeneration(generation, again);
            RemoteStream stream = session.getStream(generation);
            var sender = new BatchSender(site, givenPath.toString(), stream.format(), settings, statistics);
            if (stream.position().offset() == stream.resumeOffset()
                    && stream.resumeOffset() >= files.compute(() -> generation.size)) {
                return stream.position().lineCount();
            }
            progress = () -> Optional.of(new Progress(
                    givenPath, Math.min(1, (double) file.getLastReadOffset() / (double) Math.max(1, status.size()))));
            try (var cursor = new FileCursor(generation, files, session, settings.format())) {
                cursor.setFile(file);
                try {
                    cursor.shipToEnd(sender, this::isStopped);
                } catch (InvalidContentException e) {
                    throw cursor.getLineCount() == 0
                            ? e
                            : new IOException(e.getMessage() + " after line " + cursor.getLineCount());
                }
                if (cursor.isTruncated()) {
                    throw new IOException("the file was truncated after line " + cursor.getLineCount());
                }
                return cursor.getSkippedLineCount();
            }
        }
    }

    private void shipRound(Follower running) throws IOException, InterruptedException {
        long startNs = System.nanoTime();
        Result result = running.shipRound();
        long pollNs = POLL_INTERVAL.toNanos();
        boolean waits = result != Result.BEHIND;
        while (waits) {
            long waitNs = result == Result.IDLE
                    ? pollNs
                    : computeWaitNs(System.nanoTime() - startNs, running.getBacklogSize());
            waits = !stopSignal.await(Math.min(waitNs, pollNs), TimeUnit.NANOSECONDS) && waitNs > pollNs;
        }
    }

    /** Returns the time until the next batch is due, if the logs keep growing by {@code backlogSize} in {@code elapsedNs}. */
    static long computeWaitNs(long elapsedNs, long backlogSize) {
        double fillNs = (double) elapsedNs * TARGET_BATCH_SIZE / (double) Math.max(1, backlogSize);
        return Math.max(0, Math.min(MIN_BATCH_INTERVAL_NS, (long) fillNs) - elapsedNs);
    }

    private Future<Boolean> repeatStep(CompletionService<Boolean> tasks, Duration pause, Step step) {
        return tasks.submit(() -> {
            do {
                step.run();
            } while (!stopSignal.await(pause.toNanos(), TimeUnit.NANOSECONDS));
            return true;
        });
    }

    private void checkArguments(List<Path> arguments) throws IOException {
        for (Path path : arguments) {
            if (!Files.exists(path) && !Directories.isPattern(path)) {
                settings.reportNotice(path + " does not exist yet");
            } else if (Files.exists(path) && !Files.isRegularFile(path)) {
                throw new IOException("cannot follow " + path + ": not a regular file");
            }
            for (Path other : arguments) {
                if (RotationNames.isRotationOf(path, other)) {
                    throw new IOException("cannot follow both " + path + " and " + other
                            + ": the second is named like a rotation of the first, and would count twice");
                }
            }
        }
    }

    /** Fails if another process ships one of the arguments to this site. Its lines would count once, but its options can differ. */
    private Closeable lockArguments(List<Path> arguments) throws IOException {
        var locks = new ArrayList<Closeable>();
        Closeable all = () -> IOUtils.close(locks.toArray(Closeable[]::new));
        for (Path argument : arguments) {
            UUID name = UUID.nameUUIDFromBytes((site.getUrl() + "\n" + argument).getBytes(UTF_8));
            FileChannel channel =
                    FileTable.openPrivateFile(getTable().getDirectory().resolve(name + ".lock"), CREATE, WRITE);
            locks.add(channel);
            if (channel.tryLock() == null) {
                all.close();
                throw new IOException("another process is shipping " + argument + " to this site");
            }
        }
        return all;
    }

    private FileTable getTable() throws IOException {
        table = table == null ? new FileTable(settings.stateDirectory()) : table;
        return table;
    }

    private boolean isStopped() {
        return stopSignal.getCount() == 0;
    }
}
