package io.edgetopk.site.storage.count;

import io.edgetopk.site.storage.disk.BackgroundTask;
import io.edgetopk.site.storage.disk.StoreDirectory;
import io.edgetopk.site.storage.table.Delta;
import io.edgetopk.site.storage.table.DeltaBuffer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The latest events of the rankings with one projection. They are sorted once, and the rankings share the resulting
 * deltas. During a replay a full buffer is sorted in the background, while the next one fills. Writer thread only.
 */
public final class ProjectionBuffer {
    /** Small enough to be sorted within the CPU's cache, in about 0.3 ms, which a cut waits for. */
    static final int DEFAULT_CAPACITY = 1 << 15;

    /** About the most that is sorted within the second-level cache. */
    static final int REPLAY_CAPACITY = 1 << 20;

    // The heap of a target with its lists of events, and of each of its panes.
    private static final int BYTES_PER_TARGET = 272;
    private static final int BYTES_PER_PANE = 28;

    private record Pane(RankingCounts ranking, long start) {}

    private record TargetDelta(int targetIndex, Delta delta) {}

    private final StoreDirectory directory;
    private final RankingShares shares;
    private DeltaBuffer buffer = new DeltaBuffer();

    /** The one that {@link #runningSort} empties. */
    private DeltaBuffer spareBuffer = new DeltaBuffer();

    private @Nullable BackgroundTask<List<TargetDelta>> runningSort;

    /** A target is the panes that get the same events. */
    private List<List<Pane>> targets = new ArrayList<>();

    private Map<List<Pane>, Integer> targetIndexes = new HashMap<>();

    private long targetBytes;

    /** The {@link CutScope#revision} of the latest event in {@link #buffer}. */
    private long watermark;

    private int capacity = DEFAULT_CAPACITY;

    ProjectionBuffer(CountContext context) {
        directory = context.directory();
        shares = context.shares();
    }

    /** Call it before the first {@link #addTarget} of a log record. Events with many different panes take far more than their ids. */
    public void startRecord() {
        if (targetBytes > shares.getMaxTargetBytes()) {
            flush();
        }
    }

    /**
     * Adds {@code weight} to the total of one pane of each ranking, and returns the index of that target for
     * {@link #addEvents}. It is valid until one of the rankings is changed in another way.
     */
    public int addTarget(List<@Nullable RankingCounts> rankings, long[] panes, long weight) {
        List<Pane> target = new ArrayList<>(panes.length);
        for (int index = 0; index < panes.length; index++) {
            RankingCounts ranking = rankings.get(index);
            if (ranking != null && ranking.addWeight(panes[index], weight)) {
                target.add(new Pane(ranking, panes[index]));
            }
        }
        return targetIndexes.computeIfAbsent(target, added -> {
            targets.add(added);
            targetBytes += BYTES_PER_TARGET + (long) BYTES_PER_PANE * added.size();
            return targets.size() - 1;
        });
    }

    /** Counts the events from {@code start} to before {@code end}, which cuts include from {@code revision} on. */
    public void addEvents(long revision, int targetIndex, int[] ids, long @Nullable [] weights, int start, int end) {
        watermark = revision;
        int maxSize = capacity == DEFAULT_CAPACITY ? Math.min(capacity, shares.getMaxBufferedEvents()) : capacity;
        for (int index = start; index < end; ) {
            // A new ranking can lower the limit below the size.
            int count = Math.min(end - index, Math.max(1, maxSize - buffer.getSize()));
            buffer.addEvents(targetIndex, ids, weights, index, count);
            index += count;
            if (buffer.getSize() >= maxSize && capacity == DEFAULT_CAPACITY) {
                distributeDeltas(sortEvents(buffer, watermark)); // Another thread would double its cost.
            } else if (buffer.getSize() >= maxSize) {
                startSort();
            }
        }
    }

    int getEventCount() {
        return buffer.getSize();
    }

    /** Call it only between log records. A smaller capacity also frees the memory. */
    void setCapacity(int newCapacity) {
        if (newCapacity < capacity) {
            flush();
            buffer = new DeltaBuffer();
            spareBuffer = new DeltaBuffer();
        }
        capacity = newCapacity;
    }

    void flush() {
        if (runningSort != null) {
            finishSort(runningSort);
        }
        distributeDeltas(sortEvents(buffer, watermark));
        targets = new ArrayList<>();
        targetIndexes = new HashMap<>();
        targetBytes = 0;
    }

    void startSort() {
        DeltaBuffer full = buffer;
        long fullWatermark = watermark;
        if (runningSort != null) {
            finishSort(runningSort);
        }
        buffer = spareBuffer;
        spareBuffer = full;
        runningSort = directory.startTask(() -> sortEvents(full, fullWatermark));
    }

    private void finishSort(BackgroundTask<List<TargetDelta>> sort) {
        runningSort = null;
        try {
            distributeDeltas(sort.getResult());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static List<TargetDelta> sortEvents(DeltaBuffer events, long watermark) {
        List<TargetDelta> deltas = new ArrayList<>();
        events.flush(watermark, (targetIndex, delta) -> deltas.add(new TargetDelta((int) targetIndex, delta)));
        return deltas;
    }

    private void distributeDeltas(List<TargetDelta> deltas) {
        for (TargetDelta sorted : deltas) {
            targets.get(sorted.targetIndex()).forEach(pane -> pane.ranking().addDelta(pane.start(), sorted.delta()));
        }
    }
}
