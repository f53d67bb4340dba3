package io.edgetopk.workload.load;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.edgetopk.workload.stream.RecordFields;
import io.edgetopk.workload.stream.SiteStream;
import io.edgetopk.workload.stream.Workload;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;

/** Writes one site's events as lines: plain keys, or records in the combined log format. Not thread-safe. */
public final class BodyEncoder {
    private static final DateTimeFormatter REQUEST_START = DateTimeFormatter.ofPattern(
                    "' - - ['dd/MMM/yyyy:HH:mm:ss' +0000] \"GET '", Locale.US)
            .withZone(ZoneOffset.UTC);
    private static final byte[] REQUEST_END = " HTTP/1.1\" ".getBytes(US_ASCII);
    private static final byte[] LINE_END = " \"-\" \"Mozilla/5.0 (X11; Linux x86_64)\"\n".getBytes(US_ASCII);

    /** Above the length of a record without its key. */
    private static final int MAX_FIELD_BYTES = 128;

    private final SiteStream stream;
    private final RecordFields fields;
    private final boolean hasRecords;
    private final int maxLineBytes;
    private int[] keyIds = new int[0];
    private ByteBuffer body = ByteBuffer.allocate(0);

    public BodyEncoder(Workload workload, int siteIndex, SiteStream stream) {
        this.stream = stream;
        fields = workload.getRecordFields(siteIndex);
        hasRecords = workload.getSettings().hasRecords();
        maxLineBytes = workload.getKeyFormat().getMaxWriteLength() + (hasRecords ? MAX_FIELD_BYTES : 0);
    }

    int getMaxLineBytes() {
        return maxLineBytes;
    }

    String getQuery() {
        return hasRecords ? "format=combined" : "format=keys";
    }

    /** Returns the time that a line written for {@code timeMs} states, or {@link Long#MAX_VALUE} if it states none. */
    long getLineTimeMs(long timeMs) {
        return hasRecords ? timeMs - timeMs % 1000 : Long.MAX_VALUE;
    }

    /** Returns the lines of {@code eventCount} events from {@code position}. The next call overwrites them. */
    public ByteBuffer encodeEvents(long position, int eventCount, long timeMs) {
        if (keyIds.length < eventCount) {
            keyIds = new int[eventCount + eventCount / 4];
            body = ByteBuffer.allocate(keyIds.length * maxLineBytes);
        }
        stream.readKeyIds(position, keyIds, eventCount);
        byte[] requestStart = REQUEST_START.format(Instant.ofEpochMilli(timeMs)).getBytes(US_ASCII);
        body.clear();
        for (int index = 0; index < eventCount; index++) {
            if (hasRecords) {
                writeRecord(keyIds[index], position + index, requestStart);
            } else {
                body.position(stream.writeLine(keyIds[index], position + index, body.array(), body.position()));
            }
        }
        return body.flip();
    }

    private void writeRecord(int keyId, long position, byte[] requestStart) {
        body.put(RecordFields.formatClient(fields.getClient(position)).getBytes(US_ASCII))
                .put(requestStart);
        body.position(stream.writeLine(keyId, position, body.array(), body.position()) - 1); // Without the line feed.
        String response = fields.getStatus(position) + " " + fields.getBytes(keyId, position);
        body.put(REQUEST_END).put(response.getBytes(US_ASCII)).put(LINE_END);
    }
}
