package io.edgetopk.client.ship;

import io.edgetopk.client.ApiException;
import io.edgetopk.client.SiteClient;
import io.edgetopk.records.BinaryFormats;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends the lines of logs to one site. Each line of a file counts once, across crashes of either end and across
 * rotations. The state is kept for each site log, so the same file can go to two sites, and goes again to a new site.
 */
public final class Shipper {
    private static final long POLL_INTERVAL_MS = 50;

    /** A batch costs two syncs and a request whatever its size, so the next waits this long unless it is full. */
    private static final long MIN_BATCH_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(200);

    private final SenderFactory factory;
    private final OneShotShipper oneShotShipper;
    private final CountDownLatch stopSignal = new CountDownLatch(1);
    private final Map<Path, Long> backlogSizes = new ConcurrentHashMap<>();

    /** The real paths whose locks belong to a thread of {@link #followFiles}. Links can move to each other's targets. */
    private final Set<Path> claimedPaths = ConcurrentHashMap.newKeySet();

    /** The one claimed path that each thread follows. Its others are targets of the same link, and can be the same file. */
    private final Set<Path> activePaths = ConcurrentHashMap.newKeySet();

    private volatile Supplier<Optional<Progress>> progress = Optional::empty;

    /** The share of {@code path} that has been read, from 0 to 1. */
    public record Progress(Path path, double fraction) {}

    interface FollowerTask {
        void run(FileFollower follower, BatchSender sender) throws IOException;
    }

