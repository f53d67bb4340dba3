package io.edgetopk.site.storage.retained;

import io.edgetopk.protocol.coordinator.state.QueryRegistry;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.site.Cut;
import io.edgetopk.protocol.site.SiteTime;
import io.edgetopk.site.storage.disk.BackgroundTask;
import io.edgetopk.site.storage.disk.StoreDirectory;
import io.edgetopk.site.storage.log.History;
import io.edgetopk.site.storage.table.KeyHasher;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/**
 * A site's retained records and the queries over them, as the catalog defines both. All calls come from the log's thread, and none but
 * {@link #close} waits for the disk or a lock.
 */
public final class RetainedRecords implements Closeable {
    /** The end of a log: its watermark, a time that none of its records is after, and which of them may have a wrong one. */
    public record LogEnd(long watermark, long latestTimeMs, MistimedRecords mistimed) {}

    private static final class Query {
        final RecordScan scan;
        final BackgroundTask<QueryCut> task;
        /** The time of the first maintenance since the scan started or was last sealed. */
        long idleSinceMs = Long.MAX_VALUE;

        Query(RecordScan scan, BackgroundTask<QueryCut> task) {
            this.scan = scan;
            this.task = task;
        }
    }

    private final StoreDirectory directory;
    private final KeyHasher hasher;
    private final long queryTableBytes;
    private final Supplier<LogEnd> logEnd;
    private final RecordStore store;
    private final Lock cpuLock = new ReentrantLock(/* fair= */ true);
    /** By the id of the entry. */
    private final Map<Integer, Query> queries = new TreeMap<>();

    private RankingCatalog catalog;

    /** {@code history} has the incarnation of this process, and {@code catalog} what the site reports. */
    public RetainedRecords(
            StoreDirectory directory,
            History history,
            KeyHasher hasher,
            long queryTableBytes,
            RankingCatalog catalog,
            Supplier<LogEnd> logEnd)
            throws IOException {
        this.directory = directory;
        this.hasher = hasher;
        this.queryTableBytes = queryTableBytes;
        this.catalog = catalog;
        this.logEnd = logEnd;
        Map<Long, Long> endWatermarks = history.getEndWatermarks(logEnd.get().watermark(), Integer.MAX_VALUE);
        List<Segment> segments = Segment.listSegments(directory.getDisk(), endWatermarks);
        store = new RecordStore(
                directory.getDisk(), segments, directory.getExecutor(), hasher, history.getIncarnationId());
        if (isInUse()) {
            store.setRetention(catalog.findRetention().orElse(null));
        }
    }

    public RetentionStatistics getStatistics() {
        return store.getStatistics();
    }

    /** Call for each batch with retained fields, in order, once the log counts it. */
    public void addBatch(RetainedBatch batch) {
        store.addBatch(batch);
    }

    /** Follows a new catalog, and starts the scans of its new queries. */
    public void applyCatalog(RankingCatalog next) {
        RankingCatalog previous = catalog;
        catalog = next;
        if (!next.findRetention().equals(previous.findRetention())) {
            store.setRetention(next.findRetention().orElse(null));
        }
        List.copyOf(queries.keySet()).stream()
                .filter(id -> !next.containsId(id))
                .forEach(this::endQuery);
        next.listQueries().stream()
                .filter(entry -> !previous.containsId(entry.id()))
                .forEach(this::startQuery);
    }

    public boolean isQuery(int rankingId) {
        return findQuery(rankingId).isPresent();
    }

    /** Returns the cut of a query, which is empty until its scan has ended. */
    public Cut sealCut(int rankingId) throws IOException {
        RankingCatalog.Entry entry = findQuery(rankingId).orElseThrow();
        Query query = queries.get(rankingId);
        if (query == null || (query.task.isDone() && query.task.getResult().isInvalid())) {
            query = startQuery(entry);
        }
        query.idleSinceMs = Long.MAX_VALUE;
        return query.task.isDone()
                ? query.task.getResult()
                : QueryCut.createPending(query.scan, entry.definition(), hasher);
    }

    /** Opens the records that can have a time from {@code fromMs} on, in the background. The caller closes the result. */
    public BackfillScan startBackfillScan(RankingDefinition ranking, long fromMs) {
        return new BackfillScan(directory.startTask(() -> store.openSegments(fromMs)), ranking, hasher, cpuLock);
    }

    /** Call about once a second. See {@link RecordStore#maintain}. */
    public void maintain(SiteTime time, long loggedTimeMs, long reservedBytes, boolean isLogBlocked) {
        if (isInUse()) {
            store.maintain(
                    retention -> time.getRecordExpiryTimeMs(retention, loggedTimeMs),
                    logEnd.get().mistimed(),
                    reservedBytes,
                    isLogBlocked);
        }
        long nowMs = time.eventTimeMs();
        // A site without a leader does not learn that a query has ended.
        new TreeMap<>(queries).forEach((id, query) -> {
            query.idleSinceMs = Math.min(query.idleSinceMs, nowMs);
            if (nowMs - query.idleSinceMs > QueryRegistry.QUERY_TIMEOUT_MS) {
                endQuery(id);
            }
        });
    }

    @Override
    public void close() {
        store.close();
    }

    private boolean isInUse() {
        return catalog.findRetention().isPresent() || store.getStatistics().segmentCount() > 0;
    }

    private Optional<RankingCatalog.Entry> findQuery(int rankingId) {
        return catalog.listQueries().stream()
                .filter(entry -> entry.id() == rankingId)
                .findAny();
    }

    private Query startQuery(RankingCatalog.Entry entry) {
        endQuery(entry.id());
        var scan = new RecordScan(store, entry.definition(), logEnd.get(), cpuLock);
        var query = new Query(
                scan,
                directory.startTask(() -> QueryCut.countRecords(scan, entry.definition(), hasher, queryTableBytes)));
        queries.put(entry.id(), query);
        return query;
    }

    /** Closing the last handle of a deleted file frees its blocks, which can take long. */
    private void endQuery(int rankingId) {
        Query query = queries.remove(rankingId);
        if (query != null) {
            directory.getExecutor().execute(query.scan::close);
        }
    }
}
