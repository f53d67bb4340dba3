package io.edgetopk.site.storage.count;

import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.ranking.EventCounts;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.site.storage.disk.ByteReader;
import io.edgetopk.site.storage.disk.ByteWriter;
import io.edgetopk.site.storage.run.RunSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;

/** How much one ranking has counted, and of which events. It includes the counts that have moved to runs. */
public final class RankingTotals {
    /** An expired pane stays on disk for at most this fraction of the window, plus the time between two spills. */
    private static final int MERGE_SPANS_PER_WINDOW = 8;

    private final RankingDefinition definition;
    private final long first;
    private final NavigableMap<Long, Long> paneTotals = new TreeMap<>();
    /** The panes that count in a ranking over all time. Any other holds what a merge has staged. */
    private final Set<Long> allTimePanes = new TreeSet<>(Set.of(0L));

    private final List<Coverage.MergedLog> mergedLogs = new ArrayList<>();
    private EventCounts eventCounts = EventCounts.ZERO;
    private long progress;
    private long firstPane;
    private OptionalLong stoppedWatermark = OptionalLong.empty();

    RankingTotals(RankingDefinition definition, long first) {
        this.definition = definition;
        this.first = first;
    }

    static RankingTotals readFrom(ByteReader input) {
        var totals = new RankingTotals(RankingDefinition.fromBytes(input.readByteArray()), input.readVarint());
        totals.eventCounts = new EventCounts(input.readVarint(), input.readVarint(), input.readVarint());
        totals.progress = input.readVarint();
        totals.firstPane = input.readVarint();
        totals.stoppedWatermark = Arrays.stream(input.readVarintArray()).findAny();
        for (int count = input.readVarintAsInt(); count > 0; count--) {
            totals.paneTotals.put(input.readVarint(), input.readVarint());
        }
        Arrays.stream(input.readVarintArray()).forEach(totals.allTimePanes::add);
        totals.mergedLogs.addAll(readMergedLogs(input));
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
        output.writeVarint(paneTotals.size());
        paneTotals.forEach((pane, total) -> {
            output.writeVarint(pane);
            output.writeVarint(total);
        });
        output.writeVarintArray(allTimePanes.stream().mapToLong(Long::longValue).toArray());
        writeMergedLogs(output, mergedLogs);
    }

    RankingDefinition getDefinition() {
        return definition;
    }

    EventCounts getEventCounts() {
        return eventCounts;
    }

    long getProgress() {
        return progress;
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
        progress += isStaged(pane) ? 0 : weight;
        if (pane >= firstPane) {
            paneTotals.merge(pane, weight, Long::sum);
        }
    }

    /** Returns 0 for a pane that has no count, has expired or was discarded. */
    long getPaneTotal(long pane) {
        return paneTotals.getOrDefault(pane, 0L);
    }

    /** Returns the pane that was discarded, if any. */
    OptionalLong discardStagedPane() {
        return paneTotals.isEmpty() || !isStaged(paneTotals.lastKey())
                ? OptionalLong.empty()
                : OptionalLong.of(paneTotals.pollLastEntry().getKey());
    }

    void commitStagedPane(long pane, List<Coverage.MergedLog> logs) {
        allTimePanes.add(pane);
        progress += getPaneTotal(pane);
        mergedLogs.addAll(logs);
    }

    void expirePanes(long nextFirstPane) {
        firstPane = nextFirstPane;
        paneTotals.headMap(firstPane).clear();
    }

    void stopAt(long watermark) {
        stoppedWatermark = OptionalLong.of(watermark);
    }

    CutScope createScope(long logWatermark) {
        return new CutScope(
                stoppedWatermark.orElse(logWatermark),
                firstPane,
                definition.window().isAllTime() ? Set.copyOf(allTimePanes) : null);
    }

    Coverage createCoverage(CutScope scope) {
        Window window = definition.window();
        long total = paneTotals.entrySet().stream()
                .filter(pane -> scope.includesPane(pane.getKey()))
                .mapToLong(Map.Entry::getValue)
                .sum();
        long startMs = window.isAllTime() ? Coverage.NO_WINDOW : firstPane;
        long endMs = window.isAllTime() || paneTotals.isEmpty() ? startMs : window.getPaneEndMs(paneTotals.lastKey());
        return new Coverage(
                // A ranking can be adopted after a group that still waits for a mirror. Both ranges are then empty.
                Math.min(first, scope.watermark() + 1),
                scope.watermark(),
                progress,
                total,
                definition.projection().weightField() != null,
                isStopped(),
                startMs,
                endMs,
                List.copyOf(mergedLogs));
    }

    /** Returns which counts a merge of runs must keep. */
    RunSet.Retention createRetention() {
        long start = firstPane;
        LongPredicate isNeeded =
                definition.window().isAllTime() ? Set.copyOf(paneTotals.keySet())::contains : pane -> pane >= start;
        return new RunSet.Retention(
                start,
                definition.window() instanceof Window.Sliding sliding
                        ? sliding.durationMs() / MERGE_SPANS_PER_WINDOW
                        : 0,
                values -> ColdCount.filterValues(values, isNeeded));
    }

    private boolean isStaged(long pane) {
        return pane != 0 && definition.window().isAllTime() && !allTimePanes.contains(pane);
    }
}
