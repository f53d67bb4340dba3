package io.edgetopk.client.ship;

import io.edgetopk.client.ApiException;
import io.edgetopk.client.SiteClient;
import io.edgetopk.client.api.IngestAck;
import io.edgetopk.client.ship.LineReader.Batch;
import io.edgetopk.records.ByteArrays;
import io.edgetopk.records.LogFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;

/**
 * One partition that this shipper is assigned: its position at the site, and the records that it has read beyond it. The partition is a
 * stream of the site whose offsets are {@link KafkaPosition}s, so a batch counts only if it continues the stream, whichever process sends it.
 *
 * <p>One thread uses it at a time. The methods that send throw {@link ApiException} if the site has another position or process, or refuses the
 * size. Open the partition again then.
 */
final class KafkaPartition {
    /** The site refuses a body of JSON with more syntax errors than this. */
    private static final int MAX_LINE_COUNT = 50_000;

    final TopicPartition id;
    final String streamId;
    final String processId;
    final KafkaCheckpoints checkpoints;
    final KafkaLag lag = new KafkaLag();

    /** The latest position that was read. */
    private KafkaPosition readPosition;

    /** The consumer's offset. After a truncation it is below that of {@code readPosition}, until a new record arrives. */
    private long readOffset;

    /** Whether all lines since the site's position were invalid. The stream then stays, so that a run with the wrong format can be repeated. */
    private boolean hasOnlyInvalidLines;

    private byte[] lines = {};
    private int size;
    private int lineCount;
    private long firstOffset;
    private int requestSize;
    private long watermark;
    private long cutWatermark = Long.MAX_VALUE;

    KafkaPartition(TopicPartition id, String streamId, String processId, KafkaCheckpoints checkpoints) {
        this.id = id;
        this.streamId = streamId;
        this.processId = processId;
        this.checkpoints = checkpoints;
        readPosition = checkpoints.getResumePosition();
        readOffset = readPosition.getOffset();
    }

    KafkaPosition getReadPosition() {
        return readPosition;
    }

    long getReadOffset() {
        return readOffset;
    }

    /** Returns the size of the added records. */
    int getSize() {
        return size;
    }

    /** Returns the size of the last request's body. */
    int getRequestSize() {
        return requestSize;
    }

    /** Returns the watermark of the last acknowledgement, or 0. */
    long getWatermark() {
        return watermark;
    }

    /** Returns that of the last acknowledgement, which bounds the site's reports before it. */
    long getCutWatermark() {
        return cutWatermark;
    }

    /** Returns whether {@link #sendRecords} would change the checkpoints. */
    boolean isDue() {
        return size > 0
                || (hasOnlyInvalidLines
                        ? readPosition.getOffset() != checkpoints.getRejectedOffset()
                        : readPosition.isAfter(checkpoints.getResumePosition()));
    }

    /** Notes that the consumer is at {@code offset}. The stream follows it past markers, aborted records and tombstones. */
    void setReadOffset(Optional<Integer> epoch, long offset) {
        readOffset = offset;
        advanceTo(readPosition.moveTo(epoch, offset));
    }

    /** Notes that the consumer returns to {@code offset}, whose records Kafka has replaced. */
    void rewindTo(long offset) {
        readOffset = offset;
        lag.discardOffsets();
    }

    void advanceTo(KafkaPosition position) {
        readPosition = position.isAfter(readPosition) ? position : readPosition;
    }

    /** Adds the value of the record that ends at {@code end} as a line, or as several. Returns false if the batch has no room for it. */
    boolean addRecord(KafkaPosition end, ByteBuffer value, int maxBatchSize) {
        int length = value.remaining();
        if (length >= maxBatchSize - size) {
            return false;
        } else if (size + length >= lines.length) {
            lines = Arrays.copyOf(
                    lines, Math.max(size + length + 1, Math.min(2 * lines.length, LineReader.MAX_BATCH_SIZE)));
        }
        value.get(value.position(), lines, size, length);
        int newSize = size + length;
        if (length == 0 || lines[newSize - 1] != '\n') {
            lines[newSize++] = '\n';
        }
        int newLineCount = lineCount + ByteArrays.count(lines, size, newSize, '\n');
        if (newLineCount > MAX_LINE_COUNT) {
            return false;
        }
        firstOffset = size == 0 ? end.getOffset() - 1 : firstOffset;
        size = newSize;
        lineCount = newLineCount;
        readPosition = end;
        readOffset = end.getOffset();
        return true;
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
                new ReadPosition(size, firstOffset - 1 + lineCount, 0, "", "", 0, null),
                null);
    }

    /** Sends the added records, and moves the stream to the position that was read. */
    void sendRecords(SiteClient site, LogFormat format, ShipStatistics statistics) throws IOException {
        long start = checkpoints.getResumePosition().value();
        if (size == 0 && !hasOnlyInvalidLines) {
            moveStream(site, readPosition);
            checkpoints.addEmptyRange(readPosition);
        } else if (size > 0
                && sendBatch(
                        site, streamId, start, readPosition.value(), createBatch(format), id.toString(), statistics)) {
            checkpoints.addBatch(watermark, readPosition, cutWatermark, false);
            checkpoints.setFormat(format);
            checkpoints.setRejectedOffset(0);
        } else {
            checkpoints.setRejectedOffset(readPosition.getOffset());
        }
        size = 0;
        lineCount = 0;
    }

    /** Sends {@code batch} as the range from {@code start} to {@code end} of a stream. Returns false if all its lines are invalid. */
    boolean sendBatch(
            SiteClient site, String stream, long start, long end, Batch batch, String name, ShipStatistics statistics)
            throws IOException {
        requestSize = batch.getSize();
        statistics.addPendingLines(batch.getLineCount());
        try {
            ByteBuffer body = ByteBuffer.wrap(batch.bytes(), batch.start(), batch.getSize());
            IngestAck ack =
                    site.sendRange(processId, stream, start, end, batch.format().toQuery(), body);
            watermark = ack.watermark();
            cutWatermark = Objects.requireNonNullElse(ack.cutWatermark(), watermark);
            statistics.addAcknowledgedBatch(name, batch, ack);
            hasOnlyInvalidLines = false;
        } catch (ApiException e) {
            if (!e.getErrorCode().equals("invalid_records")) {
                throw e;
            }
            statistics.addRejectedLines(name, batch, e.readBody(IngestAck.class));
            hasOnlyInvalidLines = true;
        } finally {
            statistics.addPendingLines(-batch.getLineCount());
        }
        return !hasOnlyInvalidLines;
    }

    /** Moves the stream from the last checkpoint to {@code position}, without records. */
    void moveStream(SiteClient site, KafkaPosition position) throws IOException {
        long start = checkpoints.getResumePosition().value();
        site.sendRange(processId, streamId, start, position.value(), SiteClient.KEYS_QUERY, ByteBuffer.allocate(0));
        hasOnlyInvalidLines = false;
    }
}
