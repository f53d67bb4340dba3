package io.edgetopk.site.storage.count;

import static java.util.Objects.requireNonNull;

import io.edgetopk.importer.OldSiteData;
import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.ranking.EventCounts;
import io.edgetopk.protocol.ranking.LogSummary;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.protocol.site.ClockCorrection;
import io.edgetopk.site.storage.disk.ByteReader;
import io.edgetopk.site.storage.disk.ByteWriter;
import io.edgetopk.site.storage.run.RunSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** How much one ranking has counted, and of which events. It includes the counts that have moved to runs. */
public final class RankingTotals {
    /** An expired pane stays on disk for at most this fraction of the window, plus the time between two spills. */
    private static final int MERGE_SPANS_PER_WINDOW = 8;

    private RankingDefinition definition;
    private long first;
    private final PaneTotals paneTotals = new PaneTotals();
    /** The panes of committed merges. Those of another are staged. See {@link CutScope}. */
    private final NavigableSet<Long> mergedPanes = new TreeSet<>();

    /** In the counts of a {@link Window.Closing}: for each pane that has had a late event, the watermark before it. */
    private final NavigableMap<Long, Long> closedWatermarks = new TreeMap<>();

    private final List<Coverage.MergedLog> mergedLogs = new ArrayList<>();
    private EventCounts eventCounts = EventCounts.ZERO;
    private WindowDamage damage = WindowDamage.NONE;
    private @Nullable BackfillState backfill;

    /** True if this process cannot continue the backfill. It is not stored, because the next one finds that again. */
    private boolean hasBackfillFailed;

    private long progress;

    /** The sum of the panes that are not staged. */
    private long total;

    private long firstPane;
    private OptionalLong stoppedWatermark = OptionalLong.empty();

    RankingTotals(RankingDefinition definition, long first) {
        this.definition = definition;
        this.first = first;
    }

    static RankingTotals readFrom(ByteReader input, int formatVersion) {
        byte[] definition = input.readByteArray();
        var totals = new RankingTotals(
                formatVersion < 4 ? OldSiteData.decodeDefinition(definition) : RankingDefinition.fromBytes(definition),
                input.readVarint());
        totals.eventCounts = new EventCounts(input.readVarint(), input.readVarint(), input.readVarint());
        totals.progress = input.readVarint();
        totals.firstPane = input.readVarint();
        totals.stoppedWatermark = Arrays.stream(input.readVarintArray()).findAny();
        for (int count = input.readVarintAsInt(); count > 0; count--) {
            totals.paneTotals.addWeight(input.readVarint(), input.readVarint());
        }
        Arrays.stream(input.readVarintArray()).forEach(totals.mergedPanes::add);
        totals.mergedLogs.addAll(readMergedLogs(input));
        totals.damage = formatVersion < 3 ? WindowDamage.NONE : WindowDamage.readFrom(input);
        for (int count = totals.isClosing() ? input.readVarintAsInt() : 0; count > 0; count--) {
            totals.closedWatermarks.put(input.readVarint(), input.readVarint());
        }
        totals.backfill = formatVersion >= 4 && input.readVarint() != 0 ? BackfillState.readFrom(input) : null;
        totals.total = totals.sumCountedPanes(Long.MIN_VALUE, Long.MAX_VALUE);
        return totals;
    }

    public static List<Coverage.MergedLog> readMergedLogs(ByteReader input) {
        List<Coverage.MergedLog> logs = new ArrayList<>();
        for (int count = input.readVarintAsInt(); count > 0; count--) {
            logs.add(new Coverage.MergedLog(input.readLong(), input.readVarint(), input.readVarint()));
        }
        return logs;
    }

    public static void writeMergedLogs(ByteWriter output, List<Coverage.MergedLog> logs) {
        output.writeVarint(logs.size());
        for (Coverage.MergedLog log : logs) {
            output.writeLong(log.logId());
            output.writeVarint(log.first());
            output.writeVarint(log.watermark());
        }
    }

