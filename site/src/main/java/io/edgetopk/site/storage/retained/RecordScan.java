package io.edgetopk.site.storage.retained;

import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.certificate.Coverage.Gap;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.ranking.Window;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.locks.Lock;
import org.jspecify.annotations.Nullable;

/**
 * The passes of one query over the log positions up to a watermark. It keeps its segments open, so that every pass reads the same records.
 * One thread at a time makes a pass, and any thread may call the other methods.
 */
final class RecordScan implements Closeable {
    /**
     * @param total the weight of the counted records, or more than {@link Coverage#MAX_PROGRESS} if the pass has stopped at that limit
     * @param newGaps the positions that were neither excluded nor readable, and can have records of the interval
     */
    record Pass(long total, List<Gap> newGaps) {}

    private final RecordStore store;
    private final RankingDefinition query;
    private final Window.Past window;
    private final long watermark;
    private final long latestTimeMs;
    private final MistimedRecords mistimed;
    private final Lock cpuLock;
    private volatile @Nullable List<SegmentReader> segments;
    private volatile boolean isClosed;
    private volatile double progress;

    /** {@code cpuLock} is held for each block, so that all scans of a site together take one core. */
    RecordScan(RecordStore store, RankingDefinition query, RetainedRecords.LogEnd end, Lock cpuLock) {
        this.store = store;
        this.query = query;
        window = (Window.Past) query.window();
        watermark = end.watermark();
        latestTimeMs = end.latestTimeMs();
        mistimed = end.mistimed().selectDividedBy(window);
        this.cpuLock = cpuLock;
    }

    long getWatermark() {
        return watermark;
    }

    /** Returns the largest share of the segments' positions that a pass has read. */
    double getProgress() {
        return progress;
    }

    /** Gives {@code sink} the records of the interval at every readable position outside {@code excluded}. */
    Pass runPass(List<Gap> excluded, KeySink sink) {
        var counter = new BlockCounter(query, store.getHasher());
        List<Gap> gaps = new ArrayList<>();
        List<SegmentReader> readers = openSegments();
        long total = 0;
        long next = 1;
        // Doubtful records in the interval are counted by their times, and an empty gap marks the first of them.
        Gap emptyGap = null;
        for (SegmentReader reader : readers) {
            long lastValid = Math.min(watermark, reader.getSegment().lastValid());
            for (SegmentReader.Block block = reader.readNextBlock(null);
                    block != null && block.getHeader().first() <= lastValid;
                    block = reader.readNextBlock(block)) {
                BlockHeader header = block.getHeader();
                long last = Math.min(header.getLast(), lastValid);
                addGap(new Gap(next, header.first() - 1, header.priorTimeMs()), excluded, gaps);
                next = last + 1;
                boolean isOutside = header.maxTimeMs() < window.fromMs() || header.minTimeMs() >= window.toMs();
                boolean isDoubtful = mistimed.mayHaveCrossed(header, window.fromMs())
                        || mistimed.mayHaveCrossed(header, window.toMs());
                if (isDoubtful && isOutside) {
                    addGap(new Gap(header.first(), last, header.maxTimeMs()), excluded, gaps);
                } else if (isDoubtful && emptyGap == null) {
                    emptyGap = new Gap(header.first(), header.first() - 1, header.maxTimeMs());
                }
                if (!isOutside
                        && total <= Coverage.MAX_PROGRESS
                        && !Gaps.containsRange(excluded, header.first(), last)) {
                    OptionalLong weight = countBlock(counter, block, (int) (next - header.first()), sink);
                    total += weight.orElse(0);
                    if (weight.isEmpty()) {
                        addGap(new Gap(header.first(), last, header.maxTimeMs()), excluded, gaps);
                    }
                }
                long first = readers.get(0).getSegment().first();
                progress = Math.max(progress, (double) (next - first) / (watermark + 1 - first));
            }
        }
        addGap(new Gap(next, watermark, latestTimeMs), excluded, gaps);
        return new Pass(total, emptyGap != null && gaps.isEmpty() && excluded.isEmpty() ? List.of(emptyGap) : gaps);
    }

    /** Makes any pass end soon, with a gap. */
    @Override
    public void close() {
        isClosed = true;
        List<SegmentReader> readers = segments;
        if (readers != null) {
            readers.forEach(SegmentReader::close);
        }
    }

    private List<SegmentReader> openSegments() {
        List<SegmentReader> readers = segments;
        if (readers == null) {
            readers = store.openSegments(window.fromMs());
            segments = readers;
            if (isClosed) {
                close();
            }
        }
        return readers;
    }

    private void addGap(Gap gap, List<Gap> excluded, List<Gap> gaps) {
        long untilMs = mistimed.widenTime(gap.first(), gap.last(), gap.untilMs());
        if (gap.first() <= gap.last()
                && untilMs >= window.fromMs()
                && !Gaps.containsRange(excluded, gap.first(), gap.last())) {
            gaps.add(new Gap(gap.first(), gap.last(), untilMs));
        }
    }

    /** Returns nothing if the block lacks a field or is damaged. */
    private OptionalLong countBlock(BlockCounter counter, SegmentReader.Block block, int rowCount, KeySink sink) {
        cpuLock.lock();
        try {
            return block.hasFields(counter.getFieldNames())
                    ? OptionalLong.of(counter.countBlock(block, rowCount, window, sink))
                    : OptionalLong.empty();
        } catch (IOException damaged) {
            return OptionalLong.empty();
        } finally {
            cpuLock.unlock();
        }
    }
}
