package io.edgetopk.site.ingest;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import io.edgetopk.client.format.Rejection;
import io.edgetopk.site.ingest.IngestOptions.SourceFields;
import io.edgetopk.site.storage.EventBatch;
import io.edgetopk.transport.http.HttpException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CharsetEncoder;
import java.nio.charset.CodingErrorAction;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads the JSON records of one request into a {@link BatchBuilder}.
 *
 * <p>nginx's {@code escape=json} copies invalid UTF-8 from any client's headers into its log. Such bytes are decoded to
 * a lone surrogate and encoded back to 0xFF, so they invalidate a record only if they are part of its key.
 */
final class JsonRecordReader implements AutoCloseable {
    static final int MAX_NESTING_DEPTH = 64;

    /** Each costs an exception and a new parser, during which the I/O thread serves no other request. */
    private static final int MAX_SYNTAX_ERRORS = 50_000;

    private static final String INVALID_BYTES_MARK = "\uDC00";
    private static final Writer DISCARDED_TEXT = Writer.nullWriter();
    private static final int MAX_BYTES_PER_CHAR = 3;
    private static final int MAX_SOURCE_CHARS = EventBatch.MAX_SENDER_NAME_BYTES / MAX_BYTES_PER_CHAR;
    /** Jackson caches thousands of field names across requests. */
    private static final int MAX_FIELD_NAME_CHARS = 1024;

    private static final int MAX_SOURCES = 1024;
    private static final long MAX_OFFSET = 1L << 61;
    private static final JsonFactory FACTORY = JsonFactory.builder()
            .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS) // Python writes NaN and Infinity.
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(MAX_NESTING_DEPTH)
                    .maxNameLength(MAX_FIELD_NAME_CHARS)
                    .maxStringLength(BodyParser.MAX_LINE_BYTES)
                    .build())
            .build();

    private final String keyField;
    private final @Nullable SourceFields sourceFields;
    private final BatchBuilder builder;
    private final CharsetDecoder decoder = StandardCharsets.UTF_8
            .newDecoder()
            .onMalformedInput(CodingErrorAction.REPLACE)
            .replaceWith(INVALID_BYTES_MARK);
    private final CharsetEncoder encoder = StandardCharsets.UTF_8.newEncoder();
    private final LineFeeder lineFeeder = new LineFeeder(decoder);
    private @Nullable JsonParser lineParser;
    private int syntaxErrorCount;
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

    JsonRecordReader(IngestOptions options, BatchBuilder builder) {
        this.keyField = options.keyField();
        this.sourceFields = options.sourceFields();
        this.builder = builder;
    }

    /** Reads one line of NDJSON. A syntax error rejects this line only. */
    void readLine(int line, byte[] bytes, int start, int end) {
        int textStart = start;
        int textEnd = end;
        while (textStart < textEnd && isWhitespace(bytes[textStart])) {
            textStart++;
        }
        while (textStart < textEnd && isWhitespace(bytes[textEnd - 1])) {
            textEnd--;
        }
        if (textStart == textEnd) {
            return;
        }
        if (bytes[textStart] == '{' && bytes[textEnd - 1] == '}') {
            lineFeeder.setLine(bytes, textStart, textEnd);
            parseLine(line);
        } else {
            builder.rejectRecord(line, Rejection.INVALID_JSON.getDescription());
        }
    }

    /** Returns the line parser's buffers to Jackson's pool. */
    @Override
    public void close() {
        try {
            if (lineParser != null) {
                lineParser.close();
                lineParser = null;
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Reads arrays of records and records back to back. A syntax error is 400, as the next record cannot be found. */
    void readDocument(byte[] bytes, int start, int end) {
        var reader = new InputStreamReader(new ByteArrayInputStream(bytes, start, end - start), decoder);
        int recordNumber = 0;
        try (JsonParser json = FACTORY.createParser(reader)) {
            for (JsonToken token = json.nextToken(); token != null; token = json.nextToken()) {
                if (token != JsonToken.START_ARRAY) {
                    readRecord(json, ++recordNumber);
                    continue;
                }
                while (json.nextToken() != JsonToken.END_ARRAY) {
                    readRecord(json, ++recordNumber);
                }
            }
        } catch (JsonProcessingException e) {
            JsonLocation location = e.getLocation();
            String position =
                    location == null ? "" : " at line " + location.getLineNr() + ", column " + location.getColumnNr();
            throw new HttpException(400, "invalid_json", "invalid JSON" + position + ": " + e.getOriginalMessage());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static boolean isWhitespace(byte value) {
        return value == ' ' || value == '\t' || value == '\r';
    }

    private void parseLine(int line) {
        String detail = "text follows the object";
        try {
            if (lineParser == null) {
                lineParser = FACTORY.createParser(lineFeeder);
            }
            lineParser.nextToken();
            readFields(lineParser);
            if (!lineFeeder.hasRemaining() && lineParser.releaseBuffered(DISCARDED_TEXT) == 0) {
                addRecord(line);
                return;
            }
        } catch (IOException e) {
            detail = e instanceof JsonProcessingException syntax ? syntax.getOriginalMessage() : e.getMessage();
        }
        if (++syntaxErrorCount > MAX_SYNTAX_ERRORS) {
            throw new HttpException(
                    400,
                    "invalid_json",
                    "more than " + MAX_SYNTAX_ERRORS + " objects have syntax errors; line " + line + ": " + detail);
        }
        builder.rejectRecord(line, Rejection.INVALID_JSON.getDescription() + ": " + detail);
        close(); // The parser is inside the invalid record, so the next line needs a new one.
    }

    private void readRecord(JsonParser json, int recordNumber) throws IOException {
        if (json.hasToken(JsonToken.START_OBJECT)) {
            readFields(json);
            addRecord(recordNumber);
        } else {
            json.skipChildren();
            builder.rejectRecord(recordNumber, Rejection.INVALID_JSON.getDescription());
        }
    }

    private void readFields(JsonParser json) throws IOException {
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

    /** Returns the current token if it is an integer of at most {@link #MAX_OFFSET}, otherwise -1. */
    private static long readOffset(JsonParser json) throws IOException {
        boolean isLong =
                json.hasToken(JsonToken.VALUE_NUMBER_INT) && json.getNumberType() != JsonParser.NumberType.BIG_INTEGER;
        return isLong && json.getLongValue() <= MAX_OFFSET ? json.getLongValue() : -1;
    }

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

    private void addRecord(int line) {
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
