package io.edgetopk.site.storage.count;

import io.edgetopk.protocol.HeapShare;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.RecordProjection;
import io.edgetopk.site.storage.disk.BackgroundTask;
import io.edgetopk.site.storage.disk.StoreDirectory;
import io.edgetopk.site.storage.run.Run;
import io.edgetopk.site.storage.run.RunSet;
import io.edgetopk.site.storage.table.CountArray;
import io.edgetopk.site.storage.table.Delta;
import io.edgetopk.site.storage.table.KeyDictionary;
import io.edgetopk.site.storage.table.KeyHasher;
import io.edgetopk.site.storage.table.PageMemory;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The counts of all rankings. They share one dictionary, so a key is looked up, logged and kept in memory once.
 *
 * <p>When memory is full, a spill freezes the dictionary with all tables, and starts new ones. Only the hot keys are
 * retained, so the counts in runs stay far below the border and queries rarely read them. Writer thread only.
 */
public final class Counts implements Closeable {
    /** A byte of live heap takes about this much resident memory. */
    private static final int HEAP_OVERHEAD_FACTOR = 2;

    /** The dictionary and the tables that a running spill reads. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record Spill(KeyDictionary keys, int[] retainedIds, long maxRetainedBytes, List<RankingSpill> rankings) {}

    private final CountContext context;
    private final Map<Integer, RankingCounts> rankingsByNumber = new LinkedHashMap<>();
    private final Map<Integer, RankingCounts> rankingsById = new HashMap<>();
    private final Map<RecordProjection, ProjectionBuffer> buffersByProjection = new LinkedHashMap<>();
    /** Their runs stay until a snapshot without them has been saved. */
    private final List<RankingCounts> deletedRankings = new ArrayList<>();

    private final Map<Integer, Delta> retainedTotalsByNumber = new HashMap<>();
    private final SharedRunFiles sharedFiles = new SharedRunFiles();

    /** The dictionaries of finished spills, which stay in memory until the queries that began before have ended. */
    private final List<KeyDictionary> spilledDictionaries = new ArrayList<>();

    private KeyDictionary dictionary;
    private @Nullable Spill spill;
    private int nextNumber;
    private long usedBytesAtSpill;
    private boolean hasDeletionSinceSpill;

    /** Has no ranking. */
    public Counts(StoreDirectory directory, PageMemory memory, KeyHasher hasher) {
        context = new CountContext(
                directory,
                memory,
                hasher,
                new RankingShares(Runtime.getRuntime().maxMemory()),
                new AtomicLong(),
                new AtomicLong());
        dictionary = new KeyDictionary(memory, hasher);
    }

    /** Returns the {@link #getHeapBytes} from which the tables must spill. A spill needs memory for two tables and a transposed copy. */
    public static long computeMaxDeltaBytes(long heapBytes) {
        return Math.min(512 << 20, HeapShare.DELTAS.computeBytes(heapBytes));
    }

    /** Sizes the caches and buffers as if the heap had {@code maxHeapBytes}. */
    public void limitCaches(long maxHeapBytes) {
        context.shares().limitCaches(maxHeapBytes);
    }

    public KeyDictionary getDictionary() {
        return dictionary;
    }

    public Collection<RankingCounts> getRankings() {
        return rankingsByNumber.values();
    }

    public @Nullable RankingCounts findByNumber(int number) {
        return rankingsByNumber.get(number);
    }

    public Optional<RankingCounts> findById(int rankingId) {
        return Optional.ofNullable(rankingsById.get(rankingId));
    }

    /** Deletes the rankings that {@code catalog} lacks, and adopts its new ones from the position {@code first} on. */
    public void applyCatalog(RankingCatalog catalog, long first) {
        for (RankingCounts ranking : List.copyOf(getRankings())) {
            if (catalog.allEntries().stream().noneMatch(ranking::hasCountsOf)) {
                ranking.closeTables();
                rankingsByNumber.remove(ranking.getNumber());

                retainedTotalsByNumber.remove(ranking.getNumber());
                deletedRankings.add(ranking);
                hasDeletionSinceSpill = true;
            }
        }
        buffersByProjection
                .values()
                .retainAll(getRankings().stream().map(RankingCounts::getBuffer).toList());
        context.shares().setCounts(rankingsByNumber.size(), buffersByProjection.size());
        rankingsById.clear();
        getRankings().forEach(ranking -> rankingsById.putIfAbsent(ranking.getRankingId(), ranking));
        for (RankingCatalog.Entry entry : catalog.allEntries()) {
            findByEntry(entry).ifPresent(ranking -> ranking.updateDefinition(entry.definition()));
        }
        findNewEntries(catalog).forEach((number, entry) -> {
            addRanking(number, entry.getCountsId(), new RankingTotals(entry.definition(), first));
            nextNumber = number + 1;
        });
    }

    public Optional<RankingCounts> findByEntry(RankingCatalog.Entry entry) {
        return getRankings().stream()
                .filter(ranking -> ranking.hasCountsOf(entry))
                .findAny();
    }

