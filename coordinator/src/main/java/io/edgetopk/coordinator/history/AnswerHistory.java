package io.edgetopk.coordinator.history;

import io.edgetopk.client.api.KeyHistory;
import io.edgetopk.client.api.TopK;
import io.edgetopk.coordinator.replication.Futures;
import io.edgetopk.coordinator.replication.MonotonicClock;
import io.edgetopk.coordinator.replication.RaftReplica;
import io.edgetopk.coordinator.replication.UnavailableException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.ratis.thirdparty.io.netty.util.concurrent.DefaultThreadFactory;
import org.apache.ratis.util.ConcurrentUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The stored answers of all rankings. Thread-safe; no method blocks.
 *
 * <p>They are outside the replicated state. Every replica derives the same samples from the log and writes its own
 * files. One that may have missed some, after a start, a snapshot or a disk error, merges in its peers' files before it
 * answers a query. A ranking is named here by its directory, which differs for each creation of a name.
 */
public final class AnswerHistory implements AutoCloseable {
    /** Bounds how long queries are refused after a start, beyond the copying itself. */
    private static final long MAINTENANCE_INTERVAL_MS = 200;

    /** Queries must not take the cores of the protocol. */
    private static final int READ_THREAD_COUNT = 2;

    private static final String COPYING_REASON = "this replica is copying the history from its peers";

    private static final Logger LOG = LoggerFactory.getLogger(AnswerHistory.class);

    private record Catalog(Set<String> rankings, boolean isComplete, long expiryTimeMs) {}

    private final HourFiles files;
    private final HistoryRetention retention;
    private final RaftReplica replica;
    private final HourTransfer transfer;
    private final ScheduledExecutorService writeThread = createPool("history-write", 1);
    private final ScheduledExecutorService maintenanceThread = createPool("history-sync", 1);
    private final ScheduledExecutorService readThreads = createPool("history-read", READ_THREAD_COUNT);
    private final ScheduledExecutorService peerThreads = createPool("history-peer", READ_THREAD_COUNT);
    private final QueryQueue queries = new QueryQueue(readThreads, MonotonicClock::getNowMs);
    private volatile @Nullable Catalog catalog;

    /** A gap replaces the instance. */
    private volatile CopyProgress progress = new CopyProgress(-1);

    /** The rankings of which a merged peer may have new answers. */
    private final Set<String> outdatedRankings = ConcurrentHashMap.newKeySet();

    private volatile boolean isFirstCopyDone;
    private long lastExpiryHour;

    /** The operations that failed in the previous pass of the maintenance, and were logged then or before. */
    private Set<String> previousFailures = Set.of();

    private Set<String> failures = new HashSet<>();