    void writeTo(ByteWriter output) {
        output.writeByteArray(definition.toBytes());
        output.writeVarint(first);
        output.writeVarint(eventCounts.counted());
        output.writeVarint(eventCounts.skipped());
        output.writeVarint(eventCounts.tooOld());
        output.writeVarint(progress);
        output.writeVarint(firstPane);
        output.writeVarintArray(stoppedWatermark.stream().toArray());
        output.writeVarint(paneTotals.getSize());
        for (int index = 0; index < paneTotals.getSize(); index++) {
            output.writeVarint(paneTotals.getPaneAt(index));
            output.writeVarint(paneTotals.getTotalAt(index));
        }
        output.writeVarintArray(mergedPanes.stream().mapToLong(Long::longValue).toArray());
        writeMergedLogs(output, mergedLogs);
        damage.writeTo(output);
        if (isClosing()) {
            output.writeVarint(closedWatermarks.size());
            closedWatermarks.forEach((pane, watermark) -> {
                output.writeVarint(pane);
                output.writeVarint(watermark);
            });
        }
        output.writeVarint(backfill == null ? 0 : 1);
        if (backfill != null) {
            backfill.writeTo(output);
        }
    }

    RankingDefinition getDefinition() {
        return definition;
    }

    /** {@code newDefinition} counts the same events. */
    void setDefinition(RankingDefinition newDefinition) {
        definition = newDefinition;
    }

    boolean isClosing() {
        return definition.window() instanceof Window.Closing;
    }

    boolean isPaneClosed(long pane) {
        return closedWatermarks.containsKey(pane);
    }

    void closePane(long pane, long watermark) {
        if (pane >= firstPane) {
            closedWatermarks.putIfAbsent(pane, watermark);
        }
    }

    EventCounts getEventCounts() {
        return eventCounts;
    }

    LogSummary.Ranking createSummary() {
        return new LogSummary.Ranking(eventCounts, new TreeMap<>(closedWatermarks));
    }

    long getProgress() {
        return progress;
    }

    long getTotal() {
        return total;
    }

    WindowDamage getDamage() {
        return backfill == null ? damage : damage.add(backfill.getRemainingDamage(), firstPane);
    }

    void startBackfill(BackfillState state) {
        backfill = state;
    }

    void lowerFirst(long newFirst, long priorTimeMs) {
        first = newFirst;
        backfill = requireNonNull(backfill).withPriorTime(priorTimeMs);
    }

    void markBackfillFailed() {
        hasBackfillFailed = true;
    }

    /** Returns true if positions before {@link #getFirst} can have events that the backfill should add. */
    boolean needsBackfill() {
        return backfill != null && !hasBackfillFailed && first > 1 && backfill.priorTimeMs() >= getBackfillStartMs();
    }

    long getBackfillStartMs() {
        long startMs = definition.window() instanceof Window.Closing closing ? closing.startMs() : firstPane;
        return Math.max(startMs, requireNonNull(backfill).fromMs());
    }

    long getPriorTimeMs() {
        return requireNonNull(backfill).priorTimeMs();
    }

    boolean hasClosedPane() {
        return !closedWatermarks.isEmpty();
    }

    List<Coverage.MergedLog> getMergedLogs() {
        return List.copyOf(mergedLogs);
    }

    /** Returns the position of the first event that the ranking counts. */
    long getFirst() {
        return first;
    }

    long getFirstPane() {
        return firstPane;
    }

    boolean isStopped() {
        return stoppedWatermark.isPresent();
    }

    void addEventCounts(EventCounts added) {
        eventCounts = eventCounts.add(added);
    }

    void addWeight(long pane, long weight) {
        if (pane >= firstPane) {
            paneTotals.addWeight(pane, weight);
        }
        if (!isStaged(pane)) {
            addProgress(weight, pane >= firstPane ? weight : 0);
        }
    }