    /** Returns the entries that {@link #applyCatalog} would adopt, by the numbers that they would get. */
    public Map<Integer, RankingCatalog.Entry> findNewEntries(RankingCatalog catalog) {
        Map<Integer, RankingCatalog.Entry> entriesByNumber = new LinkedHashMap<>();
        for (RankingCatalog.Entry entry : catalog.allEntries()) {
            if (findByEntry(entry).isEmpty()) {
                entriesByNumber.put(nextNumber + entriesByNumber.size(), entry);
            }
        }
        return entriesByNumber;
    }

    /** Returns the runs of all rankings, including deleted ones that the saved snapshot may name. */
    public List<Run> listRuns() {
        return streamAllRankings()
                .flatMap(ranking -> ranking.getRuns().getRuns().stream())
                .toList();
    }

    /** Returns the memory that the keys and counts take, without the least that each ranking needs. */
    public long getUsedBytes() {
        long minBytes = (long) CountArray.MIN_BYTES * Math.max(0, rankingsByNumber.size() - 1);
        return Math.max(0, context.memory().getUsedBytes() - minBytes) + getChargedHeapBytes();
    }

    /** Returns the part of {@link #getUsedBytes} that is on the heap. */
    public long getChargedHeapBytes() {
        return HEAP_OVERHEAD_FACTOR * getHeapBytes();
    }

    public PageMemory getMemory() {
        return context.memory();
    }

    /** Returns true from the start of a spill until its memory is free. */
    public boolean hasFrozenTables() {
        return spill != null || isSpilledTableInUse();
    }

    /** Returns true while a part of {@link #getUsedBytes} belongs to tables that are on disk already. */
    public boolean isSpilledTableInUse() {
        return !spilledDictionaries.stream().allMatch(KeyDictionary::isFreed);
    }

    public long getHeapBytes() {
        long bytes = 0;
        for (RankingCounts ranking : getRankings()) {
            bytes += ranking.getHeapBytes();
        }
        return bytes;
    }

    /** Returns {@link #getUsedBytes} as it was when the latest spill began. */
    public long getUsedBytesAtSpill() {
        return usedBytesAtSpill;
    }

    public long getLookupCount() {
        return context.lookupCount().get();
    }

    public long getScanCount() {
        return context.scanCount().get();
    }

    public int getDeletionCount() {
        return nextNumber - rankingsByNumber.size();
    }

    public boolean hasDeletedRankings() {
        return !deletedRankings.isEmpty();
    }

    /** Returns true if the dictionary may have keys of a deleted ranking. Unlike its runs, they outlast a snapshot. */
    public boolean hasDeletionSinceSpill() {
        return hasDeletionSinceSpill;
    }

    /** Returns true if {@link #discardObsoleteRuns} would empty a run. */
    public boolean hasObsoleteRuns() {
        return streamAllRankings()
                .anyMatch(ranking -> ranking.getRuns().getRuns().stream()
                        .anyMatch(run -> run.hasOnlyEntriesBefore(ranking.getFirstNeededPane())));
    }

    /** Returns the size of the runs that have expired, and that the next snapshot will delete. */
    public long getExpiredRunBytes() {
        long bytes = 0;
        for (RankingCounts ranking : getRankings()) {
            if (ranking.getWindowStartMs() > 0 && !ranking.getRuns().getRuns().isEmpty()) {
                long firstSpill = ranking.getRuns().findFirstNeededSpill(ranking.getWindowStartMs());
                for (Run run : ranking.getRuns().getRuns()) {
                    bytes += run.getEndSpill() <= firstSpill ? run.getSize() : 0;
                }
            }
        }
        return bytes;
    }

    /** Returns how many entries of deltas have expired since the previous call. Each may have left a dead key. */
    public long takeDroppedEntryCount() {
        long count = 0;
        for (RankingCounts ranking : getRankings()) {
            count += ranking.takeDroppedEntryCount(getRankings());
        }
        return count;
    }

    /** The result is valid until the next spill. */
    public BackgroundTask<SpillPlan> startSpillPlan() {
        List<SpillPlan.Input> inputs = getRankings().stream()
                .map(ranking -> new SpillPlan.Input(
                        ranking.getDefinition().k(),
                        ranking.listParts().stream()
                                .flatMap(part -> part.deltas().stream())
                                .toList(),
                        retainedTotalsByNumber.getOrDefault(ranking.getNumber(), Delta.EMPTY)))
                .toList();
        KeyDictionary keys = dictionary;
        int keyCount = keys.getKeyCount();
        long keyBytes = keys.getKeyBytes();
        return context.directory().startTask(() -> SpillPlan.create(keys, keyCount, keyBytes, inputs));
    }

