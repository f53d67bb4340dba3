package io.edgetopk.site.ingest;

import io.edgetopk.records.InvalidInputException;
import io.edgetopk.records.LogFormat;
import io.edgetopk.records.ParsedRecord;
import io.edgetopk.records.RecordHandler;
import io.edgetopk.records.RecordReader;
import io.edgetopk.records.Rejection;
import io.edgetopk.site.ingest.IngestOptions.SourceFields;
import io.edgetopk.site.ingest.otlp.OtlpLogs;
import io.edgetopk.site.storage.ActiveProjections;
import io.edgetopk.site.storage.EventBatch;
import io.edgetopk.site.storage.retained.FieldBuffer;
import io.edgetopk.transport.http.HttpException;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.function.LongConsumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Collects the valid records of one request in an {@link EventBatch}, and the causes of its invalid records. */
final class BatchBuilder implements RecordHandler {
    /** With the body limit, these bound the memory of one request, and what it adds to the count table and a frame. */
    static final int MAX_EVENTS = 1_000_000;

    static final int MAX_EVENTS_WITH_SOURCES = 250_000;

    private static final int EVENTS_PER_RESERVATION = 256;

    /** An event's source range object and the reference to it. */
    private static final int BYTES_PER_SOURCE_RANGE = 40;

    /** Without its last 6 digits, such a time is in milliseconds. */
    private static final Pattern UNSIGNED_NANOS = Pattern.compile("[0-9]{1,20}");

    private final EventBatch batch = new EventBatch();
    private final RejectedRecords rejections = new RejectedRecords();
    private final KeyBuffer keyBuffer;
    private final RecordReader reader;
    private final RecordProjector projector;
    private final @Nullable SourceOffsets sourceOffsets;
    private final String missingKeyCause;
    private final LongConsumer memoryReserver;

    /** Null if the records have no times, or nothing needs them. */
    private final @Nullable LongArrayList timesMs;

    /** The index of a log record's time in the envelope, or -1 if the body is not OTLP. */
    private final int otlpTimeIndex;

    private final @Nullable FieldBuffer retainedFields;

    private int untimedCount;
    private int lastLine;

    private BatchBuilder(
            IngestOptions options, ActiveProjections active, byte[] body, int bodyLength, LongConsumer memoryReserver) {
        this.memoryReserver = memoryReserver;
        LogFormat format = options.format();
        SourceFields sourceFields = options.sourceFields();
        reader = new RecordReader(
                format,
                RecordProjector.listFieldNames(active),
                options.listEnvelopeFieldNames(),
                active.needsEventTimes(),
                options.isOtlp());
        sourceOffsets = sourceFields == null ? null : new SourceOffsets(sourceFields, reader.getEnvelope());
        missingKeyCause = "field '" + String.join("' or '", format.getKeyFields())
                + "' is missing, or is not a string or a number";
        batch.reset(body);
        keyBuffer = new KeyBuffer(bodyLength, memoryReserver);
        projector = new RecordProjector(active, reader.getRecord(), batch, keyBuffer, !format.isPlainKeys());
        retainedFields = active.retainedFields().isEmpty()
                ? null
                : new FieldBuffer(active.retainedFields(), reader.getRecord(), bodyLength, memoryReserver);
        batch.setRetainedFields(retainedFields);
        otlpTimeIndex = options.isOtlp() ? reader.getEnvelope().findIndex(OtlpLogs.TIME_FIELD) : -1;
        boolean hasEventTimes = format.hasEventTimes() || options.isOtlp();
        timesMs = hasEventTimes && active.needsEventTimes() ? new LongArrayList() : null;
        if (hasEventTimes && timesMs == null) {
            batch.markEventTimesOmitted();
        }
    }

    /**
     * Parses {@code body} without modifying it. Throws 400 if it is unreadable, and 413 if it has too many events.
     *
     * @param memoryReserver is told of the memory that the batch takes as it grows, and may throw to refuse it
     */
    static BatchBuilder parseBody(
            IngestOptions options, ActiveProjections active, ByteBuffer body, LongConsumer memoryReserver) {
        int start = body.arrayOffset() + body.position();
        try {
            var builder = new BatchBuilder(options, active, body.array(), body.remaining(), memoryReserver);
            if (options.isDocument()) {
                builder.reader.readDocument(body.array(), start, start + body.remaining(), builder);
            } else {
                builder.reader.readLines(body.array(), start, start + body.remaining(), builder);
            }
            builder.projector.finishBatch();
            if (builder.timesMs != null) {
                builder.batch.setEventTimes(builder.timesMs.elements());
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
        } else if (!projector.addRecord()) {
            handleRejection(line, Rejection.MISSING_FIELD);
        } else {
            checkLimits();
            if (retainedFields != null) {
                retainedFields.addRecord();
            }
            if (timesMs != null) {
                long timeMs = record.getTimeMs() == ParsedRecord.NO_TIME ? readOtlpTimeMs() : record.getTimeMs();
                timesMs.add(timeMs);
                untimedCount += timeMs == ParsedRecord.NO_TIME ? 1 : 0;
            }
            if (sourceOffsets != null) {
                sourceOffsets.assignRange(batch);
            }
        }
    }

    @Override
    public void handleRejection(int line, Rejection cause) {
        rejections.add(line, cause == Rejection.MISSING_FIELD ? missingKeyCause : cause.getDescription());
    }

    EventBatch getBatch() {
        return batch;
    }

    RejectedRecords getRejections() {
        return rejections;
    }

    /** Returns the number of records that lack the time of their format, if a window needs it. */
    int getUntimedCount() {
        return untimedCount;
    }

    /** Call it only when the store no longer reads the batch. */
    void releaseKeys() {
        keyBuffer.release();
    }

    private long readOtlpTimeMs() {
        ParsedRecord envelope = reader.getEnvelope();
        if (otlpTimeIndex < 0 || !envelope.has(otlpTimeIndex)) {
            return ParsedRecord.NO_TIME;
        }
        String nanos = envelope.getText(otlpTimeIndex);
        return UNSIGNED_NANOS.matcher(nanos).matches()
                ? Long.parseUnsignedLong("0" + nanos.substring(0, Math.max(0, nanos.length() - 6)))
                : ParsedRecord.UNREADABLE_TIME;
    }

    private @Nullable String readRange(SourceOffsets offsets, int line) {
        boolean isRepetition = line == lastLine;
        lastLine = line;
        return isRepetition ? "the repetitions of a syslog message have no source offsets" : offsets.readRange(line);
    }

    private void checkLimits() {
        int maxEventCount = sourceOffsets == null ? MAX_EVENTS : MAX_EVENTS_WITH_SOURCES;
        if (batch.getEventCount() > maxEventCount) {
            throw new HttpException(
                    413,
                    "too_many_events",
                    "the body has more than " + maxEventCount + " events; send it in several requests");
        }
        if (batch.getEventCount() % EVENTS_PER_RESERVATION == 0) {
            int bytesPerEvent = projector.getBytesPerRecord()
                    + (timesMs == null ? 0 : RecordProjector.BYTES_PER_VALUE)
                    + (sourceOffsets == null ? 0 : BYTES_PER_SOURCE_RANGE);
            memoryReserver.accept((long) EVENTS_PER_RESERVATION * bytesPerEvent);
        }
    }
}
