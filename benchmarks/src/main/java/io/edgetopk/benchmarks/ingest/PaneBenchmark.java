package io.edgetopk.benchmarks.ingest;

import io.edgetopk.site.storage.table.CountArray;
import io.edgetopk.site.storage.table.Delta;
import io.edgetopk.site.storage.table.DeltaBuffer;
import io.edgetopk.site.storage.table.DeltaMerger;
import io.edgetopk.site.storage.table.PageMemory;
import io.edgetopk.workload.stream.SiteStream;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Queue;

/**
 * Compares two ways to sum a window over the same panes of key ids: a counter for every key, and a sum of each pane's
 * large keys with a bound for the rest. Takes the window in seconds, the events a second and the Zipf key count.
 */
public final class PaneBenchmark {
    private static final int PANE_COUNT = 30;
    private static final int LARGE_KEY_COUNT = 4096;
    private static final int BORDER_RANK = 400;

    private record Pane(Delta all, Int2LongOpenHashMap large, long bound) {}

    private PaneBenchmark() {}

    public static void main(String[] args) {
        int paneEventCount = Integer.parseInt(args[0]) / PANE_COUNT * Integer.parseInt(args[1]);
        SiteStream stream =
                IngestLoad.createWorkload(1, Integer.parseInt(args[2])).openStream(0);
        var counterMemory = new PageMemory();
        var openMemory = new PageMemory();
        var counters = new CountArray(counterMemory);
        var openPane = new CountArray(openMemory);
        var largeSums = new Int2LongOpenHashMap();
        Queue<Pane> panes = new ArrayDeque<>();
        var buffer = new DeltaBuffer();
        long[] nanos = new long[3];
        int[] ids = new int[10_000];
        for (int paneIndex = 0; paneIndex < 2 * PANE_COUNT; paneIndex++) {
            if (paneIndex == PANE_COUNT) {
                Arrays.fill(nanos, 0);
            }
            List<Delta> deltas = new ArrayList<>();
            for (int done = 0; done < paneEventCount; done += ids.length) {
                stream.readKeyIds((long) paneIndex * paneEventCount + done, ids, ids.length);
                boolean isLast = done + ids.length >= paneEventCount;
                measure(nanos, 0, () -> {
                    buffer.addEvents(0, ids, null, 0, ids.length);
                    if (isLast || buffer.getFreeCount() < ids.length) {
                        buffer.flush(0, (pane, delta) -> deltas.add(delta));
                    }
                });
            }
            List<Delta> sum = new ArrayList<>();
            measure(nanos, 0, () -> sum.add(new DeltaMerger().mergeDeltas(deltas)));
            Pane expired = panes.size() == PANE_COUNT ? panes.remove() : null;
            measure(nanos, 1, () -> {
                deltas.forEach(delta -> counters.addDelta(delta, 1));
                if (expired != null) {
                    counters.addDelta(expired.all(), -1);
                }
            });
            measure(nanos, 2, () -> {
                openPane.clear();
                deltas.forEach(delta -> openPane.addDelta(delta, 1));
                var large = new Int2LongOpenHashMap();
                int[] largest = openPane.findLargest(0, LARGE_KEY_COUNT);
                Arrays.stream(largest).forEach(id -> large.put(id, openPane.getCount(id)));
                large.forEach((id, count) -> largeSums.addTo(id, count));
                if (expired != null) {
                    expired.large().forEach((id, count) -> largeSums.addTo(id, -count));
                    largeSums.values().removeIf(count -> count == 0);
                }
                long bound = largest.length < LARGE_KEY_COUNT ? 0 : large.get(largest[LARGE_KEY_COUNT - 1]);
                panes.add(new Pane(sum.get(0), large, bound));
            });
        }
        long border = counters.getCount(counters.findLargest(0, BORDER_RANK)[BORDER_RANK - 1]);
        long lookupCount = largeSums
                .keySet()
                .intStream()
                .filter(id -> panes.stream()
                                .mapToLong(pane -> pane.large().getOrDefault(id, pane.bound()))
                                .sum()
                        > border)
                .mapToLong(id -> panes.stream()
                        .filter(pane -> !pane.large().containsKey(id))
                        .count())
                .sum();
        double eventCount = (double) PANE_COUNT * paneEventCount;
        System.out.printf(
                Locale.ROOT,
                "panes: %.0f ns/event, %d MB | counters: %.0f ns/event, %.1f MB | large keys: %.0f ns/event, %.1f MB,"
                        + " bound/border %.2f, %d lookups%n",
                (double) nanos[0] / eventCount,
                panes.stream().mapToLong(pane -> pane.all().getHeapBytes()).sum() / 1_000_000,
                (double) nanos[1] / eventCount,
                (double) counterMemory.getUsedBytes() / 1e6,
                (double) nanos[2] / eventCount,
                (double) (openMemory.getUsedBytes() + 24L * PANE_COUNT * LARGE_KEY_COUNT) / 1e6,
                (double) panes.stream().mapToLong(Pane::bound).sum() / (double) border,
                lookupCount);
    }

    private static void measure(long[] nanos, int index, Runnable work) {
        long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        work.run();
        nanos[index] += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
    }
}
