package io.edgetopk.site.storage.retained;

import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.site.storage.disk.BackgroundTask;
import io.edgetopk.site.storage.table.KeyHasher;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.locks.Lock;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Reads the retained records for one ranking, by descending position. One thread at a time reads, and any may close it. */
public final class BackfillScan implements Closeable {
    /**
     * The state of the ranking when a step is read.
     *
     * @param limit the last position that must not be added
     * @param fromMs the backfill ends when no earlier position can have this time or a later one
     * @param windowStartMs earlier events are too old
     */
    public record Bounds(long limit, long fromMs, long windowStartMs, Window window) {}

    private final BackgroundTask<List<SegmentReader>> segments;
    private final RankingDefinition ranking;
    private final KeyHasher hasher;
    private final Lock cpuLock;

    /** The blocks of one segment that are not finished, in the order of their positions. */
    private final Deque<SegmentReader.Block> blocks = new ArrayDeque<>();

    private @Nullable BlockCounter counter;

    /** {@code cpuLock} is that of {@link RecordScan}. */
    BackfillScan(
            BackgroundTask<List<SegmentReader>> segments, RankingDefinition ranking, KeyHasher hasher, Lock cpuLock) {
        this.segments = segments;
        this.ranking = ranking;
        this.hasher = hasher;
        this.cpuLock = cpuLock;
    }

    /** Extends {@code step}, and returns it. It stays empty if the position before it is not retained. */
    public BackfillStep readStep(Bounds bounds, BackfillStep step) throws IOException {
        counter = counter == null ? new BlockCounter(ranking, hasher) : counter;
        while (step.acceptsBlock() && step.getFirst() > 1 && step.getPriorTimeMs() >= bounds.fromMs()) {
            SegmentReader.Block block = findBlock(step.getFirst() - 1);
            if (block == null
                    || block.getHeader().first() <= bounds.limit()
                    || !tryAddBlock(counter, block, bounds, step)) {
                break;
            }
        }
        return step;
    }

    /** Makes any read end soon, as at a gap. */
    @Override
    public void close() {
        try {
            segments.getResult().forEach(SegmentReader::close);
        } catch (IOException e) {
            LoggerFactory.getLogger(BackfillScan.class).warn("Cannot open the retained records: {}", e.toString());
        }
    }

    /** Returns the block with {@code position}, or null. */
    private SegmentReader.@Nullable Block findBlock(long position) throws IOException {
        while (!blocks.isEmpty() && blocks.getLast().getHeader().first() > position) {
            blocks.removeLast();
        }
        if (blocks.isEmpty()) {
            segments.getResult().stream()
                    .filter(reader -> reader.getSegment().first() <= position
                            && position <= reader.getSegment().lastValid())
                    .reduce((earlier, later) -> later)
                    .ifPresent(reader -> listBlocks(reader, position));
        }
        return blocks.isEmpty() || blocks.getLast().getHeader().getLast() < position ? null : blocks.getLast();
    }

    private void listBlocks(SegmentReader reader, long lastPosition) {
        for (SegmentReader.Block block = reader.readNextBlock(null);
                block != null && block.getHeader().first() <= lastPosition;
                block = reader.readNextBlock(block)) {
            blocks.add(block);
        }
    }

    /** Returns false, and adds nothing, if the block lacks a field or is damaged. */
    private boolean tryAddBlock(
            BlockCounter blockCounter, SegmentReader.Block block, Bounds bounds, BackfillStep step) {
        if (!block.hasFields(blockCounter.getFieldNames())) {
            return false;
        }
        cpuLock.lock();
        try {
            blockCounter.extendStep(block, bounds, step);
            return true;
        } catch (IOException damaged) {
            return false;
        } finally {
            cpuLock.unlock();
        }
    }
}
