package io.edgetopk.site.ingest.otlp;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import it.unimi.dsi.fastutil.io.FastByteArrayInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PushbackReader;
import java.io.Reader;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CharsetEncoder;
import java.nio.charset.CodingErrorAction;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Reads OTLP's JSON encoding. */
final class JsonCursor implements OtlpCursor {
    /** Stands for invalid UTF-8 in the body, and becomes {@link #INVALID_BYTE} like any unpaired surrogate. */
    private static final String INVALID_CHARACTER = "\uDBFF";

    /** The record parser rejects a record whose key contains it. */
    private static final byte INVALID_BYTE = (byte) 0xFF;

    private static final int MAX_QUOTED_NAME_LENGTH = 64;

    private final JsonParser parser;
    private final CharsetEncoder encoder = StandardCharsets.UTF_8.newEncoder();
    private @Nullable String unknownName;

    JsonCursor(JsonParser parser) throws IOException {
        this.parser = parser;
        if (parser.nextToken() != JsonToken.START_OBJECT) {
            throw new IOException("the body is not a JSON object");
        }
    }

    /** Returns the text of {@code body}, so that invalid UTF-8 affects only the string that has it. */
    static Reader openReader(ByteBuffer body) throws IOException {
        CharsetDecoder decoder = StandardCharsets.UTF_8
                .newDecoder()
                .onMalformedInput(CodingErrorAction.REPLACE)
                .replaceWith(INVALID_CHARACTER);
        var input = new FastByteArrayInputStream(body.array(), body.arrayOffset() + body.position(), body.remaining());
        var reader = new PushbackReader(new InputStreamReader(input, decoder));
        int first = reader.read();
        if (first >= 0 && first != '\uFEFF') {
            reader.unread(first);
        }
        return reader;
    }

    @Override
    public @Nullable OtlpField nextField(OtlpField... candidates) throws IOException {
        unknownName = null;
        for (JsonToken token = parser.nextToken(); token != JsonToken.END_OBJECT; token = parser.nextToken()) {
            if (token == JsonToken.START_OBJECT) { // The next element of a repeated field.
                return findField(
                        parser.getParsingContext().getParent().getParent().getCurrentName(), candidates);
            } else if (token == JsonToken.FIELD_NAME) {
                OtlpField field = findField(parser.currentName(), candidates);
                unknownName = field == null ? parser.currentName() : unknownName;
                JsonToken value = parser.nextToken();
                if (field == null || field.type == OtlpField.Type.IGNORED || value == JsonToken.VALUE_NULL) {
                    parser.skipChildren();
                } else if (value.isStructStart() != (field.type == OtlpField.Type.MESSAGE)) {
                    throw new IOException(field.jsonName + " has a value of the wrong type");
                } else if (value != JsonToken.START_ARRAY) {
                    return field;
                }
            } else if (token != JsonToken.END_ARRAY) {
                throw new IOException("an element of a repeated field is not an object");
            }
        }
        if (parser.getParsingContext().inRoot() && parser.nextToken() != null) {
            throw new IOException("text follows the request's object");
        }
        return null;
    }

    @Override
    public @Nullable String getUnknownField() {
        return unknownName == null
                ? null
                : "'" + unknownName.substring(0, Math.min(unknownName.length(), MAX_QUOTED_NAME_LENGTH)) + "'";
    }

    /** {@link String#getBytes} would replace an unpaired surrogate with a valid character. */
    @Override
    public byte[] readString() throws IOException {
        String text = parser.getText();
        // It has the right length, because each replacement is one byte.
        ByteBuffer bytes = ByteBuffer.wrap(text.getBytes(StandardCharsets.UTF_8));
        CharBuffer characters = CharBuffer.wrap(parser.getTextCharacters(), parser.getTextOffset(), text.length());
        encoder.reset();
        while (encoder.encode(characters, bytes, /* endOfInput= */ true).isError()) {
            characters.get();
            bytes.put(INVALID_BYTE);
        }
        return bytes.array();
    }

    @Override
    public String readScalar(OtlpField field) throws IOException {
        return switch (field.type) {
            case DOUBLE -> OtlpNumbers.normalizeDouble(parser.getText());
            case INTEGER, FIXED_INTEGER -> OtlpNumbers.normalizeInteger(parser.getText());
            default -> parser.getText();
        };
    }

    private static @Nullable OtlpField findField(String name, OtlpField... candidates) {
        for (OtlpField field : candidates) {
            if (field.jsonName.equals(name) || field.protobufName.equals(name)) {
                return field;
            }
        }
        return null;
    }
}
