package io.edgetopk.site.ingest;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import io.edgetopk.client.format.Rejection;
import io.edgetopk.transport.http.HttpException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CodingErrorAction;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * Finds the JSON records in one request's body.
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
    /** Jackson caches thousands of field names across requests. */
    private static final int MAX_FIELD_NAME_CHARS = 1024;

    private static final JsonFactory FACTORY = JsonFactory.builder()
            .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS) // Python writes NaN and Infinity.
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(MAX_NESTING_DEPTH)
                    .maxNameLength(MAX_FIELD_NAME_CHARS)
                    .maxStringLength(BodyParser.MAX_LINE_BYTES)
                    .build())
            .build();

    private final BatchBuilder builder;
    private final JsonRecordFields fields;
    private final CharsetDecoder decoder = StandardCharsets.UTF_8
            .newDecoder()
            .onMalformedInput(CodingErrorAction.REPLACE)
            .replaceWith(INVALID_BYTES_MARK);
    private final LineFeeder lineFeeder = new LineFeeder(decoder);
    private @Nullable JsonParser lineParser;
    private int syntaxErrorCount;

    JsonRecordReader(IngestOptions options, BatchBuilder builder) {
        this.builder = builder;
        fields = new JsonRecordFields(options, builder);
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
            fields.readFields(lineParser);
            if (!lineFeeder.hasRemaining() && lineParser.releaseBuffered(DISCARDED_TEXT) == 0) {
                fields.addRecord(line);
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
            fields.readFields(json);
            fields.addRecord(recordNumber);
        } else {
            json.skipChildren();
            builder.rejectRecord(recordNumber, Rejection.INVALID_JSON.getDescription());
        }
    }
}
