package io.edgetopk.site.ingest;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.edgetopk.site.ingest.IngestOptions.SourceFields;
import io.edgetopk.site.storage.EventBatch;
import io.edgetopk.transport.http.HttpException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetEncoder;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Takes the key and the source offsets from each JSON record of one request, and adds its event to the batch. */
final class JsonRecordFields {
    private static final int MAX_BYTES_PER_CHAR = 3;
    private static final int MAX_SOURCE_CHARS = EventBatch.MAX_SENDER_NAME_BYTES / MAX_BYTES_PER_CHAR;
    private static final int MAX_SOURCES = 1024;
    private static final long MAX_OFFSET = 1L << 61;

    private final String keyField;
    private final @Nullable SourceFields sourceFields;
    private final BatchBuilder builder;
    private final CharsetEncoder encoder = StandardCharsets.UTF_8.newEncoder();
    private final Map<String, String> knownSources = new HashMap<>();

    // The fields of the current record.
    private ByteBuffer value = ByteBuffer.allocate(0);
    private boolean hasValue;
    private String source = "";
    private long offset;
    private long length;

    // The previous record with a source. The range is that of its event and the invalid records after it, if any.
    private String previousSource = "";
    private long previousStart;
    private long previousEnd = -1;

    JsonRecordFields(IngestOptions options, BatchBuilder builder) {
        this.keyField = options.keyField();
        this.sourceFields = options.sourceFields();
        this.builder = builder;
    }

    /** Reads an object whose opening brace is the current token. */
    void readFields(JsonParser json) throws IOException {
        hasValue = false;
        source = "";
        offset = -1;
        length = sourceFields == null || sourceFields.length() == null ? 1 : -1;
        for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
            JsonToken token = json.nextToken();
            boolean isText = token == JsonToken.VALUE_STRING || token.isNumeric();
            if (name.equals(keyField)) {
                hasValue = isText;
                if (isText) {
                    encodeValue(CharBuffer.wrap(json.getTextCharacters(), json.getTextOffset(), json.getTextLength()));
                }
            } else if (sourceFields != null && isText) {
                if (name.equals(sourceFields.source())) {
                    source = json.getText();
                } else if (name.equals(sourceFields.offset())) {
                    offset = readOffset(json);
                } else if (name.equals(sourceFields.length())) {
                    length = readOffset(json);
                }
            }
            json.skipChildren();
        }
    }

    /** Adds the object that was read last to the batch, or rejects it. */
    void addRecord(int line) {
        if (sourceFields == null) {
            addValue(line);
        } else if (source.isEmpty() || source.length() > MAX_SOURCE_CHARS) {
            builder.rejectRecord(
                    line, "field '" + sourceFields.source() + "' must have 1 to " + MAX_SOURCE_CHARS + " characters");
        } else if (offset < 0) {
            builder.rejectRecord(line, "field '" + sourceFields.offset() + "' must be a non-negative integer");
        } else if (length < 1) {
            builder.rejectRecord(line, "field '" + sourceFields.length() + "' must be a positive integer");
        } else {
            addValueWithSource(line);
        }
    }

    /** Returns the current token if it is an integer of at most {@link #MAX_OFFSET}, otherwise -1. */
    private static long readOffset(JsonParser json) throws IOException {
        boolean isLong =
                json.hasToken(JsonToken.VALUE_NUMBER_INT) && json.getNumberType() != JsonParser.NumberType.BIG_INTEGER;
        return isLong && json.getLongValue() <= MAX_OFFSET ? json.getLongValue() : -1;
    }

    /** A lone surrogate becomes 0xFF, which no valid key contains. */
    private void encodeValue(CharBuffer text) {
        if (value.capacity() < MAX_BYTES_PER_CHAR * text.remaining()) {
            value = ByteBuffer.allocate(2 * MAX_BYTES_PER_CHAR * text.remaining());
        }
        value.clear();
        while (encoder.reset().encode(text, value, true).isError()) {
            text.get();
            value.put((byte) 0xFF);
        }
    }

    private boolean addValue(int line) {
        if (!hasValue) {
            builder.rejectRecord(line, "field '" + keyField + "' is missing, or is not a string or a number");
            return false;
        }
        return builder.addRecord(line, value.array(), 0, value.position(), false);
    }

    /** An invalid record extends the range of the event before it, as the store remembers a limited number of gaps. */
    private void addValueWithSource(int line) {
        if (!source.equals(previousSource)) {
            previousSource = knownSources.computeIfAbsent(source, name -> name);
            if (knownSources.size() > MAX_SOURCES) {
                throw new HttpException(
                        400, "invalid_body", "line " + line + ": a body may name at most " + MAX_SOURCES + " sources");
            }
            previousEnd = -1;
        }
        if (addValue(line)) {
            previousStart = offset;
        } else if (offset != previousEnd) {
            return;
        }
        previousEnd = offset + length;
        builder.getBatch().setLastEventSource(previousSource, previousStart, previousEnd);
    }
}
