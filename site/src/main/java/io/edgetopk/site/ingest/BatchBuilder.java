package io.edgetopk.site.ingest;

import io.edgetopk.client.api.IngestAck.RecordError;
import io.edgetopk.client.format.AccessLogParser;
import io.edgetopk.client.format.KeyValidator;
import io.edgetopk.client.format.Rejection;
import io.edgetopk.site.storage.EventBatch;
import io.edgetopk.transport.http.HttpException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Collects the valid keys of one request in an {@link EventBatch}, and the causes of its invalid records. */
final class BatchBuilder {
    static final int MAX_REPORTED_ERRORS = 10;

    /** With the body limit, these bound the memory of one request, and what it adds to the count table and a frame. */
    static final int MAX_EVENTS = 1_000_000;

    static final int MAX_EVENTS_WITH_SOURCES = 250_000;

    private static final int EVENTS_PER_RESERVATION = 256;

    /** An event's slice, with room for the growth of the array. */
    private static final int BYTES_PER_EVENT = 16;

    /** An event's source range object and the reference to it. */
    private static final int BYTES_PER_SOURCE_RANGE = 40;

    private final EventBatch batch = new EventBatch();
    private final KeyValidator validator = new KeyValidator();
    private final List<RecordError> errors = new ArrayList<>();
    private final @Nullable AccessLogParser accessLogParser;
    private final LongConsumer memoryReserver;
    private final int bytesPerEvent;
    private final int maxEventCount;
    private final boolean copiesKeys;
    private final int bodyEnd;
    private int nextCopyOffset;
    private int rejectedCount;

    /**
     * Creates an empty batch. Its keys are slices of {@code body[start..end)}, which extracted keys overwrite.
     *
     * @param memoryReserver is told of the memory that the batch takes as it grows, and may throw to refuse it
     */
    BatchBuilder(IngestOptions options, byte[] body, int start, int end, LongConsumer memoryReserver) {
        this.memoryReserver = memoryReserver;
        accessLogParser = options.accessLogKeyPart() == null ? null : new AccessLogParser(options.accessLogKeyPart());
        bytesPerEvent = BYTES_PER_EVENT + (options.sourceFields() == null ? 0 : BYTES_PER_SOURCE_RANGE);
        maxEventCount = options.sourceFields() == null ? MAX_EVENTS : MAX_EVENTS_WITH_SOURCES;
        copiesKeys = options.syntax() != IngestOptions.Syntax.LINES || accessLogParser != null;
        nextCopyOffset = start;
        bodyEnd = end;
        batch.reset(body);
    }

    /**
     * Adds the event in {@code bytes[start..end)}, a key or an access-log line. Returns false if it is invalid.
     *
     * @param isAsciiLine true if the caller has seen neither a line feed nor a non-ASCII byte, which saves a scan
     */
    boolean addRecord(int line, byte[] bytes, int start, int end, boolean isAsciiLine) {
        Rejection rejection;
        if (accessLogParser == null) {
            rejection = addKey(bytes, start, end, isAsciiLine);
        } else {
            rejection = accessLogParser.parse(bytes, start, end);
            if (rejection == null) {
                int keyStart = accessLogParser.getKeyOffset();
                rejection = addKey(
                        accessLogParser.getKeyBuffer(),
                        keyStart,
                        keyStart + accessLogParser.getKeyLength(),
                        isAsciiLine);
            }
        }
        if (rejection != null) {
            rejectRecord(line, rejection.getDescription());
        }
        return rejection == null;
    }

    void rejectRecord(int line, String cause) {
        if (rejectedCount++ < MAX_REPORTED_ERRORS) {
            errors.add(new RecordError(line, cause));
        }
    }

    EventBatch getBatch() {
        return batch;
    }

    int getRejectedCount() {
        return rejectedCount;
    }

    /** Returns the first {@link #MAX_REPORTED_ERRORS} invalid records. */
    List<RecordError> getErrors() {
        return errors;
    }

    private @Nullable Rejection addKey(byte[] bytes, int start, int end, boolean isAsciiLine) {
        Rejection rejection =
                isAsciiLine ? KeyValidator.validateLength(end - start) : validator.validateKey(bytes, start, end);
        if (rejection == null) {
            if (batch.getEventCount() == maxEventCount) {
                throw new HttpException(
                        413,
                        "too_many_events",
                        "the body has more than " + maxEventCount + " events; send it in several requests");
            }
            if ((batch.getEventCount() + 1) % EVENTS_PER_RESERVATION == 0) {
                memoryReserver.accept((long) EVENTS_PER_RESERVATION * bytesPerEvent);
            }
            batch.addKey(copiesKeys ? copyKey(bytes, start, end - start) : start, end - start);
        }
        return rejection;
    }

    /** Copies a key over the part of the body that is already parsed: no key is longer than its record. */
    private int copyKey(byte[] bytes, int start, int length) {
        if (nextCopyOffset + length > bodyEnd) {
            throw new IllegalStateException("key length=" + length + " exceeds the rest of the body");
        }
        System.arraycopy(bytes, start, batch.getBytes(), nextCopyOffset, length);
        nextCopyOffset += length;
        return nextCopyOffset - length;
    }
}