    /** Freezes the tables, and starts new ones with {@code retainedIds}. The previous spill must have finished. */
    public void startSpill(int[] retainedIds) {
        KeyDictionary next = dictionary.copyKeys(retainedIds);
        spill = new Spill(
                dictionary,
                retainedIds,
                context.shares().getMaxRetainedBytes(),
                getRankings().stream().map(ranking -> ranking.startSpill(next)).toList());
        dictionary = next;
        hasDeletionSinceSpill = false;
        usedBytesAtSpill = getUsedBytes();
    }

    /** Captures the counts, and the spill if one has just been started. */
    public CountSnapshot captureSnapshot() {
        return new CountSnapshot(dictionary, nextNumber, getRankings(), spill, deletedRankings);
    }

    /** Frees the memory and deletes the files that {@code saved} has made unnecessary. */
    public void installSnapshot(CountSnapshot saved) throws IOException {
        if (spill != null) {
            for (RankingSpill ranking : spill.rankings()) {
                ranking.getRanking().finishSpill(ranking);
                retainedTotalsByNumber.put(ranking.getRanking().getNumber(), ranking.getRetainedTotals());
            }
            retainedTotalsByNumber.keySet().retainAll(rankingsByNumber.keySet());
            spill.keys().release();
            spilledDictionaries.removeIf(KeyDictionary::isFreed);
            spilledDictionaries.add(spill.keys());
            spill = null;
        }
        updateSharedFiles();
        deletedRankings.removeAll(saved.deleteObsoleteRuns());
        updateSharedFiles();
    }

    /**
     * Frees the disk space of deleted rankings and expired runs without a snapshot, and leaves them out of a spill that
     * waits for space. No snapshot may be running. The log has the records that make a recovery discard them too.
     */
    public void discardObsoleteRuns() throws IOException {
        for (RankingCounts ranking : streamAllRankings().toList()) {
            ranking.getRuns().emptyRunsBefore(ranking.getFirstNeededPane());
        }
        updateSharedFiles();
        if (spill != null) {
            spill.rankings().forEach(RankingSpill::discardObsoleteParts);
        }
    }

    /**
     * Lets the rankings buffer {@code maxEventCount} events in all, and sorts them if they do. Call it after each frame of a
     * replay, and then {@link #restoreBuffers}. Large deltas repeat fewer keys, and save most of the merges.
     */
    public void enlargeBuffers(long maxEventCount) {
        long eventCount = 0;
        for (ProjectionBuffer buffer : buffersByProjection.values()) {
            buffer.setCapacity(ProjectionBuffer.REPLAY_CAPACITY);
            eventCount += buffer.getEventCount();
        }
        if (eventCount >= maxEventCount) {
            buffersByProjection.values().forEach(ProjectionBuffer::startSort);
        }
    }

    public void restoreBuffers() {
        buffersByProjection.values().forEach(buffer -> buffer.setCapacity(ProjectionBuffer.DEFAULT_CAPACITY));
    }

    /** Installs finished merges of deltas, and starts those that are due. */
    public void mergeDeltas() throws IOException {
        for (RankingCounts ranking : getRankings()) {
            ranking.mergeDeltas();
        }
    }

    /** Installs finished merges of runs. Starts those that this makes due or, with {@code startsAll}, all that are. */
    public void mergeRuns(boolean startsAll) throws IOException {
        boolean hasChanged = false;
        for (RankingCounts ranking : getRankings()) {
            boolean hasMerged = ranking.getRuns().collectMerges();
            if (hasMerged || startsAll) {
                RunSet.Retention retention = ranking.getTotals().createRetention();
                ranking.getRuns().startPurgeIfDue(retention, number -> findByNumber(number) == null);
                ranking.getRuns().startMergeIfDue(retention);
            }
            hasChanged |= hasMerged;
        }
        if (hasChanged || startsAll) {
            updateSharedFiles();
        }
    }

    /** The directory must be closed first, which ends the background tasks. */
    @Override
    public void close() throws IOException {
        getRankings().forEach(RankingCounts::closeTables);
        dictionary.release();
        if (spill != null) {
            spill.keys().release();
        }
        RunSet.releaseRuns(listRuns());
    }

    RankingCounts addRanking(int number, int rankingId, RankingTotals totals) {
        ProjectionBuffer buffer = buffersByProjection.computeIfAbsent(
                totals.getDefinition().projection(), unused -> new ProjectionBuffer(context));
        var ranking = new RankingCounts(context, number, rankingId, totals, dictionary, buffer);
        rankingsByNumber.put(number, ranking);
        context.shares().setCounts(rankingsByNumber.size(), buffersByProjection.size());
        rankingsById.putIfAbsent(rankingId, ranking);
        return ranking;
    }

    void setNextNumber(int number) {
        nextNumber = number;
    }

    /** Call it after runs have been added, and after any has been dropped. */
    void updateSharedFiles() {
        sharedFiles.deleteUnusedFiles(context.directory(), listRuns());
    }

    private Stream<RankingCounts> streamAllRankings() {
        return Stream.concat(getRankings().stream(), deletedRankings.stream());
    }
}
