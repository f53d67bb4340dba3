package io.edgetopk.site.ingest.otlp;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Reads OTLP's JSON encoding. */
final class JsonCursor implements OtlpCursor {
    private final JsonParser parser;

    JsonCursor(JsonParser parser) throws IOException {
        this.parser = parser;
        if (parser.nextToken() != JsonToken.START_OBJECT) {
            throw new IOException("the body is not a JSON object");
        }
    }

    @Override
    public @Nullable OtlpField nextField(OtlpField... candidates) throws IOException {
        for (JsonToken token = parser.nextToken(); token != JsonToken.END_OBJECT; token = parser.nextToken()) {
            if (token == JsonToken.START_OBJECT) { // The next element of a repeated field.
                return findField(
                        parser.getParsingContext().getParent().getParent().getCurrentName(), candidates);
            } else if (token == JsonToken.FIELD_NAME) {
                OtlpField field = findField(parser.currentName(), candidates);
                JsonToken value = parser.nextToken();
                if (field == null || value == JsonToken.VALUE_NULL) {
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

    /** Throws for an unpaired surrogate, which {@link String#getBytes} would replace. */
    @Override
    public byte[] readString() throws IOException {
        ByteBuffer encoded = StandardCharsets.UTF_8.newEncoder().encode(CharBuffer.wrap(parser.getText()));
        byte[] bytes = new byte[encoded.remaining()];
        encoded.get(bytes);
        return bytes;
    }

    @Override
    public String readScalar(OtlpField field) throws IOException {
        return parser.getText();
    }

    private static @Nullable OtlpField findField(String name, OtlpField... candidates) {
        for (OtlpField field : candidates) {
            if (field.jsonName.equals(name)) {
                return field;
            }
        }
        return null;
    }
}
