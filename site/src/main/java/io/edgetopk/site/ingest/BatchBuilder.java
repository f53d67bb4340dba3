package io.edgetopk.site.ingest;

import static io.edgetopk.records.ParsedRecord.KEY_INDEX;

import io.edgetopk.records.InvalidInputException;
import io.edgetopk.records.ParsedRecord;
import io.edgetopk.records.RecordHandler;
import io.edgetopk.records.RecordReader;
import io.edgetopk.records.Rejection;
import io.edgetopk.site.ingest.IngestOptions.SourceFields;
import io.edgetopk.site.storage.EventBatch;
import io.edgetopk.transport.http.HttpException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Collects the valid records of one request in an {@link EventBatch}, and the causes of its invalid records. */
final class BatchBuilder implements RecordHandler {
    /** With the body limit, these bound the memory of one request, and what it adds to the count table and a frame. */
    static final int MAX_EVENTS = 1_000_000;

    static final int MAX_EVENTS_WITH_SOURCES = 250_000;

    private static final int EVENTS_PER_RESERVATION = 256;

    /** An event's slice, with room for the growth of the array. */
    private static final int BYTES_PER_EVENT = 16;

    /** An event's source range object and the reference to it. */
    private static final int BYTES_PER_SOURCE_RANGE = 40;

    private final EventBatch batch = new EventBatch();
    private final RejectedRecords rejections = new RejectedRecords();
    private final RecordReader reader;
    private final @Nullable SourceOffsets sourceOffsets;
    private final String missingKeyCause;
    private final LongConsumer memoryReserver;
    private final boolean copiesKeys;
    private int copiedByteCount;
    private int lastLine;

    private BatchBuilder(IngestOptions options, byte[] body, int length, LongConsumer memoryReserver) {
        this.memoryReserver = memoryReserver;
        SourceFields sourceFields = options.sourceFields();
        reader = new RecordReader(
                options.format(), List.of(), sourceFields == null ? List.of() : sourceFields.getNames(), false);
        sourceOffsets = sourceFields == null ? null : new SourceOffsets(sourceFields, reader.getEnvelope());
        missingKeyCause = "field '" + String.join("' or '", options.format().getKeyFields())
                + "' is missing, or is not a string or a number";
        copiesKeys = !options.format().isPlainKeys();
        memoryReserver.accept(copiesKeys ? length : 0);
        batch.reset(copiesKeys ? new byte[length] : body);
    }

    /**
     * Parses {@code body} without modifying it. Throws 400 if it is unreadable, and 413 if it has too many events.
     *
     * @param memoryReserver is told of the memory that the batch takes as it grows, and may throw to refuse it
     */
    static BatchBuilder parseBody(IngestOptions options, ByteBuffer body, LongConsumer memoryReserver) {
        int start = body.arrayOffset() + body.position();
        try {
            var builder = new BatchBuilder(options, body.array(), body.remaining(), memoryReserver);
            if (options.isDocument()) {
                builder.reader.readDocument(body.array(), start, start + body.remaining(), builder);
            } else {
                builder.reader.readLines(body.array(), start, start + body.remaining(), builder);
            }
            return builder;
        } catch (InvalidInputException e) {
            throw new HttpException(
                    400, e.isJsonError() ? "invalid_json" : "invalid_body", String.valueOf(e.getMessage()));
        }
    }

    @Override
    public void handleRecord(int line, ParsedRecord record) {
        String rangeError = sourceOffsets == null ? null : readRange(sourceOffsets, line);
        if (rangeError != null) {
            rejections.add(line, rangeError);
        } else if (!record.has(KEY_INDEX)) {
            handleRejection(line, Rejection.MISSING_FIELD);
        } else {
            reserveEvent();
            addKey(record);
            if (sourceOffsets != null) {
                sourceOffsets.assignRange(batch);
            }
        }
    }

    @Override
    public void handleRejection(int line, Rejection cause) {
        rejections.add(line, cause == Rejection.MISSING_FIELD ? missingKeyCause : cause.getDescription());
        if (sourceOffsets != null) {
            sourceOffsets.coverInvalidRecord(line, batch);
        }
    }

    EventBatch getBatch() {
        return batch;
    }

    RejectedRecords getRejections() {
        return rejections;
    }

    private @Nullable String readRange(SourceOffsets offsets, int line) {
        boolean isRepetition = line == lastLine;
        lastLine = line;
        return isRepetition ? "the repetitions of a syslog message have no source offsets" : offsets.readRange(line);
    }

    private void reserveEvent() {
        int maxEventCount = sourceOffsets == null ? MAX_EVENTS : MAX_EVENTS_WITH_SOURCES;
        if (batch.getEventCount() == maxEventCount) {
            throw new HttpException(
                    413,
                    "too_many_events",
                    "the body has more than " + maxEventCount + " events; send it in several requests");
        }
        if ((batch.getEventCount() + 1) % EVENTS_PER_RESERVATION == 0) {
            int bytesPerEvent = BYTES_PER_EVENT + (sourceOffsets == null ? 0 : BYTES_PER_SOURCE_RANGE);
            memoryReserver.accept((long) EVENTS_PER_RESERVATION * bytesPerEvent);
        }
    }

    private void addKey(ParsedRecord record) {
        int start = record.getStart(KEY_INDEX);
        int length = record.getEnd(KEY_INDEX) - start;
        if (copiesKeys) {
            if (copiedByteCount + length > batch.getKeys().getBytes().length) {
                throw new HttpException(413, "body_too_large", "the keys are longer than the body");
            }
            System.arraycopy(record.getBytes(KEY_INDEX), start, batch.getKeys().getBytes(), copiedByteCount, length);
            start = copiedByteCount;
            copiedByteCount += length;
        }
        batch.addKey(start, length);
    }
}