    public AnswerHistory(Path directory, HistoryRetention retention, RaftReplica replica) {
        this.files = new HourFiles(directory, this::markIncomplete);
        this.retention = retention;
        this.replica = replica;
        transfer = new HourTransfer(
                files, replica.getPeerCalls(), replica::getAppliedIndex, peerThreads, this::awaitWrites);
        var unused = maintenanceThread.scheduleWithFixedDelay(
                this::runMaintenance, 0, MAINTENANCE_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    /**
     * Sets the rankings that exist as of a log entry. The others are deleted, and so are the answers that are older than
     * their retention both at {@code expiryTimeMs} and on this replica's clock.
     *
     * @param isComplete false while a rebuilt cluster may recover more rankings, during which nothing is deleted
     */
    public void setRankings(Set<String> rankings, boolean isComplete, long expiryTimeMs) {
        catalog = new Catalog(rankings, isComplete, expiryTimeMs);
    }

    /** Stores an answer in the background, and completes once it is durable. A time that has an answer keeps it. */
    public CompletableFuture<Void> addAnswer(String ranking, long timeMs, Supplier<TopK> answer) {
        return submitWrite(ranking, timeMs, answer::get);
    }

    CompletableFuture<Void> submitWrite(String ranking, long timeMs, FileTask<TopK> answer) {
        var result = new CompletableFuture<Void>();
        writeThread.execute(() -> {
            try {
                files.addAnswers(ranking, new TreeMap<>(Map.of(timeMs, answer.run())));
                result.complete(null);
            } catch (IOException | RuntimeException e) {
                LOG.warn("Cannot store an answer of {}: {}", ranking, e.toString());
                markIncomplete();
                result.completeExceptionally(e);
            }
        });
        return result;
    }

    /** Completes when the answers that were added before have been written, or have failed. */
    public CompletableFuture<Void> awaitWrites() {
        return CompletableFuture.runAsync(() -> {}, writeThread);
    }

    /** Reports that this replica may lack answers that the entries up to {@code logIndex} have added. */
    public void markIncomplete(long logIndex) {
        progress = new CopyProgress(Math.max(logIndex, progress.logIndex));
    }

    private void markIncomplete() {
        markIncomplete(replica.getAppliedIndex());
    }

    /** Merges the peers' files of {@code rankings} once more, while queries continue. */
    void requestMerge(Collection<String> rankings) {
        outdatedRankings.addAll(rankings);
    }

    /** Returns why this replica cannot stand in for another yet: its disk may have been empty at its start. */
    public Optional<String> findNotReadyReason() {
        return isFirstCopyDone || replica.countMembers() == 1 ? Optional.empty() : Optional.of(COPYING_REASON);
    }

    /** Returns whether the peers' files of {@code ranking} have been merged since this replica last skipped entries. */
    public boolean isCopied(String ranking) {
        return progress.isComplete(ranking);
    }

    /** Returns the reachable peers whose stored answers this replica has. */
    public Set<String> getSourceIds() {
        return progress.getSourceIds();
    }

    public CompletableFuture<Optional<TopK>> findAnswer(String ranking, Instant time) {
        return findAnswer(ranking, Instant.ofEpochMilli(Long.MIN_VALUE), time);
    }

    public CompletableFuture<Optional<TopK>> findAnswer(String ranking, Instant from, Instant to) {
        return submitQuery(
                ranking,
                List.of(ranking, from, to),
                () -> files.findAnswer(ranking, from.toEpochMilli(), to.toEpochMilli()));
    }

    public CompletableFuture<KeyHistory> readKeyHistory(String ranking, String key, Instant from, Instant to) {
        return submitQuery(
                ranking, List.of(ranking, key, from, to), () -> files.readKeyHistory(ranking, key, from, to));
    }

    /** Runs a task that needs no file, within the limits of the queries. */
    <T> CompletableFuture<T> submitRead(FileTask<T> task) {
        return queries.submitQuery(task);
    }

    HourFiles getFiles() {
        return files;
    }

    /** Returns the start of the retention of final answers, which is negative while the time is unknown or the expiry is suspended. */
    long getOldestFinalTimeMs() {
        return getExpiryTimeMs() - retention.finalAnswers().toMillis();
    }

    private long getExpiryTimeMs() {
        Catalog current = catalog;
        return Math.min(current == null ? 0 : current.expiryTimeMs(), System.currentTimeMillis());
    }

    private long getOldestTimeMs(String ranking, long expiryTimeMs) {
        return expiryTimeMs
                - (PeriodHistory.isPeriodDirectory(ranking) ? retention.finalAnswers() : retention.samples())
                        .toMillis();
    }

    /** Waits for a write in progress, so that another process may take the directory. */
    @Override
    public void close() {
        for (ScheduledExecutorService pool : List.of(maintenanceThread, readThreads, peerThreads, writeThread)) {
            pool.shutdownNow();
            ConcurrentUtils.shutdownAndWait(pool);
        }
    }

    /** Every dashboard asks for the same answer once a minute, so equal queries are shared. Completeness is checked afterwards, because the query itself can find a corrupt file. */
    private <T> CompletableFuture<T> submitQuery(String ranking, List<Object> subject, FileTask<T> query) {
        if (!progress.isComplete(ranking)) {
            return Futures.failAsUnavailable(COPYING_REASON);
        }
        return queries.submitSharedQuery(subject, () -> {
            T result = query.run();
            if (!progress.isComplete(ranking)) {
                throw new UnavailableException(COPYING_REASON);
            }
            return result;
        });
    }

    private void runMaintenance() {
        previousFailures = failures;
        failures = new HashSet<>();
        try {
            // Listed first, so that the catalog is at least as new as any directory.
            List<String> directories = files.listRankings();
            if (replica.getUnavailableReason().isEmpty()) {
                maintainRankings(directories);
            }
        } catch (IOException | RuntimeException e) {
            logFailure("bring the history up to date", e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** A replica that is available has a catalog unless the cluster is not initialized. */
    private void maintainRankings(List<String> directories) throws InterruptedException {
        CopyProgress pass = progress;
        Catalog current = catalog;
        Set<String> rankings = current == null ? Set.of() : current.rankings();
        if (current != null) {
            long expiryTimeMs = getExpiryTimeMs();
            try {
                if (current.isComplete()) {
                    deleteObsoleteFiles(directories, rankings, expiryTimeMs);
                }
            } catch (IOException e) {
                logFailure("delete obsolete history", e);
            }
            for (String ranking : rankings) {
                mergePeerFiles(pass, ranking, getOldestTimeMs(ranking, expiryTimeMs));
            }
        }
        pass.finishPass(rankings, replica.getPeerReports().keySet());
        if (rankings.stream().allMatch(pass::hasMajority)) {
            isFirstCopyDone = true;
        }
    }

    private void deleteObsoleteFiles(List<String> directories, Set<String> rankings, long expiryTimeMs)
            throws IOException {
        long expiryHour = (expiryTimeMs - retention.samples().toMillis()) / HourFiles.HOUR_MS;
        for (String ranking : directories) {
            if (!rankings.contains(ranking)) {
                files.deleteRanking(ranking);
            } else if (expiryHour != lastExpiryHour) {
                files.deleteHoursBefore(ranking, getOldestTimeMs(ranking, expiryTimeMs));
            }
        }
        lastExpiryHour = expiryHour;
    }

    /** Merges a peer's files once each time it becomes reachable. A failure affects no other ranking or peer. */
    private void mergePeerFiles(CopyProgress pass, String ranking, long oldestMs) throws InterruptedException {
        Set<String> reachableIds = replica.getPeerReports().keySet();
        boolean isReachabilityKnown = replica.isReachabilityKnown(reachableIds);
        boolean isOutdated = outdatedRankings.remove(ranking);
        var mergedIds = new TreeSet<String>();
        for (String peerId : reachableIds) {
            try {
                boolean isMerged = !isOutdated && pass.getMergedIds(ranking).contains(peerId);
                if (isMerged || transfer.mergePeerFiles(peerId, ranking, pass.logIndex, oldestMs)) {
                    mergedIds.add(peerId);
                }
            } catch (IOException | ExecutionException | RuntimeException e) {
                logFailure("copy the history " + ranking + " from replica " + peerId, e);
            }
        }
        // New replicas can be a majority by themselves, so a member that has only missed a probe must be awaited.

        boolean isMajority = isReachabilityKnown && 2 * (mergedIds.size() + 1) > replica.countMembers();
        pass.recordAttempt(ranking, mergedIds, isMajority, mergedIds.containsAll(reachableIds));
    }

    private void logFailure(String operation, Exception cause) {
        failures.add(operation);
        if (!previousFailures.contains(operation) && !maintenanceThread.isShutdown()) {
            LOG.warn("Cannot {}, retrying: {}", operation, cause.toString());
        }
    }

    static ScheduledExecutorService createPool(String threadName, int threadCount) {
        return new ScheduledThreadPoolExecutor(
                threadCount, new DefaultThreadFactory(threadName, true), new ThreadPoolExecutor.DiscardPolicy());
    }
}
