package io.edgetopk.site.storage.retained;

import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.site.storage.disk.ByteWriter;
import io.edgetopk.site.storage.disk.Disk;
import io.edgetopk.site.storage.table.KeyHasher;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The segments of one site. Any thread may queue work without blocking, and one background task at a time does it in order.
 *
 * <p>The store is a cache. Whatever it cannot keep, for want of time, space or a working disk, is a gap between its positions.
 */
final class RecordStore implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(RecordStore.class);

    /** About a second of records at 200,000 a second. A larger batch is taken while the queue is empty. */
    private static final long MAX_QUEUED_BYTES = Math.min(48 << 20, FieldBuffer.MAX_CAPACITY);

    // A segment is deleted whole, so each holds a small part of the time and of the size.
    private static final int SEGMENTS_PER_RETENTION = 60;
    private static final long MIN_SEGMENT_MS = 10_000;
    private static final long MAX_SEGMENT_MS = 600_000;

    /** A query of the whole retention arrives late, and the times of deleted records are known only to within seconds. */
    private static final long EXPIRY_DELAY_MS = 20_000;

    private interface Task {
        void run() throws IOException;
    }

    private final Disk disk;
    private final Executor executor;
    private final KeyHasher hasher;
    private final long incarnationId;
    private final Queue<Task> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isScheduled = new AtomicBoolean();
    private final AtomicLong queuedBytes = new AtomicLong();
    private final LongAdder droppedCount = new LongAdder();
    private volatile RetentionStatistics statistics = RetentionStatistics.NONE;

    // This object's lock guards the rest.
    /** Oldest first, without that of {@link #writer}. */
    private final List<Segment> segments;

    private final List<SegmentReader> readers = new ArrayList<>();
    private final ByteWriter output = new ByteWriter();
    private RankingCatalog.@Nullable Entry settings;
    private @Nullable SegmentWriter writer;
    private @Nullable BlockBuilder block;
    private boolean isShortOfSpace;
    private boolean hasFailed;
    private boolean isClosed;

    RecordStore(Disk disk, List<Segment> segments, Executor executor, KeyHasher hasher, long incarnationId) {
        this.disk = disk;
        this.segments = segments;
        this.executor = executor;
        this.hasher = hasher;
        this.incarnationId = incarnationId;
        updateStatistics();
    }

    /** Returns the hash of the log's keys, which also partitions the dictionaries. */
    KeyHasher getHasher() {
        return hasher;
    }

    RetentionStatistics getStatistics() {
        return statistics;
    }

    /** Applies the catalog's entry of the retained records, and deletes the segments of any other entry or log. */
    void setRetention(RankingCatalog.@Nullable Entry entry) {
        submitTask(() -> {
            settings = entry;
            try {
                closeSegment();
            } finally {
                block = null;
                deleteForeignSegments();
            }
        });
    }

    void addBatch(RetainedBatch batch) {
        int byteCount = batch.fields().getCapacity();
        long queued = queuedBytes.get();
        if (batch.fields().isOversized() || (queued > 0 && queued + byteCount > MAX_QUEUED_BYTES)) {
            droppedCount.add(batch.records().length);
            return;
        }
        queuedBytes.addAndGet(byteCount);
        submitTask(() -> {
            try {
                writeBatch(batch);
            } finally {
                batch.fields().release();
                queuedBytes.addAndGet(-byteCount);
            }
        });
    }

    /**
     * Writes the open block, and deletes the segments that have expired at {@code expiryTimeMs} or do not fit.
     *
     * @param reservedBytes the free space to leave for the log and the counts
     * @param isLogBlocked true if those cannot be written, as under a quota that the free space does not show
     */
    void maintain(
            ToLongFunction<Window.Retention> expiryTimeMs,
            MistimedRecords mistimed,
            long reservedBytes,
            boolean isLogBlocked) {
        submitTask(() -> {
            boolean hadFailed = hasFailed;
            hasFailed = false;
            long missingBytes = reservedBytes - disk.getUsableBytes();
            if (isLogBlocked || hadFailed) {
                missingBytes = Math.max(missingBytes, getTotalBytes() / 2 + 1);
            }
            isShortOfSpace = isLogBlocked || missingBytes > getTotalBytes();
            if (missingBytes > 0) {
                deleteOldest(missingBytes);
                closeReadersOfDeletedSegments();
            }
            deleteForeignSegments();
            deleteExpiredSegments(expiryTimeMs, mistimed);
            writeOpenBlock();
        });
    }

    /**
     * Opens the segments that can have records from {@code fromMs} on, and the one before them, which shows where a gap starts. They
     * have every batch that was added before the call, or a gap. The call blocks, and the caller closes the result.
     */
    synchronized List<SegmentReader> openSegments(long fromMs) {
        tasks.add(this::writeOpenBlock);
        runTasks();
        List<Segment> all = isClosed ? List.of() : listSegments();
        int earlierCount = (int)
                all.stream().takeWhile(segment -> segment.endMs() <= fromMs).count();
        List<SegmentReader> opened = new ArrayList<>();
        for (Segment segment : all.subList(Math.max(0, earlierCount - 1), all.size())) {
            try {
                opened.add(new SegmentReader(disk, segment));
            } catch (IOException e) {
                LOG.warn("Cannot open the retained records of {}: {}", segment.getName(), e.toString());
            }
        }
        readers.removeIf(SegmentReader::isClosed);
        readers.addAll(opened);
        return opened;
    }

    /** Writes what is queued, so that an orderly stop leaves no gap. */
    @Override
    public synchronized void close() {
        tasks.add(this::closeSegment);
        runTasks();
        isClosed = true;
        readers.forEach(SegmentReader::close);
    }

    private void submitTask(Task task) {
        tasks.add(task);
        if (isScheduled.compareAndSet(false, true)) {
            executor.execute(this::runScheduledTasks);
        }
    }

    /** At most one more thread waits for the lock meanwhile. */
    private synchronized void runScheduledTasks() {
        isScheduled.set(false);
        runTasks();
    }

    /** Leaves the tasks that are added meanwhile to the next call, so that a busy store releases its lock. */
    private synchronized void runTasks() {
        for (int remaining = isClosed ? 0 : tasks.size(); remaining > 0; remaining--) {
            try {
                tasks.remove().run();
            } catch (IOException e) {
                LOG.warn("Cannot write or delete retained records, so queries will have a gap: {}", e.toString());
                hasFailed = true;
            }
        }
        updateStatistics();
    }

    private void writeBatch(RetainedBatch batch) throws IOException {
        RankingCatalog.Entry entry = settings;
        if (entry == null
                || isShortOfSpace
                || hasFailed
                || !getFieldNames(entry).equals(batch.fields().getFieldNames())) {
            droppedCount.add(batch.records().length);
            return;
        }
        Window.Retention retention = getRetention(entry);
        if (writer != null
                && (!writer.canAdd(batch)
                        || writer.getSegment().size() > retention.maxBytes() / SEGMENTS_PER_RETENTION)) {
            closeSegment();
        }
        if (writer == null) {
            long spanMs =
                    Math.max(MIN_SEGMENT_MS, Math.min(retention.durationMs() / SEGMENTS_PER_RETENTION, MAX_SEGMENT_MS));
            var segment =
                    new Segment(batch.first(), incarnationId, batch.timeMs() + spanMs, entry.id(), Long.MAX_VALUE, 0);
            block = block == null ? new BlockBuilder(getFieldNames(entry).size(), hasher) : block;
            writer = new SegmentWriter(disk, segment, getFieldNames(entry), batch.timeMs(), block, output);
        }
        SegmentWriter current = writer;
        runWrite(() -> current.addBatch(batch));
    }

    private void writeOpenBlock() throws IOException {
        if (writer != null) {
            runWrite(writer::writeBlockAndSync);
        }
    }

    private void closeSegment() throws IOException {
        writeOpenBlock();
        releaseWriter();
    }

    /** A failed write can leave part of a block, so it ends the segment. */
    private void runWrite(Task write) throws IOException {
        try {
            write.run();
        } catch (IOException e) {
            releaseWriter();
            throw e;
        }
    }

    private void releaseWriter() throws IOException {
        SegmentWriter ended = writer;
        writer = null;
        if (ended != null) {
            segments.add(ended.getSegment());
            ended.close();
        }
    }

    /** A restored or replaced log lacks incarnations, or their ends. */
    private void deleteForeignSegments() throws IOException {
        RankingCatalog.Entry entry = settings;
        List<Segment> foreign = segments.stream()
                .filter(segment ->
                        entry == null || segment.retentionId() != entry.id() || segment.first() > segment.lastValid())
                .toList();
        for (Segment segment : foreign) {
            deleteSegment(segment);
        }
        if (!foreign.isEmpty()) {
            closeReadersOfDeletedSegments();
            disk.syncDirectory();
        }
    }

    /** A segment that a wrong clock has dated ahead expires with the first later one, and one that it has dated back by its true time. */
    private void deleteExpiredSegments(ToLongFunction<Window.Retention> expiryTimeMs, MistimedRecords mistimed)
            throws IOException {
        if (settings == null) {
            return;
        }
        Window.Retention retention = getRetention(settings);
        List<Segment> all = listSegments();
        int expiredCount = all.size();
        long startMs = retention.getStartMs(expiryTimeMs.applyAsLong(retention)) - EXPIRY_DELAY_MS;
        for (long last = Long.MAX_VALUE; expiredCount > 0; expiredCount--) {
            Segment segment = all.get(expiredCount - 1);
            if (mistimed.widenTime(segment.first(), Math.min(last, segment.lastValid()), segment.endMs()) <= startMs) {
                break;
            }
            last = segment.first() - 1;
        }
        for (Segment segment : all.subList(0, expiredCount)) {
            deleteSegment(segment);
        }
        deleteOldest(getTotalBytes() - retention.maxBytes());
    }

    private void deleteOldest(long byteCount) throws IOException {
        long deletedBytes = 0;
        for (Segment segment : listSegments()) {
            if (deletedBytes < byteCount) {
                deleteSegment(segment);
                deletedBytes += segment.size();
            }
        }
    }

    private void deleteSegment(Segment segment) throws IOException {
        if (writer != null && writer.getSegment().equals(segment)) {
            block = null;
            releaseWriter();
        }
        disk.deleteFile(segment.getName());
        segments.remove(segment);
    }

    /** An open file keeps its space and its content. */
    private void closeReadersOfDeletedSegments() {
        Set<String> names = listSegments().stream().map(Segment::getName).collect(Collectors.toSet());
        readers.stream()
                .filter(reader -> !names.contains(reader.getSegment().getName()))
                .forEach(SegmentReader::close);
    }

    private List<Segment> listSegments() {
        return Stream.concat(segments.stream(), Stream.ofNullable(writer).map(SegmentWriter::getSegment))
                .toList();
    }

    private long getTotalBytes() {
        long byteCount = writer == null ? 0 : writer.getSegment().size();
        for (Segment segment : segments) {
            byteCount += segment.size();
        }
        return byteCount;
    }

    private void updateStatistics() {
        statistics = new RetentionStatistics(
                segments.size() + (writer == null ? 0 : 1), getTotalBytes(), droppedCount.sum());
    }

    private static List<String> getFieldNames(RankingCatalog.Entry entry) {
        return entry.definition().projection().keyFields();
    }

    private static Window.Retention getRetention(RankingCatalog.Entry entry) {
        return (Window.Retention) entry.definition().window();
    }
}
