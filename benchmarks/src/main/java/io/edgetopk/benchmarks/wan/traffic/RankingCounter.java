package io.edgetopk.benchmarks.wan.traffic;

import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.ranking.Window;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/** One ranking at one site: the snapshots at which its panes start, and its latest cuts. */
public final class RankingCounter {

    private static final long INDEXING_MS = 1000;

    private record Pane(long startMs, CountSnapshot countsBefore) {}

    final Traffic traffic;
    final ProjectionCounter counter;
    final CountSnapshot origin;

    /** When the site last moved counts of this ranking from memory to a run. */
    long spilledAtEpochMs = Long.MIN_VALUE;

    /** If the site had spilled before, it may have no index of locators when the ranking starts. */
    long lateStartEpochMs = Long.MIN_VALUE;

    private final Window window;
    private final long first;

    /** All earlier events are one pane, because they expire before the first cut. */
    private final long firstPaneEndMs;

    private final Deque<Pane> panes = new ArrayDeque<>();
    private final Deque<ModelledCut> cuts = new ArrayDeque<>();
    private long windowStartMs = Coverage.NO_WINDOW;
    private volatile long lastThreshold = Long.MAX_VALUE;
    private long searchCount;
    private long truncatedSearchCount;

    RankingCounter(Traffic traffic, ProjectionCounter counter, Window window, long watermark) {
        this.traffic = traffic;
        this.counter = counter;
        this.window = window;
        origin = counter.takeSnapshot();
        first = watermark + 1;
        firstPaneEndMs = window.getStartMs(traffic.getStartEpochMs() - Traffic.MAX_INTERVAL_MS);
    }

    /** Returns the latest retained cut with {@code watermark} whose window starts no later than {@code startMs}. */
    public synchronized Optional<ModelledCut> findCut(long watermark, long startMs) {
        return cuts.stream()
                .filter(cut ->
                        cut.getWatermark() == watermark && cut.getCoverage().windowStartMs() <= startMs)
                .findFirst();
    }

    /** Drops the cuts below {@code watermark}, except the latest. */
    public synchronized void releaseCutsBefore(long watermark) {
        while (cuts.size() > 1 && cuts.getLast().getWatermark() < watermark) {
            cuts.removeLast();
        }
    }

    public long getSearchCount() {
        return searchCount;
    }

    /** Returns how many searches went so low that a real site could have found keys that are not modelled. */
    public long getTruncatedSearchCount() {
        return truncatedSearchCount;
    }

    /** A site that has spilled builds its index of locators anew for a new ranking or period, which takes a tick. */
    boolean findsLocators(long startMs, long nowEpochMs) {
        boolean hasSiteSpilled = Math.max(spilledAtEpochMs, lateStartEpochMs) > Long.MIN_VALUE;
        return spilledAtEpochMs <= startMs
                && !(hasSiteSpilled && nowEpochMs - INDEXING_MS < Math.max(startMs, lateStartEpochMs));
    }

    void recordSearch(long threshold, long bound, long total) {
        lastThreshold = traffic.followsSearchThreshold() ? threshold : Long.MAX_VALUE;
        searchCount++;
        truncatedSearchCount += (double) (bound + 1) < traffic.getMinTailShare() * (double) total ? 1 : 0;
    }

    /** Prepares for events from {@code epochMs} on, and returns the end of their pane. */
    long openPane(long epochMs) {
        long startMs = epochMs < firstPaneEndMs ? Long.MIN_VALUE : window.getPaneStartMs(epochMs);
        if (panes.isEmpty() || panes.getLast().startMs() != startMs) {
            panes.add(new Pane(startMs, counter.takeSnapshot()));
        }
        return Math.max(firstPaneEndMs, window.getPaneEndMs(epochMs));
    }

    /**
     * Returns the weight from which an event of the tail could pass the site's border: the last one that it searched
     * for, or one that is low for the total. Call after {@link #openPane}.
     *
     * @param pendingWeight about what the tail is going to add
     */
    double getMinVisibleWeight(long pendingWeight) {
        long total = counter.getWeight()
                + pendingWeight
                - panes.getFirst().countsBefore().weight();
        return Math.min((double) lastThreshold + 1, traffic.getMinTailShare() * (double) total);
    }

    synchronized ModelledCut sealCut(long watermark, long newWindowStartMs, long nowEpochMs) {
        windowStartMs = Math.max(windowStartMs, newWindowStartMs);
        while (!panes.isEmpty() && panes.getFirst().startMs() < windowStartMs) {
            panes.removeFirst();
        }
        CountSnapshot start =
                panes.isEmpty() ? counter.takeSnapshot() : panes.getFirst().countsBefore();
        CountSnapshot end = counter.takeSnapshot();
        long windowEndMs = window.isAllTime() || panes.isEmpty()
                ? windowStartMs
                : window.getPaneEndMs(panes.getLast().startMs());
        if (window instanceof Window.Closing) {
            // The cut is empty until the grace has ended, and then has the oldest pane alone.
            end = windowStartMs == 0
                    ? start
                    : panes.stream().skip(1).map(Pane::countsBefore).findFirst().orElse(end);
            windowEndMs = windowStartMs == 0 ? 0 : window.getPaneEndMs(windowStartMs);
        }
        var coverage = new Coverage(
                first,
                watermark,
                end.weight() - origin.weight(),
                end.weight() - start.weight(),
                counter.projection.isWeighted(),
                false,
                windowStartMs,
                windowEndMs,
                List.of());
        cuts.addFirst(new ModelledCut(this, coverage, start, end, cuts.peekFirst(), nowEpochMs));
        if (cuts.size() > traffic.getRetainedCutCount()) {
            cuts.removeLast();
        }
        return cuts.getFirst();
    }
}
