package io.edgetopk.client.ship;

import io.edgetopk.client.SiteClient;
import io.edgetopk.client.api.StreamPositions;
import io.edgetopk.client.ship.LineReader.Batch;
import io.edgetopk.records.LogFormat;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * A record that does not fit one batch. It is sent like a file, as a stream of its own whose offsets are bytes. Before its first line counts, the
 * partition's stream moves {@linkplain KafkaPosition#isInsideRecord inside the record}, so that no shipper with other limits can send it whole.
 *
 * @param position the position inside the record
 * @param end the position after the record
 */
record KafkaLargeRecord(KafkaPartition partition, KafkaPosition position, KafkaPosition end, ByteBuffer value) {
    /** As if after an earlier line, so that binary content is rejected line by line, like that of any other record. */
    private static final ReadPosition START = new ReadPosition(0, 0, 0, "\n", "\n", 0, null);

    /** Sends the lines that the site lacks, each after {@code check}. The partition must have no added records. */
    void sendParts(
            SiteClient site,
            LogFormat format,
            int maxBatchSize,
            ShipStatistics statistics,
            KafkaRequests.Task<Batch> check)
            throws IOException {
        String streamId = partition.streamId + "-" + position.value();
        String name = partition.id + ":" + position.getOffset();
        // If the answer is from another process, the site refuses the next range.
        StreamPositions.Position saved =
                SiteSession.queryPosition(site, streamId).positions().get(0);
        var reader = new LineReader(this::readValue, START, format);
        for (boolean hasChunk = true; hasChunk; ) {
            hasChunk = reader.readChunk();
            while (reader.skipLines(saved.offset())) {
                Batch batch = reader.peekBatch(maxBatchSize, !hasChunk);
                if (batch == null) {
                    break;
                } else if (batch.getSize() == 0) {
                    statistics.addSkippedBatch(name, batch);
                } else {
                    check.run(batch);
                    if (!isEntered() && FormatCheck.countLines(batch).validCount() > 0) {
                        partition.moveStream(site, position);
                        partition.checkpoints.addEmptyRange(position);
                        partition.checkpoints.setIdleWatermark(0);
                    }
                    long endOffset = batch.endPosition().offset();
                    if (partition.sendBatch(site, streamId, saved.offset(), endOffset, batch, name, statistics)) {
                        saved = new StreamPositions.Position(endOffset, partition.getWatermark());
                    }
                }
                reader.consumeBatch(batch);
            }
        }
        if (isEntered()) {
            partition.moveStream(site, end);
            if (saved.offset() == 0) {
                partition.checkpoints.addEmptyRange(end);
            } else {
                partition.checkpoints.addBatch(saved.watermark(), end, partition.getCutWatermark(), true);
            }
            partition.checkpoints.setFormat(format);
        }
        partition.advanceTo(end);
    }

    private boolean isEntered() {
        return partition.checkpoints.getResumePosition().equals(position);
    }

    private int readValue(byte[] target, int start, int length) {
        int count = Math.min(length, value.remaining());
        value.get(target, start, count);
        return count == 0 ? -1 : count;
    }
}
