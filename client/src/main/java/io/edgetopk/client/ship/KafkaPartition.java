package io.edgetopk.client.ship;

import io.edgetopk.client.ApiException;
import io.edgetopk.client.SiteClient;
import io.edgetopk.client.api.IngestAck;
import io.edgetopk.client.api.SenderReport;
import io.edgetopk.client.ship.LineReader.Batch;
import io.edgetopk.records.LogFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * One partition that this shipper is assigned: its position at the site, and the records that it has read beyond it. The partition is a
 * stream of the site whose offsets are Kafka's, so a batch counts only if it continues the stream, whichever process sends it.
 *
 * <p>One thread uses it at a time.
 */
final class KafkaPartition {
    /** The site refuses a body of JSON with more syntax errors than this. */
    private static final int MAX_RECORD_COUNT = 50_000;

    final TopicPartition id;
    final String streamId;
    final KafkaCheckpoints checkpoints;

    private final String processId;
    private long siteOffset;

    /** The offset after the last record that was read. */
    private long readOffset;

    private byte[] lines = {};
    private int size;
    private int recordCount;
    private long firstOffset;

    /** The end of the partition at {@code awaitedAtNs}, until it is shipped. */
    private long awaitedOffset = Long.MAX_VALUE;

    private long awaitedAtNs;
    private OptionalLong completeAtNs = OptionalLong.empty();

    KafkaPartition(
            TopicPartition id, String streamId, String processId, long siteOffset, KafkaCheckpoints checkpoints) {
        this.id = id;
        this.streamId = streamId;
        this.processId = processId;
        this.siteOffset = siteOffset;
        this.checkpoints = checkpoints;
        readOffset = checkpoints.getResumeOffset();
    }

    long getReadOffset() {
        return readOffset;
    }

    int getSize() {
        return size;
    }

    boolean hasRoom(int valueSize, int maxBatchSize) {
        return size + valueSize < maxBatchSize && recordCount < MAX_RECORD_COUNT;
    }

    /** Adds the value of the record at {@code offset} as a line, or as several if it has line feeds. */
    void addRecord(long offset, ByteBuffer value) {
        int length = value.remaining();
        if (size + length >= lines.length) {
            lines = Arrays.copyOf(
                    lines, Math.max(size + length + 1, Math.min(2 * lines.length, LineReader.MAX_BATCH_SIZE)));
        }
        value.get(value.position(), lines, size, length);
        size += length;
        if (length == 0 || lines[size - 1] != '\n') {
            lines[size++] = '\n';
        }
        firstOffset = recordCount++ == 0 ? offset : firstOffset;
        readOffset = offset + 1;
    }

    /** Frees the memory that the added records use little of. A backlog fills the partitions in turn, and each would keep its largest batch. */
    void trimBuffer() {
        lines = lines.length > 4 * size ? Arrays.copyOf(lines, 2 * size) : lines;
    }

    /** Returns the added records. A line's number is its offset, unless the offsets have gaps or a value has several lines. */
    Batch createBatch(LogFormat format) {
        return new Batch(
                lines,
                0,
                size,
                format,
                new ReadPosition(0, firstOffset - 1, 0, "", "", 0, null),
                new ReadPosition(size, firstOffset - 1 + recordCount, 0, "", "", 0, null),
                null);
    }

    /**
     * Sends the added records. If all are invalid the stream stays, so that a run with the wrong format can be repeated.
     *
     * @throws ApiException if the site has another position or process, or refuses the size. Read the position again then.
     */
    void sendRecords(SiteClient site, LogFormat format, ShipStatistics statistics) throws IOException {
        Batch batch = createBatch(format);
        statistics.addPendingLines(recordCount);
        try {
            IngestAck ack = site.sendRange(
                    processId, streamId, siteOffset, readOffset, format.toQuery(), ByteBuffer.wrap(lines, 0, size));
            siteOffset = readOffset;
            checkpoints.addCheckpoint(ack.watermark(), siteOffset);
            checkpoints.setFormat(format);
            statistics.addAcknowledgedBatch(id.toString(), batch, ack);
        } catch (ApiException e) {
            if (!e.getErrorCode().equals("invalid_records")) {
                throw e;
            }
            statistics.addRejectedLines(id.toString(), batch, e.readBody(IngestAck.class));
        } finally {
            statistics.addPendingLines(-recordCount);
        }
        size = 0;
        recordCount = 0;
    }

    /** Notes that the partition ended at {@code endOffset} at {@code askedAtNs}, and is shipped up to {@code shippedOffset} now. */
    void updateLag(long shippedOffset, long endOffset, long askedAtNs) {
        if (shippedOffset >= awaitedOffset || shippedOffset >= endOffset) {
            completeAtNs = OptionalLong.of(shippedOffset >= endOffset ? askedAtNs : awaitedAtNs);
            awaitedOffset = Long.MAX_VALUE;
        }
        if (shippedOffset < endOffset && awaitedOffset == Long.MAX_VALUE) {
            awaitedOffset = endOffset;
            awaitedAtNs = askedAtNs;
        }
    }

    /** Returns {@link SenderReport#lagMs}. */
    @Nullable
    Long getLagMs() {
        return completeAtNs.isPresent()
                ? TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - completeAtNs.getAsLong())
                : null;
    }
}
