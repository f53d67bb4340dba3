package io.edgetopk.site.storage.count;

import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.ranking.EventCounts;
import io.edgetopk.protocol.ranking.LogSummary;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.protocol.site.ClockCorrection;
import io.edgetopk.protocol.site.Cut;
import io.edgetopk.site.storage.disk.BackgroundTask;
import io.edgetopk.site.storage.disk.StoreDirectory;
import io.edgetopk.site.storage.run.RunCursor;
import io.edgetopk.site.storage.run.RunEntry;
import io.edgetopk.site.storage.run.RunSet;
import io.edgetopk.site.storage.table.Delta;
import io.edgetopk.site.storage.table.DeltaMerger;
import io.edgetopk.site.storage.table.KeyDictionary;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The exact counts of one ranking. A key's count is its count in the table, in the frozen table if a spill is running,
 * and in the runs.
 *
 * <p>The writer thread changes it. Readers only call {@link #openView()}, so the monitor is never held for long.
 */
public final class RankingCounts {
    /** The runs of the ranking with number 0, which every log starts with. */
    public static final String INITIAL_RUN_PREFIX = "counts-";

    public static final String RUN_PREFIX = "ranking-";

    /** The attempts to merge a directory are numbered from 1 to this. See {@link CutScope}. */
    public static final int MAX_MERGE_ATTEMPT = 999;

    public interface CountVisitor {
        void visitCount(byte[] key, long pane, long count) throws IOException;
    }

    private record DeltaMerge(TableCounts table, List<TableCounts.Part> inputs, BackgroundTask<List<Delta>> task) {}

    private final CountContext context;
    private final int number;
    private final int rankingId;
    private final RankingTotals totals;
    private final RunSet runs;
    private final CountReader reader;
    private final ProjectionBuffer buffer;

    /** The panes of dropped merges, which the latest cut can still have. */
    private final List<Long> droppedPanes = new ArrayList<>();

    private TableCounts table;
    private @Nullable TableCounts frozenTable;

    private @Nullable DeltaMerge deltaMerge;
    private boolean hasNewDeltas;
    private long droppedEntryCount;
    private long minDroppedWatermark = Long.MAX_VALUE;
    private boolean closed;

    // The latest cut, and what readers need to follow it. See CountView.
    private @Nullable CutScope scope;
    private long cutProgress;
    private CountView.@Nullable Growth growth;
    private long growthEpoch;
    private long spilledMaxSum;
    /** True if the next cut can grow by counts that are in runs. */
    private boolean hasUnlistedGrowth;

    /**
     * @param number names the ranking in this log. Unlike {@code rankingId}, it is never reused, even in another cluster.
     */
    RankingCounts(
            CountContext context,
            int number,
            int rankingId,
            RankingTotals totals,
            KeyDictionary dictionary,
            ProjectionBuffer buffer) {
        this.context = context;
        this.buffer = buffer;
        this.number = number;
        this.rankingId = rankingId;
        this.totals = totals;
        String prefix = number == 0 ? INITIAL_RUN_PREFIX : RUN_PREFIX + StoreDirectory.formatNumber(number) + "-";
        runs = new RunSet(
                context.directory(),
                prefix,
                ColdCount::addValues,
                SpilledPairs::selectValues,
                context.shares()::getMaxListedHashes);
        reader = new CountReader(
                context, this::openView, runs, () -> totals.getDefinition().k());
        table = new TableCounts(dictionary, context.memory());
    }

    public int getNumber() {
        return number;
    }

    public RankingDefinition getDefinition() {
        return totals.getDefinition();
    }

    /** Returns the sum of the counts that have not expired. */
    public long getTotal() {
        return totals.getTotal();
    }

    public List<Coverage.MergedLog> getMergedLogs() {
        return totals.getMergedLogs();
    }

    public LogSummary.Ranking createSummary() {
        return totals.createSummary();
    }

    public WindowDamage getDamage() {
        return totals.getDamage();
    }

    public Optional<WindowDamage> findDamage(ClockCorrection correction, boolean hasUnappliedBatch) {
        return totals.findDamage(correction, hasUnappliedBatch);
    }

    public void addDamage(WindowDamage damage) {
        totals.addDamage(damage);
    }

    /** Returns the time before which events are too old, or 0. */
    public long getWindowStartMs() {
        return totals.getFirstPane();
    }

    public boolean isStopped() {
        return totals.isStopped();
    }

    public void addEventCounts(EventCounts added) {
        totals.addEventCounts(added);
    }

    public ProjectionBuffer getBuffer() {
        return buffer;
    }

    /** Returns true if these are the counts of a calendar ranking's periods that have no final answer yet. */
    public boolean isClosing() {
        return totals.isClosing();
    }

    public boolean isPaneClosed(long pane) {
        return totals.isPaneClosed(pane);
    }

    /** Makes {@code pane} count no event after {@code watermark}, because its grace has ended. */
    public void closePane(long pane, long watermark) {
        totals.closePane(pane, watermark);
    }

    /** Returns the position of the first event that the ranking counts. */
    public long getFirst() {
        return totals.getFirst();
    }

    public void startBackfill(BackfillState state) {
        totals.startBackfill(state);
    }

    /** Call before the events of the positions from {@code first} on are added. None before it is later than {@code priorTimeMs}. */
    public void lowerFirst(long first, long priorTimeMs) {

        totals.lowerFirst(first, priorTimeMs);
    }

    /** See {@link RankingTotals#needsBackfill}. */
    public boolean needsBackfill() {
        return !closed && totals.needsBackfill();
    }

    /** Returns the earliest time that a ranking with a backfill still wants. */
    public long getBackfillStartMs() {
        return totals.getBackfillStartMs();
    }

    /** See {@link BackfillState#priorTimeMs}. */
    public long getPriorTimeMs() {
        return totals.getPriorTimeMs();
    }

    /** Returns true if the ranking can count {@code weight} more, in any of its panes. */
    public boolean canAddWeight(long weight) {
        return !isStopped() && !totals.hasClosedPane() && getTotal() + weight <= Coverage.MAX_PROGRESS;
    }

    /** Ends the backfill until the next start. The cuts then state that their gap remains. */
    public void markBackfillFailed() {
        totals.markBackfillFailed();
    }

    /** Makes the ranking count no event after {@code watermark}. */
    public void stopAt(long watermark) {
        buffer.flush(); // A later delta would have a watermark that no cut of this ranking reaches.
        totals.stopAt(watermark);
    }

    /** Drops the counts before {@code windowStartMs}. The latest cut must not be read afterwards. */
    public synchronized void expirePanes(long windowStartMs) {
        buffer.flush();
        totals.expirePanes(windowStartMs);
        removePanes(0, windowStartMs);
    }

    /** Replaces the latest cut. It only lists the new deltas: the cut's first query sums them. */
    public synchronized Cut sealCut(long watermark, long backfillStepCount) {
        buffer.flush();
        droppedPanes.forEach(pane -> removePanes(pane, pane + 1));
        droppedPanes.clear();
        CutScope next = totals.createScope(watermark, backfillStepCount);
        if (!next.equals(scope)) {
            hasUnlistedGrowth |= scope != null && scope.endPane() != next.endPane();
            Map<TableCounts, List<Delta>> added = new LinkedHashMap<>();
            listTables().forEach(counts -> added.put(counts, counts.advanceScope(scope, next)));
            added.values().removeIf(List::isEmpty);
            growth = scope == null || hasUnlistedGrowth ? null : new CountView.Growth(cutProgress, added);
            growthEpoch += growth == null ? 1 : 0;
            hasUnlistedGrowth = false;
            hasNewDeltas = true;
            scope = next;
            cutProgress = totals.getProgress();
        }
        return new StoreCut(
                reader,
                next,
                totals.createCoverage(next),
                totals.getEventCounts(),
                getDamage().isMistimedAt(next.firstPane()));
    }

    /** Visits every count that the next cut would have. A key can be visited several times in one pane. */
    public void visitCounts(CountVisitor visitor) throws IOException {
        buffer.flush();
        CountVisitor filter = (key, pane, count) -> {
            if (totals.isCounted(pane)) {
                visitor.visitCount(key, pane, count);
            }
        };
        for (TableCounts counts : listTables()) {
            for (TableCounts.Part part : counts.listParts(Long.MAX_VALUE)) {
                Delta.Cursor sums = new DeltaMerger().mergeDeltas(part.deltas()).openCursor();
                for (; sums.getId() != Delta.Cursor.END; sums.advance()) {
                    filter.visitCount(counts.getDictionary().getKey(sums.getId()), part.pane(), sums.getAmount());
                }
            }
        }
        RunCursor entries = runs.openCursor(runs.getRuns());
        for (RunEntry entry = entries.readNext(); entry != null; entry = entries.readNext()) {
            ColdCount.fromValues(entry.values()).visitPanes(entry.key(), filter);
        }
    }

    /** Returns the pane in which a merge stages the counts that another log has in {@code sourcePane}. */
    public long getMergePane(long sourcePane, long attemptNumber) {
        return Math.max(0, getDefinition().window().getPaneStartMs(sourcePane)) + attemptNumber;
    }

    /** Returns the total of each pane that a merge has staged. */
    public SortedMap<Long, Long> getStagedTotals() {
        return totals.getStagedTotals();
    }

    /** Drops the counts of a merge that was not committed. Those in runs go when these are merged. */
    public synchronized void discardStagedPanes() {
        buffer.flush();
        for (long pane : getStagedTotals().keySet()) {
            totals.discardPane(pane);
            removePanes(pane, pane + 1);
        }
    }

    /** Makes later cuts include the staged panes, which have the counts of {@code logs}. */
    public void commitStagedPanes(List<Coverage.MergedLog> logs) {
        totals.commitStagedPanes(logs);
        hasUnlistedGrowth = true;
    }

    /** Makes later cuts omit {@code logIds}, which the merge attempts of {@code isDropped} have committed. */
    public synchronized void dropMerges(LongPredicate isDropped, Set<Long> logIds) {
        buffer.flush();
        droppedPanes.addAll(totals.dropMerges(isDropped, logIds));
        hasUnlistedGrowth = true;
    }

    public int getRankingId() {
        return rankingId;
    }

    /** Returns the start of the newest pane with a count, or 0. */
    public long getNewestPaneStartMs() {
        return totals.getNewestPaneStartMs();
    }

    boolean hasCountsOf(RankingCatalog.Entry entry) {
        return entry.getCountsId() == rankingId && entry.definition().countsSameEvents(getDefinition());
    }

    /** Takes a definition that counts the same events. A later closing period drops the counts of those before it. */
    synchronized void updateDefinition(RankingDefinition definition) {
        boolean isNextPeriod = definition.window() instanceof Window.Closing next
                && getDefinition().window() instanceof Window.Closing previous
                && next.startMs() > Math.max(previous.startMs(), getWindowStartMs());
        totals.setDefinition(definition);
        if (isNextPeriod) {
            expirePanes(((Window.Closing) definition.window()).startMs() - 1);
            // No cut is read until that period is due, and these would keep the dropped deltas in memory.
            listTables().forEach(TableCounts::discardPendingChanges);
            growth = null;
        }
    }

    RankingTotals getTotals() {
        return totals;
    }

    RunSet getRuns() {
        return runs;
    }

    long getHeapBytes() {
        return table.getHeapBytes() + (frozenTable == null ? 0 : frozenTable.getHeapBytes());
    }

    /** Returns how many entries of deltas have expired since the previous call, or 0 if one of {@code rankings} still counts their events. */
    long takeDroppedEntryCount(Collection<RankingCounts> rankings) {
        long count =
                droppedEntryCount == 0 || rankings.stream().anyMatch(this::areDroppedEventsIn) ? 0 : droppedEntryCount;
        droppedEntryCount = 0;
        minDroppedWatermark = Long.MAX_VALUE;
        return count;
    }

    /** Returns the deltas of the table, after those of all counted events have been added. */
    synchronized List<TableCounts.Part> listParts() {
        buffer.flush();
        return table.listParts(getCutWatermark());
    }

    /** Returns false if {@code pane} takes no counts: it is closed, or has expired while its group waited for a mirror. */
    boolean addWeight(long pane, long weight) {
        if (totals.isPaneClosed(pane)) {
            return false;
        }
        totals.addWeight(pane, weight);
        return pane >= totals.getFirstPane();
    }

    synchronized void addDelta(long pane, Delta delta) {
        if (!closed && totals.getPaneTotal(pane) > 0) {
            table.addDelta(pane, delta, scope);
            hasNewDeltas = true;
        }
    }

    /** Freezes the table, and starts an empty one on {@code nextDictionary}. The previous spill must have finished. */
    synchronized RankingSpill startSpill(KeyDictionary nextDictionary) {
        var spill = new RankingSpill(this, runs.getNextSpillName(), listParts(), getCutWatermark());
        frozenTable = table;
        table = new TableCounts(nextDictionary, context.memory());
        return spill;
    }

    /** Replaces the frozen table with the run and the deltas that {@code spill} has made of it. */
    synchronized void finishSpill(RankingSpill spill) throws IOException {
        if (spill.hasRun()) {
            runs.addNextSpill();
            spilledMaxSum += spill.getMaxSpilledCount();
        }
        TableCounts frozen = frozenTable;
        if (frozen != null) {
            // A spill normally lasts several ticks, so no key of the frozen table has grown in the latest cut or after
            // it.
            hasUnlistedGrowth |= !frozen.listParts(getCutWatermark()).stream().allMatch(TableCounts.Part::isSealed);
            growth = growth == null || growth.deltas().containsKey(frozen) ? null : growth;
            frozen.release();
            frozenTable = null;
            spill.getRetainedParts().forEach(part -> part.deltas().forEach(delta -> addDelta(part.pane(), delta)));
        }
        growthEpoch++;
    }

    /** Installs the finished merge of deltas, and starts the next one if it is due. */
    void mergeDeltas() throws IOException {
        DeltaMerge finished = deltaMerge;
        if (finished != null && finished.task().isDone()) {
            List<Delta> sums = finished.task().getResult();
            synchronized (this) {
                for (int index = 0; index < sums.size(); index++) {
                    finished.table().replaceDeltas(finished.inputs().get(index), sums.get(index));
                }
            }
            deltaMerge = null;
        }
        if (deltaMerge == null && hasNewDeltas) {
            hasNewDeltas = false;
            List<TableCounts.Part> inputs = table.listDueMerges(getCutWatermark());
            if (!inputs.isEmpty()) {
                deltaMerge = new DeltaMerge(table, inputs, context.directory().startTask(() -> {
                    var merger = new DeltaMerger();
                    return inputs.stream()
                            .map(part -> merger.mergeDeltas(part.deltas()))
                            .toList();
                }));
            }
        }
    }

    /** Returns the first pane that is still needed, which none is once the ranking is deleted. */
    long getFirstNeededPane() {
        return closed ? Long.MAX_VALUE : getWindowStartMs();
    }

    /** Frees the memory, as soon as no reader uses it. The runs stay open. */
    synchronized void closeTables() {
        if (!closed) {
            closed = true;
            reader.close();
            listTables().forEach(TableCounts::release);
            frozenTable = null;
        }
    }

    private synchronized CountView openView() {
        CutScope current = scope;
        if (closed || current == null) {
            throw new IllegalStateException("the ranking with id=" + rankingId + " was deleted, or its store closed");
        }
        List<TableCounts.Update> updates = new ArrayList<>(2);
        for (TableCounts counts : listTables()) {
            counts.retain();
            updates.add(counts.takeUpdate(current));
        }
        return new CountView(
                current,
                updates,
                runs.retainRuns(current.firstPane()),
                runs.getSpillCount(),
                spilledMaxSum,
                growthEpoch,
                growth);
    }

    private boolean areDroppedEventsIn(RankingCounts other) {
        return other.getWindowStartMs() < getWindowStartMs()
                && other.totals.getFirst() <= minDroppedWatermark
                && !other.isStopped()
                && other.getDefinition().projection().equals(getDefinition().projection());
    }

    private void removePanes(long firstPane, long endPane) {
        for (TableCounts counts : listTables()) {
            for (Delta delta : counts.removePanes(firstPane, endPane, scope)) {
                droppedEntryCount += delta.getEntryCount();
                minDroppedWatermark = Math.min(minDroppedWatermark, delta.getWatermark());
            }
        }
    }

    /** Before the first cut every delta counts as sealed, because that cut will include them all. */
    private long getCutWatermark() {
        return scope == null ? Long.MAX_VALUE : scope.revision();
    }

    private List<TableCounts> listTables() {
        return frozenTable == null ? List.of(table) : List.of(table, frozenTable);
    }
}
