package io.edgetopk.coordinator.history;

import io.edgetopk.client.api.KeyHistory;
import io.edgetopk.client.api.TopK;
import io.edgetopk.coordinator.replication.PeerCalls;
import io.edgetopk.coordinator.replication.RaftReplica;
import io.edgetopk.coordinator.replication.ReplicaReport;
import io.edgetopk.coordinator.replication.UnavailableException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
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

    private static final long PEER_TIMEOUT_MS = 10_000;

    /** Queries must not take the cores of the protocol. */
    private static final int READ_THREAD_COUNT = 2;

    private static final Logger LOG = LoggerFactory.getLogger(AnswerHistory.class);

    record Digests(NavigableMap<Long, Integer> hours) {}

    record HourRequest(String ranking, long hourMs) {}

    private record Catalog(Set<String> rankings, long expiryTimeMs) {}

    private interface Task<T> {
        T run() throws IOException;
    }

    private final HourFiles files;
    private final long retentionMs;
    private final RaftReplica replica;
    private final PeerCalls.Call<String, Digests> listHours;
    private final PeerCalls.Call<HourRequest, byte[]> fetchHour;
    private final ScheduledExecutorService writeThread = createPool("history-write", 1);
    private final ScheduledExecutorService maintenanceThread = createPool("history-sync", 1);
    private final ScheduledExecutorService readThreads = createPool("history-read", READ_THREAD_COUNT);
    private volatile @Nullable Catalog catalog;

    /** The peers whose files have been merged, for each ranking that is complete. A gap replaces the instance. */
    private volatile Map<String, Set<String>> mergedPeers = new ConcurrentHashMap<>();

    private long lastExpiryHour;
    private boolean hasFailed;

    public AnswerHistory(Path directory, Duration retention, RaftReplica replica) {
        this.files = new HourFiles(directory, this::markIncomplete);
        this.retentionMs = retention.toMillis();
        this.replica = replica;
        PeerCalls calls = replica.getPeerCalls();
        listHours = calls.registerCall(
                "history.list",
                String.class,
                Digests.class,
                PEER_TIMEOUT_MS,
                ranking -> submitRead(() -> new Digests(files.computeDigests(ranking))));
        fetchHour = calls.registerCall(
                "history.fetch",
                HourRequest.class,
                byte[].class,
                PEER_TIMEOUT_MS,
                request -> submitRead(() -> files.exportHour(request.ranking(), request.hourMs())));
        var unused = maintenanceThread.scheduleWithFixedDelay(
                this::runMaintenance, 0, MAINTENANCE_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    /**
     * Sets the rankings that exist as of a log entry. The others are deleted, and so are the answers that are older than
     * the retention both at {@code expiryTimeMs} and on this replica's clock.
     */
    public void setRankings(Set<String> rankings, long expiryTimeMs, int featureLevel) {
        files.setFeatureLevel(featureLevel);
        catalog = new Catalog(rankings, expiryTimeMs);
    }

    /** Stores an answer in the background, and completes once it is durable. A time that has an answer keeps it. */
    public CompletableFuture<Void> addAnswer(String ranking, long timeMs, Supplier<TopK> answer) {
        var result = new CompletableFuture<Void>();
        writeThread.execute(() -> {
            try {
                files.addAnswers(ranking, new TreeMap<>(Map.of(timeMs, answer.get())));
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

    /** Reports that this replica has skipped log entries. */
    public void markIncomplete() {
        mergedPeers = new ConcurrentHashMap<>();
    }

    public CompletableFuture<Optional<TopK>> findAnswer(String ranking, Instant time) {
        return submitQuery(ranking, () -> files.findAnswer(ranking, time.toEpochMilli()));
    }

    public CompletableFuture<Optional<TopK>> findAnswer(String ranking, Instant from, Instant to) {
        return submitQuery(ranking, () -> files.findAnswer(ranking, from.toEpochMilli(), to.toEpochMilli()));
    }

    public CompletableFuture<KeyHistory> readKeyHistory(String ranking, String key, Instant from, Instant to) {
        return submitQuery(ranking, () -> files.readKeyHistory(ranking, key, from, to));
    }

    /** Waits for a write in progress, so that another process may take the directory. */
    @Override
    public void close() {
        for (ScheduledExecutorService pool : List.of(maintenanceThread, readThreads, writeThread)) {
            pool.shutdownNow();
            ConcurrentUtils.shutdownAndWait(pool);
        }
    }

    /** Completeness is checked afterwards, because the query itself can find a corrupt file. */
    private <T> CompletableFuture<T> submitQuery(String ranking, Task<T> query) {
        boolean wasComplete = mergedPeers.containsKey(ranking);
        return submitRead(() -> {
            T result = query.run();
            if (!wasComplete || !mergedPeers.containsKey(ranking)) {
                throw new UnavailableException("this replica is copying the history from its peers");
            }
            return result;
        });
    }

    private <T> CompletableFuture<T> submitRead(Task<T> task) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return task.run();
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                },
                readThreads);
    }

    private void runMaintenance() {
        try {
            // Listed first, so that the catalog is at least as new as any directory.
            List<String> directories = files.listRankings();
            Catalog current = replica.getUnavailableReason().isEmpty() ? catalog : null;
            if (current != null) {
                long oldestMs = Math.min(current.expiryTimeMs(), System.currentTimeMillis()) - retentionMs;
                deleteObsoleteFiles(directories, current.rankings(), oldestMs);
                for (String ranking : current.rankings()) {
                    mergePeerFiles(ranking, oldestMs);
                }
            }
            hasFailed = false;
        } catch (IOException | ExecutionException | RuntimeException e) {
            if (!hasFailed && !maintenanceThread.isShutdown()) {
                LOG.warn("Cannot bring the history up to date, retrying: {}", e.toString());
            }
            hasFailed = true;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void deleteObsoleteFiles(List<String> directories, Set<String> rankings, long oldestMs) throws IOException {
        long expiryHour = oldestMs / HourFiles.HOUR_MS;
        for (String ranking : directories) {
            if (!rankings.contains(ranking)) {
                files.deleteRanking(ranking);
            } else if (expiryHour != lastExpiryHour) {
                files.deleteHoursBefore(ranking, oldestMs);
            }
        }
        lastExpiryHour = expiryHour;
        mergedPeers.keySet().retainAll(rankings);
    }

    /** Merges a peer's files once each time it becomes reachable. */
    private void mergePeerFiles(String ranking, long oldestMs)
            throws IOException, ExecutionException, InterruptedException {
        Map<String, Set<String>> merged = mergedPeers;
        var peerIds = new TreeSet<>(merged.getOrDefault(ranking, Set.of()));
        Map<String, ReplicaReport> peers = replica.getPeerReports();
        peerIds.retainAll(peers.keySet());
        for (ReplicaReport peer : peers.values()) {
            if (peerIds.add(peer.id())) {
                Map<Long, Integer> localDigests = files.computeDigests(ranking);
                NavigableMap<Long, Integer> peerDigests =
                        listHours.sendTo(peer.id(), ranking).get().hours();
                for (var hour :
                        peerDigests.tailMap(oldestMs - HourFiles.HOUR_MS, false).entrySet()) {
                    if (!hour.getValue().equals(localDigests.get(hour.getKey()))) {
                        files.importHour(
                                ranking,
                                hour.getKey(),
                                fetchHour
                                        .sendTo(peer.id(), new HourRequest(ranking, hour.getKey()))
                                        .get());
                    }
                }
            }
        }
        merged.put(ranking, peerIds);
    }

    private static ScheduledExecutorService createPool(String threadName, int threadCount) {
        return new ScheduledThreadPoolExecutor(
                threadCount, new DefaultThreadFactory(threadName, true), new ThreadPoolExecutor.DiscardPolicy());
    }
}
