package io.edgetopk.client.ship;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.edgetopk.client.api.IngestAck;
import io.edgetopk.client.ship.LineReader.Batch;
import io.edgetopk.records.ByteArrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Counts the lines of one run, and reports the first that are rejected for each cause. Thread-safe. */
public final class ShipStatistics {
    private static final int REPORTED_LINES_PER_CAUSE = 3;
    private static final int MAX_EXCERPT_LENGTH = 160;

    private final Consumer<String> noticeListener;
    private final Map<String, Long> rejectedByCause = new TreeMap<>();
    private final Map<String, Integer> reportedByCause = new HashMap<>();
    private long countedCount;
    private long pendingCount;

    /** {@code pendingCount} lines are in a batch that is not acknowledged yet. Empty lines and headers are left out. */
    public record Snapshot(long countedCount, long pendingCount, Map<String, Long> rejectedByCause) {
        public long getRejectedCount() {
            return rejectedByCause.values().stream().mapToLong(Long::longValue).sum();
        }

        public long getReadCount() {
            return countedCount + pendingCount + getRejectedCount();
        }
    }

    ShipStatistics(Consumer<String> noticeListener) {
        this.noticeListener = noticeListener;
    }

    public synchronized Snapshot getSnapshot() {
        return new Snapshot(countedCount, pendingCount, Collections.unmodifiableMap(new TreeMap<>(rejectedByCause)));
    }

    synchronized void addPendingLines(long count) {
        pendingCount += count;
    }

    synchronized void addCountedLines(long count) {
        countedCount += count;
    }

    synchronized void addAcknowledgedBatch(String name, Batch batch, IngestAck ack) {
        countedCount += ack.watermark() - ack.first() + 1;
        addRejectedLines(name, batch, ack);
    }

    synchronized void addRejectedLines(String name, Batch batch, IngestAck ack) {
        ack.rejectedByCause().forEach((cause, count) -> rejectedByCause.merge(cause, (long) count, Long::sum));
        ack.errors().forEach(error -> reportRejectedLine(name, batch, error.line(), error.cause()));
    }

    /** {@code line} starts at 1 in {@code batch}. */
    synchronized void addRejectedLine(String name, Batch batch, long line, String cause) {
        rejectedByCause.merge(cause, 1L, Long::sum);
        reportRejectedLine(name, batch, line, cause);
    }

    /** Records the problem of a batch that has nothing to send. */
    synchronized void addSkippedBatch(String name, Batch batch) {
        if (batch.problem() != null && batch.getLineCount() > 0) {
            addRejectedLine(name, batch, 1, batch.problem());
        } else if (batch.problem() != null) {
            noticeListener.accept(name + ":" + batch.endPosition().lineCount() + ": " + batch.problem());
        }
    }

    private void reportRejectedLine(String name, Batch batch, long line, String cause) {
        if (reportedByCause.getOrDefault(cause, 0) == REPORTED_LINES_PER_CAUSE) {
            return;
        }
        reportedByCause.merge(cause, 1, Integer::sum);
        int batchEnd = batch.start()
                + (int) (batch.endPosition().offset() - batch.startPosition().offset());
        int start = batch.start();
        for (long index = 1; index < line; index++) {
            start = Math.min(ByteArrays.find(batch.bytes(), start, batchEnd, '\n') + 1, batchEnd);
        }
        int end = ByteArrays.find(batch.bytes(), start, Math.min(batchEnd, start + MAX_EXCERPT_LENGTH), '\n');
        noticeListener.accept(name + ":" + (batch.startPosition().lineCount() + line) + ": rejected, " + cause + ": "
                + new String(batch.bytes(), start, end - start, UTF_8).stripTrailing());
    }
}