    void addDamage(WindowDamage added) {
        damage = damage.add(added, firstPane);
        if (added.overflowEndMs() > 0) {
            stoppedWatermark = OptionalLong.empty(); // Format version 2 stopped a window permanently.
        }
    }

    /** Returns what {@code correction} shows of this ranking. A pane in the future is the trace of an earlier process. */
    Optional<WindowDamage> findDamage(ClockCorrection correction, boolean hasUnappliedBatch) {
        if (definition.window().isAllTime() || correction.untilMs() < 0) {
            return Optional.empty();
        }
        long newestPane = getNewestPaneStartMs();
        if (newestPane
                > Math.max(correction.latestTimeMs(), Math.max(correction.untilMs(), damage.mistimedUntilMs()))) {
            return Optional.of(new WindowDamage(0, newestPane, 0));
        }
        return correction.untilMs() == 0
                        || (eventCounts.equals(EventCounts.ZERO) && !hasUnappliedBatch && backfill == null)
                ? Optional.empty()
                : Optional.of(new WindowDamage(Math.max(0, correction.fromMs()), correction.untilMs(), 0));
    }

    long getNewestPaneStartMs() {
        return paneTotals.getSize() == 0 ? 0 : definition.window().getPaneStartMs(getNewestPane());
    }

    /** Returns 0 for a pane that has no count, has expired or was discarded. */
    long getPaneTotal(long pane) {
        return paneTotals.getTotal(pane);
    }

    /** Returns the total of each pane that a merge has staged. */
    SortedMap<Long, Long> getStagedTotals() {
        SortedMap<Long, Long> staged = new TreeMap<>();
        for (int index = 0; index < paneTotals.getSize(); index++) {
            if (isStaged(paneTotals.getPaneAt(index))) {
                staged.put(paneTotals.getPaneAt(index), paneTotals.getTotalAt(index));
            }
        }
        return staged;
    }

    void discardPane(long pane) {
        paneTotals.removePanes(pane, pane + 1);
    }

    void commitStagedPanes(List<Coverage.MergedLog> logs) {
        getStagedTotals().forEach((pane, paneTotal) -> {
            mergedPanes.add(pane);
            addProgress(paneTotal, paneTotal);
        });
        mergedLogs.addAll(logs);
    }

    /** Stops counting {@code logIds}, which the merge attempts of {@code isDropped} have committed. Returns their panes. */
    List<Long> dropMerges(LongPredicate isDropped, Set<Long> logIds) {
        List<Long> panes = mergedPanes.stream()
                .filter(pane -> isDropped.test(pane % (RankingCounts.MAX_MERGE_ATTEMPT + 1)))
                .toList();
        for (long pane : panes) {
            total -= getPaneTotal(pane);
            discardPane(pane);
            mergedPanes.remove(pane);
        }
        mergedLogs.removeIf(log -> logIds.contains(log.logId()));
        return panes;
    }

    void expirePanes(long nextFirstPane) {
        firstPane = nextFirstPane;
        total -= sumCountedPanes(Long.MIN_VALUE, firstPane);
        paneTotals.removePanes(Long.MIN_VALUE, firstPane);
        mergedPanes.headSet(firstPane).clear();
        closedWatermarks.headMap(firstPane).clear();
    }

    /** Returns false for a pane that has no count, has expired or is staged. */
    boolean isCounted(long pane) {
        return paneTotals.contains(pane) && !isStaged(pane);
    }

    void stopAt(long watermark) {
        stoppedWatermark = OptionalLong.of(watermark);
    }

    /** The window of a closing period moves to its start when the grace has ended. Before that, a cut is empty. */
    CutScope createScope(long logWatermark, long backfillStepCount) {
        long endPane = Long.MAX_VALUE;
        if (definition.window() instanceof Window.Closing closing) {
            endPane = firstPane == closing.startMs() ? closing.getEndMs() : firstPane;
        }
        long watermark = stoppedWatermark.orElse(logWatermark);
        return new CutScope(watermark, watermark + backfillStepCount, firstPane, endPane, Set.copyOf(mergedPanes));
    }

