package io.edgetopk.client.format;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CharsetEncoder;
import java.nio.charset.CodingErrorAction;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Joins named fields of a JSON object into the key. The name {@code a.b} matches the field {@code b} of the object
 * {@code a}, and also a field named {@code a.b}. A value is a string, or a number as written.
 */
public final class JsonLineParser extends KeyParser {
    private static final int MAX_NESTING_DEPTH = 64;

    /**
     * nginx's {@code escape=json} passes invalid UTF-8 through, for example in a user agent. It is decoded to an unpaired
     * surrogate, which fails to encode, so that it rejects the line only if it is in the key.
     */
    private static final String INVALID_BYTE_REPLACEMENT = "\uDC00";

    private final JsonFactory factory = JsonFactory.builder()
            .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(MAX_NESTING_DEPTH)
                    .build())
            .build();
    private final CharsetDecoder decoder = StandardCharsets.UTF_8
            .newDecoder()
            .onMalformedInput(CodingErrorAction.REPLACE)
            .replaceWith(INVALID_BYTE_REPLACEMENT);
    private final CharsetEncoder encoder = StandardCharsets.UTF_8.newEncoder();
    private final List<String> fieldNames;
    private final String separator;
    private final @Nullable String[] values;
    private CharBuffer text = CharBuffer.allocate(0);

    public JsonLineParser(List<String> fieldNames, String separator) {
        if (fieldNames.isEmpty() || Set.copyOf(fieldNames).size() < fieldNames.size()) {
            throw new IllegalArgumentException("key fields " + fieldNames + " must be one or more distinct names");
        }
        this.fieldNames = List.copyOf(fieldNames);
        this.separator = separator;
        this.values = new String[fieldNames.size()];
    }

    @Override
    public @Nullable Rejection parse(byte[] line, int start, int end) {
        if (text.capacity() < end - start) {
            text = CharBuffer.allocate(2 * (end - start));
        }
        decoder.reset().decode(ByteBuffer.wrap(line, start, end - start), text.clear(), true);
        Arrays.fill(values, null);
        try (JsonParser parser = factory.createParser(text.array(), 0, text.position())) {
            if (parser.nextToken() != JsonToken.START_OBJECT) {
                return Rejection.INVALID_JSON;
            }
            readObject(parser, "");
            if (parser.nextToken() != null) {
                return Rejection.INVALID_JSON;
            }
        } catch (IOException e) {
            return Rejection.INVALID_JSON;
        }
        if (Arrays.asList(values).contains(null)) {
            return Rejection.MISSING_FIELD;
        }
        try {
            ByteBuffer key = encoder.encode(
                    CharBuffer.wrap(String.join(separator, values).toCharArray()));
            setKey(key.array(), key.arrayOffset(), key.arrayOffset() + key.limit());
            return null;
        } catch (CharacterCodingException e) {
            return Rejection.KEY_NOT_UTF8;
        }
    }

    private void readObject(JsonParser parser, String namePrefix) throws IOException {
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            String fullName = namePrefix.isEmpty() ? name : namePrefix + name;
            JsonToken token = parser.nextToken();
            int index = fieldNames.indexOf(fullName);
            if (index >= 0 && (token == JsonToken.VALUE_STRING || token.isNumeric())) {
                values[index] = parser.getText();
            } else if (token == JsonToken.START_OBJECT && isKeyFieldPrefix(fullName + ".")) {
                readObject(parser, fullName + ".");
            } else {
                parser.skipChildren();
            }
        }
    }

    private boolean isKeyFieldPrefix(String prefix) {
        return fieldNames.stream().anyMatch(name -> name.startsWith(prefix));
    }
}