    public Shipper(SiteClient site, ShipSettings settings) {
        this.factory = new SenderFactory(site, settings);
        this.oneShotShipper = new OneShotShipper(factory, () -> stopSignal.getCount() == 0);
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

    /** Returns the line counts of all sources so far. Thread-safe. */
    public ShipStatistics.Snapshot getStatistics() {
        return factory.statistics().getSnapshot();
    }

    /** Returns the progress of the latest call of {@link #shipFile}. Thread-safe. */
    public Optional<Progress> getProgress() {
        return progress.get();
    }

    /** Returns the bytes of the followed files that were not shipped when they were last polled. Thread-safe. */
    public long getBacklogSize() {
        return backlogSizes.values().stream().mapToLong(Long::longValue).sum();
    }

    /** Makes the running call stop reading, and return once the lines that it has read are counted. Thread-safe. */
    public void requestStop() {
        stopSignal.countDown();
    }

    /** Ships {@code input}, which can be compressed, to its end. A stream has no saved state: shipping it again counts again. */
    public void shipStream(String name, InputStream input) throws IOException {
        factory.site().getStatus(); // Fails on a wrong URL or token before any input is consumed.
        progress = Optional::empty;
        oneShotShipper.shipStream(name, input);
    }

    /**
     * Ships the lines of a file that no earlier run has shipped, under this name or before a rotation. If the file is
     * part of a log that has been followed, that log is continued to its end instead.
     *
     * @param again whether to count the file again from its start
     * @return the number of skipped lines, empty ones included, that an earlier call of this method had shipped
     */
    public long shipFile(Path givenPath, boolean again) throws IOException {
        StateDirectory states = factory.openStateDirectory();
        Path path = new DirectoryLink(givenPath).resolvePath();
        FileStatus status = FileStatus.read(path);
        if (status == null) {
            throw new NoSuchFileException(givenPath.toString());
        }
        var targets = new LinkTargets(new DirectoryLink(givenPath), factory);
        targets.mergeLogTargets(states);
        Path previousPath = targets.getFollowedPath();
        if (!again
                && previousPath != null
                && (!previousPath.equals(path) || !targets.listPendingPaths().isEmpty())) {
            finishMovedLink(states, targets, path);
            return 0;
        }
        try (LogFile file = LogFile.open(status)) {
            Path followedPath;
            try (Closeable unused = states.lockPath(path)) {
                followedPath = again
                        ? null
                        : FollowedLogFinder.findFollowedPath(
                                states, file, factory.settings().format());
                if (followedPath == null) {
                    progress = () -> Optional.of(new Progress(
                            givenPath,
                            Math.min(1, (double) file.getLastReadOffset() / (double) Math.max(1, status.size()))));
                    return oneShotShipper.shipFile(states, file, again);
                }
            }
            factory.settings()
                    .reportNotice(givenPath + ": continuing " + followedPath + " and its rotations from where --follow"
                            + " stopped (--again counts the file from its start)");
            progress = Optional::empty;
            runFollower(states, followedPath, List.of(), (follower, sender) -> {
                if (!RotationNames.isRotationOf(followedPath, path) && !path.equals(followedPath)) {
                    follower.addRotatedFile(status);
                }
                finishFollowing(follower, sender);
            });
            return 0;
        }
    }

    /** Ships the rest of each log that a followed link has had since it was last followed. */
    private void finishMovedLink(StateDirectory states, LinkTargets targets, Path path) throws IOException {
        progress = Optional::empty;
        var transition = new LinkTransition(this, factory, states, new HashSet<>(Set.of(path)));
        transition.finishPreviousTargets(targets, path, false);
        runFollower(
                states, path, Objects.requireNonNullElse(transition.getCursors(), List.of()), (follower, sender) -> {
                    transition.configureFollower(follower, sender);
                    finishFollowing(follower, sender);
                    targets.saveFollowedPath(path);
                    transition.finishPendingTargets(targets, targets.listPendingPaths(), follower, sender);
                });
    }

    /** The log is now shipped to its end, so the site should no longer miss its follower. */
    private void finishFollowing(FileFollower follower, BatchSender sender) throws IOException {
        follower.readToEnd();
        forgetSender(sender);
    }

    void forgetSender(BatchSender sender) throws IOException {
        try {
            factory.site().forgetSender(sender.getProducerId());
        } catch (ApiException e) {
            if (e.getStatusCode() != 404) {
                throw e;
            }
        }
    }

    /**
     * Ships the lines of {@code paths} as they are written, across rotations, until {@link #requestStop} or a failure.
     * A file need not exist yet.
     */
    public void followFiles(List<Path> givenPaths) throws IOException {
        Map<Path, Path> givenPathsByPath = checkFollowedPaths(givenPaths);
        claimedPaths.addAll(givenPathsByPath.keySet());
        activePaths.addAll(givenPathsByPath.keySet());
        ExecutorService executor = Executors.newCachedThreadPool();
        try {
            CompletionService<Path> tasks = new ExecutorCompletionService<>(executor);
            var allTargets = new ArrayList<LinkTargets>();
            for (Map.Entry<Path, Path> entry : givenPathsByPath.entrySet()) {
                var targets = new LinkTargets(new DirectoryLink(entry.getValue()), factory);
                targets.addPendingPath(entry.getKey());
                allTargets.add(targets);
                var unused = tasks.submit(() -> {
                    followFile(targets, entry.getKey());
                    return entry.getKey();
                });
            }
            waitForFollowers(tasks, allTargets);
        } finally {
            requestStop();
            executor.shutdownNow();
        }
    }

    /** Watches the directory links meanwhile, as a follower's thread is blocked while the site is unavailable. */
    private void waitForFollowers(CompletionService<Path> tasks, List<LinkTargets> allTargets) throws IOException {
        try {
            for (int runningCount = allTargets.size(); runningCount > 0; ) {
                Future<Path> task = tasks.poll(POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
                if (task != null) {
                    task.get();
                    runningCount--;
                }
                for (LinkTargets targets : allTargets) {
                    targets.recordTarget(claimedPaths);
                }
            }
        } catch (ExecutionException e) {
            if (e.getCause() instanceof IOException failure) {
                throw failure;
            }
            throw new IllegalStateException(e.getCause());
        } catch (InterruptedException e) {
            throw convertInterrupt();
        }
    }

    /** {@code firstPath} is claimed for this call. */
    private void followFile(LinkTargets targets, Path firstPath) throws IOException {
        Path path = firstPath;
        try {
            Path nextPath = followUntilMoved(targets, path, false);
            while (nextPath != null) {
                activePaths.remove(path);
                activePaths.add(nextPath);
                path = nextPath;
                nextPath = followUntilMoved(targets, path, true);
            }
        } catch (IOException e) {
            throw new IOException("cannot follow " + path, e);
        }
    }

    /** Returns the link's next target, which is claimed, or null after a stop. */
    private @Nullable Path followUntilMoved(LinkTargets targets, Path path, boolean isPreviousPathClaimed)
            throws IOException {
        var start = new FollowStart(factory, path);
        start.recordFiles();
        if (targets.getFollowedPath() == null) {
            targets.saveFollowedPath(path);
        }
        StateDirectory states = factory.openStateDirectory();
        targets.mergeLogTargets(states);
        var transition = new LinkTransition(this, factory, states, claimedPaths);
        transition.finishPreviousTargets(targets, path, isPreviousPathClaimed);
        List<FileCursor> otherCursors = transition.getCursors();
        var nextPath = new AtomicReference<@Nullable Path>();
        runFollower(states, path, otherCursors == null ? start.loadCursors() : otherCursors, (follower, sender) -> {
            transition.configureFollower(follower, sender);
            follower.setConcurrentPaths(activePaths);
            while (follower.hasUnsavedStart() && stopSignal.getCount() > 0) {
                follower.poll();
            }
            if (!follower.hasUnsavedStart()) {
                start.complete(states);
                targets.saveFollowedPath(path);
                nextPath.set(pollUntilStopped(transition, targets, path, follower, sender));
            }
        });
        return nextPath.get();
    }

    /**
     * Returns null after a stop. Claims and returns another target of the link once that has had a log, and this
     * log no writes, for the time in which a rotated file gets late writes.
     */
    private @Nullable Path pollUntilStopped(
            LinkTransition transition, LinkTargets targets, Path path, FileFollower follower, BatchSender sender)
            throws IOException {
        var lagReporter = new LagReporter(factory.site(), factory.settings(), path);
        try {
            boolean isStopped = false;
            long lastActiveNs = System.nanoTime();
            long lastChangeNs = lastActiveNs;
            long waitNs = factory.settings().rotationWait().toNanos();
            while (!isStopped) {
                long pollStartNs = System.nanoTime();
                // The link can move on while the poll waits for the site, so only these targets precede its
                // observation.
                List<Path> earlierPaths = targets.listPendingPaths();
                Path target = targets.getLink().findExistingTarget();
                Path nextPath = target == null || claimedPaths.contains(target) ? null : target;
                if (nextPath != null) {
                    targets.addPendingPath(nextPath);
                }
                lastChangeNs = targets.detectChange(target) ? System.nanoTime() : lastChangeNs;
                boolean isLinkSettled = pollStartNs - lastChangeNs > waitNs;
                boolean hasRead = pollFollower(follower, path);
                if (nextPath == null || hasRead) {
                    lastActiveNs = System.nanoTime();
                } else if (isLinkSettled && pollStartNs - lastActiveNs > waitNs && claimedPaths.add(nextPath)) {
                    backlogSizes.remove(path);
                    return nextPath;
                }
                // A pause after a resolution would let frequent rotations prevent all reading.
                boolean isBehind = hasRead && (follower.hasBacklog() || !follower.hasPolledAllFiles());
                if (isLinkSettled
                        && nextPath == null
                        && target != null
                        && !isBehind
                        && !earlierPaths.isEmpty()
                        && target.equals(targets.getLink().findExistingTarget())) {
                    transition.finishPendingTargets(targets, earlierPaths, follower, sender);
                }
                backlogSizes.put(path, follower.getBacklogSize());
                // If the directory was replaced by a link to itself, path leads to the same log as nextPath.
                boolean readsTarget = nextPath == null
                        ? targets.listPendingPaths().isEmpty()
                        : nextPath.equals(new DirectoryLink(path).findExistingTarget());
                if (readsTarget && !isBehind && follower.hasPolledAllFiles()) {
                    lagReporter.markComplete(pollStartNs);
                }
                lagReporter.reportIfDue(sender.getProducerId());
                isStopped = stopSignal.await(isBehind ? 0 : POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
                while (!isStopped
                        && hasRead
                        && !isBehind
                        && System.nanoTime() - pollStartNs < MIN_BATCH_INTERVAL_NS
                        && !follower.hasBacklog()) {
                    isStopped = stopSignal.await(POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
                }
            }
            return null;
        } catch (InterruptedException e) {
            throw convertInterrupt();
        }
    }

    private static boolean pollFollower(FileFollower follower, Path path) throws IOException {
        try {
            return follower.poll();
        } catch (NoSuchFileException e) {
            if (!path.resolveSibling(".").toString().equals(e.getFile())) {
                throw e;
            }
            return follower.pollOpenFiles();
        }
    }

    /** Runs {@code task} on a follower that continues the saved state of {@code path}. */
    void runFollower(StateDirectory states, Path path, List<FileCursor> initialCursors, FollowerTask task)
            throws IOException {
        try (Closeable unused = states.lockPath(path)) {
            BatchSender sender = factory.createSender(path.toString(), states.getFollowState(path));
            try (var follower = new FileFollower(
                    path,
                    sender,
                    initialCursors,
                    new FollowStart(factory, path).readSaveTimeNs(states),
                    (status, filter) -> oneShotShipper.findShippedPosition(states, status, filter),
                    factory.settings())) {
                task.run(follower, sender);
                sender.finish();
            }
        }
    }

    /** Returns one given path for each real path. */
    private Map<Path, Path> checkFollowedPaths(List<Path> givenPaths) throws IOException {
        var givenPathsByPath = new LinkedHashMap<Path, Path>();
        for (Path givenPath : givenPaths) {
            Path path = new DirectoryLink(givenPath).resolvePath();
            if (!Files.exists(path)) {
                factory.settings().reportNotice(path + " does not exist yet");
            } else if (!Files.isRegularFile(path)) {
                throw new IOException("cannot follow " + givenPath + ": not a regular file");
            }
            givenPathsByPath.putIfAbsent(path, givenPath);
        }
        Set<Path> paths = givenPathsByPath.keySet();
        var targetsByPath = new LinkedHashMap<Path, Path>();
        for (Path path : paths) {
            targetsByPath.put(path, RotationListing.findLinkTarget(path));
        }
        for (Path path : paths) {
            for (Path other : paths) {
                Path target = targetsByPath.getOrDefault(path, path);
                Path otherTarget = targetsByPath.getOrDefault(other, other);
                if (RotationNames.isRotationOf(path, other)
                        || (target.equals(otherTarget) && !path.equals(other))
                        || RotationNames.isRotationOfLinkTarget(target, otherTarget)
                        || (!target.equals(path.toAbsolutePath())
                                && RotationNames.isDatedSibling(target, otherTarget))) {
                    throw new IOException("cannot follow both " + path + " and " + other
                            + ": the second is the first or is named like its rotation, and would count twice."
                            + " Start again with only the path that existed first");
                }
            }
        }
        return givenPathsByPath;
    }

    private static InterruptedIOException convertInterrupt() {
        Thread.currentThread().interrupt();
        return new InterruptedIOException("interrupted");
    }
}