    Coverage createCoverage(CutScope scope) {
        Coverage coverage = definition.window() instanceof Window.Closing closing
                ? createClosingCoverage(scope, closing)
                : createLiveCoverage(scope);
        return backfill == null
                ? coverage
                : coverage.withGaps(List.of(new Coverage.Gap(1, first - 1, backfill.priorTimeMs())));
    }

    private Coverage createLiveCoverage(CutScope scope) {
        Window window = definition.window();
        long startMs = window.isAllTime() ? Coverage.NO_WINDOW : firstPane;
        long endMs = window.isAllTime() || paneTotals.getSize() == 0 ? startMs : window.getPaneEndMs(getNewestPane());
        boolean hasOverflow = damage.hasOverflowAt(firstPane);
        return new Coverage(
                // A ranking can be adopted after a group that still waits for a mirror. Both ranges are then empty.
                Math.min(first, scope.watermark() + 1),
                scope.watermark(),
                progress,
                total,
                definition.projection().weightField() != null,
                isStopped() || hasOverflow,
                startMs,
                hasOverflow ? Math.max(endMs, damage.overflowEndMs()) : endMs,
                List.copyOf(mergedLogs),
                hasBackfillFailed);
    }

    /** Returns which counts a merge of runs must keep. */
    RunSet.Retention createRetention() {
        LongPredicate isNeeded = paneTotals.copyPanes();
        return new RunSet.Retention(
                firstPane,
                definition.window() instanceof Window.Sliding sliding
                        ? sliding.durationMs() / MERGE_SPANS_PER_WINDOW
                        : 0,
                values -> ColdCount.filterValues(values, isNeeded));
    }

    /** Later periods do not show in the progress, so that the certificate is exact without guards. */
    private Coverage createClosingCoverage(CutScope scope, Window.Closing closing) {
        long watermark = closedWatermarks.getOrDefault(closing.startMs(), scope.watermark());
        long periodTotal = sumCountedPanes(scope.firstPane(), scope.endPane());
        boolean isReported = scope.firstPane() < scope.endPane();
        long endMs = closing.getEndMs();
        // A fast clock can close the pane before the grace ends. A merge does not transfer its log's closed panes.
        boolean mayHaveClosedEarly = getDamage().isMistimedAt(closing.getGraceEndMs())
                && (isPaneClosed(closing.startMs()) || !mergedLogs.isEmpty());
        if (getDamage().isMistimedAt(closing.startMs()) || getDamage().isMistimedAt(endMs) || mayHaveClosedEarly) {
            endMs = closing.getPaneEndMs(endMs); // Some events may be missing, or belong to another period.
        }
        return new Coverage(
                Math.min(first, watermark + 1),
                watermark,
                periodTotal,
                periodTotal,
                definition.projection().weightField() != null,
                isReported && damage.hasOverflowAt(firstPane),
                isReported ? firstPane : 0,
                isReported ? endMs : 0,
                List.copyOf(mergedLogs),
                isReported && isPaneClosed(closing.startMs()));
    }

    private boolean isStaged(long pane) {
        return CutScope.isFromMerge(pane) && !mergedPanes.contains(pane);
    }

    private long getNewestPane() {
        return paneTotals.getPaneAt(paneTotals.getSize() - 1);
    }

    private long sumCountedPanes(long startPane, long endPane) {
        return paneTotals.sumTotals(startPane, endPane, pane -> !isStaged(pane));
    }

    /** The progress restarts at its limit, so that only the total limits a window. */
    private void addProgress(long weight, long unexpiredWeight) {
        total += unexpiredWeight;
        progress = progress + weight > Coverage.MAX_PROGRESS ? total : progress + weight;
    }
}
