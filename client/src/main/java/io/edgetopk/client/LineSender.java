package io.edgetopk.client;

import io.edgetopk.client.api.IngestAck;
import io.edgetopk.records.ByteArrays;
import io.edgetopk.records.LogFormat;
import io.edgetopk.records.ParsedRecord;
import io.edgetopk.records.RecordHandler;
import io.edgetopk.records.RecordReader;
import io.edgetopk.records.Rejection;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;

/** Numbers the requests of one producer, and divides a batch that the site or a proxy finds too large. */
final class LineSender {
    private final SiteClient site;
    private final String query;
    private final String producerId = "java-" + UUID.randomUUID();
    private final AtomicLong savedCount = new AtomicLong();
    private final AtomicLong rejectedCount = new AtomicLong();
    private long sequence;
    private int maxRequestSize = Integer.MAX_VALUE;

    LineSender(SiteClient site, String query) {
        this.site = site;
        this.query = query;
    }

    long getSavedCount() {
        return savedCount.get();
    }

    long getRejectedCount() {
        return rejectedCount.get();
    }

    /**
     * Sends {@code lines}, each of which is between two line feeds. Each request starts with a line feed too, so that the
     * site does not strip a key's leading U+FEFF as a byte-order mark. Not thread-safe.
     */
    void sendLines(byte[] lines) throws IOException {
        int start = 0;
        while (start < lines.length - 1) {
            int firstLineEnd = ByteArrays.find(lines, start + 1, lines.length, '\n');
            int limit = start + Math.min(lines.length - start, maxRequestSize);
            int lastLineEnd = Math.max(firstLineEnd, ByteArrays.findLast(lines, start, limit, '\n'));
            if (sendRequest(lines, start, lastLineEnd + 1, lastLineEnd > firstLineEnd)) {
                start = lastLineEnd;
            }
        }
    }

    /** Returns false if the lines have to be sent again. */
    private boolean sendRequest(byte[] lines, int start, int end, boolean isDivisible) throws IOException {
        try {
            IngestAck ack = site.sendLines(null, producerId, sequence + 1, query, lines, start, end);
            sequence++;
            savedCount.addAndGet(ack.watermark() - ack.first() + 1);
            rejectedCount.addAndGet(ack.rejected());
            return true;
        } catch (ApiException e) {
            boolean isInvalid = e.getErrorCode().equals("invalid_records");
            if (e.getStatusCode() == 413 && isDivisible) {
                maxRequestSize = (end - start) / 2;
            } else if (!isInvalid) {
                throw e;
            }
            // An earlier attempt can have been saved, under another limit or with other rankings.
            boolean wasSaved = !site.cancelBatch(null, producerId, ++sequence);
            if (wasSaved) {
                countSavedLines(lines, start, end);
            } else if (isInvalid) {
                rejectedCount.addAndGet(ByteArrays.count(lines, start + 1, end, '\n'));
            }
            return wasSaved || isInvalid;
        }
    }

    /** The site's response is lost, so the lines are parsed as the site has parsed them. */
    private void countSavedLines(byte[] lines, int start, int end) {
        new RecordReader(LogFormat.fromQuery(query), List.of()).readLines(lines, start, end, new RecordHandler() {
            @Override
            public void handleRecord(int line, ParsedRecord record) {
                savedCount.incrementAndGet();
            }

            @Override
            public void handleRejection(int line, Rejection cause) {
                rejectedCount.incrementAndGet();
            }
        });
    }
}
