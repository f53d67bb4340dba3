package io.edgetopk.site.storage.count;

import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.ranking.EventCounts;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.site.storage.disk.ByteReader;
import io.edgetopk.site.storage.disk.ByteWriter;
import io.edgetopk.site.storage.run.RunSet;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;

/** How much one ranking has counted, and of which events. It includes the counts that have moved to runs. */
final class RankingTotals {
    /** An expired pane stays on disk for at most this fraction of the window, plus the time between two spills. */
    private static final int MERGE_SPANS_PER_WINDOW = 8;

    private final RankingDefinition definition;
    private final long first;
    private final NavigableMap<Long, Long> paneTotals = new TreeMap<>();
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
        return totals;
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
        progress += weight;
        if (pane >= firstPane) {
            paneTotals.merge(pane, weight, Long::sum);
        }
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
                definition.window().isAllTime() ? Set.of(0L) : null);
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
                List.of());
    }

    /** Returns which counts a merge of runs must keep. */
    RunSet.Retention createRetention() {
        long start = firstPane;
        return new RunSet.Retention(
                start,
                definition.window() instanceof Window.Sliding sliding
                        ? sliding.durationMs() / MERGE_SPANS_PER_WINDOW
                        : 0,
                values -> ColdCount.filterValues(values, pane -> pane >= start));
    }
}
