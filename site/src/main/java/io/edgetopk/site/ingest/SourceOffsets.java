package io.edgetopk.site.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.edgetopk.records.ParsedRecord;
import io.edgetopk.site.ingest.IngestOptions.SourceFields;
import io.edgetopk.site.storage.EventBatch;
import io.edgetopk.transport.http.HttpException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads the source and the offset range of each record of one request, by which the store counts a retry once. */
final class SourceOffsets {
    /** A character takes up to three bytes of UTF-8. */
    private static final int MAX_SOURCE_CHARS = EventBatch.MAX_SENDER_NAME_BYTES / 3;

    /** The store loads and logs the state of each. */
    private static final int MAX_SOURCES = 1024;

    private final ParsedRecord envelope;
    private final int sourceIndex;
    private final int offsetIndex;
    private final int lengthIndex;
    private final String sourceError;
    private final String offsetError;
    private final String lengthError;
    private final Map<String, String> knownSources = new HashMap<>();

    // The current record.
    private byte[] sourceBytes = {};
    private String source = "";
    private long offset;
    private long length;

    SourceOffsets(SourceFields fields, ParsedRecord envelope) {
        this.envelope = envelope;
        sourceIndex = envelope.findIndex(fields.source());
        offsetIndex = envelope.findIndex(fields.offset());
        lengthIndex = fields.length() == null ? -1 : envelope.findIndex(fields.length());
        sourceError =
                "field '" + fields.source() + "' must have 1 to " + MAX_SOURCE_CHARS + " characters of valid UTF-8";
        offsetError = "field '" + fields.offset() + "' must be a non-negative integer of at most 18 digits";
        lengthError = "field '" + fields.length() + "' must be a positive integer";
    }

    /** Reads the current record's range. Returns null, or the cause if it has none. */
    @Nullable
    String readRange(int line) {
        if (!envelope.has(sourceIndex) || !readSource(line)) {
            return sourceError;
        }
        offset = envelope.getUnsignedInteger(offsetIndex);
        length = lengthIndex < 0 ? 1 : envelope.getUnsignedInteger(lengthIndex);
        if (offset < 0) {
            return offsetError;
        }
        return length < 1 ? lengthError : null;
    }

    /** Gives the range that was read last to the batch's last event. */
    void assignRange(EventBatch batch) {
        batch.setLastEventSource(source, offset, offset + length);
    }

    private boolean readSource(int line) {
        byte[] bytes = envelope.getBytes(sourceIndex);
        int start = envelope.getStart(sourceIndex);
        int end = envelope.getEnd(sourceIndex);
        if (start < end && Arrays.equals(bytes, start, end, sourceBytes, 0, sourceBytes.length)) {
            return true;
        }
        String name = envelope.getText(sourceIndex);
        byte[] nameBytes = Arrays.copyOfRange(bytes, start, end);
        // Decoding replaces invalid bytes, which would give distinct sources one name.
        if (name.isEmpty() || name.length() > MAX_SOURCE_CHARS || !Arrays.equals(name.getBytes(UTF_8), nameBytes)) {
            return false;
        }
        source = knownSources.computeIfAbsent(name, unused -> name);
        if (knownSources.size() > MAX_SOURCES) {
            throw new HttpException(
                    400, "invalid_body", "line " + line + ": a body may name at most " + MAX_SOURCES + " sources");
        }
        sourceBytes = nameBytes;
        return true;
    }
}
