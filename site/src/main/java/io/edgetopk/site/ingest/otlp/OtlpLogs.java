package io.edgetopk.site.ingest.otlp;

import static io.edgetopk.site.ingest.otlp.OtlpField.ATTRIBUTES;
import static io.edgetopk.site.ingest.otlp.OtlpField.BODY;
import static io.edgetopk.site.ingest.otlp.OtlpField.BOOL_VALUE;
import static io.edgetopk.site.ingest.otlp.OtlpField.DOUBLE_VALUE;
import static io.edgetopk.site.ingest.otlp.OtlpField.INT_VALUE;
import static io.edgetopk.site.ingest.otlp.OtlpField.KEY;
import static io.edgetopk.site.ingest.otlp.OtlpField.KVLIST_VALUE;
import static io.edgetopk.site.ingest.otlp.OtlpField.KVLIST_VALUES;
import static io.edgetopk.site.ingest.otlp.OtlpField.LOG_RECORDS;
import static io.edgetopk.site.ingest.otlp.OtlpField.OBSERVED_TIME;
import static io.edgetopk.site.ingest.otlp.OtlpField.RESOURCE;
import static io.edgetopk.site.ingest.otlp.OtlpField.RESOURCE_ATTRIBUTES;
import static io.edgetopk.site.ingest.otlp.OtlpField.RESOURCE_LOGS;
import static io.edgetopk.site.ingest.otlp.OtlpField.SCOPE_LOGS;
import static io.edgetopk.site.ingest.otlp.OtlpField.SEVERITY_TEXT;
import static io.edgetopk.site.ingest.otlp.OtlpField.STRING_VALUE;
import static io.edgetopk.site.ingest.otlp.OtlpField.TIME;
import static io.edgetopk.site.ingest.otlp.OtlpField.VALUE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import io.edgetopk.transport.http.HttpException;
import it.unimi.dsi.fastutil.io.FastByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Converts an {@code ExportLogsServiceRequest} to NDJSON, for the record parser. A log record becomes an object with the
 * attributes of its resource, then its own attributes, {@code body}, {@code severity_text} and {@link #TIME_FIELD}. The
 * entries of a map get dotted names. Arrays and bytes are left out.
 */
public final class OtlpLogs {
    /** The event's time, or else the time at which it was observed. */
    public static final String TIME_FIELD = "time_unix_nano";

    /** The limit of the record parser, which would reject the whole record. It also bounds the nesting of maps. */
    private static final int MAX_NAME_BYTES = 1024;

    private static final JsonFactory FACTORY = JsonFactory.builder()
            .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
            .build();

    private interface FieldConsumer {
        void acceptField(String name, byte[] value) throws IOException;
    }

    private final FastByteArrayOutputStream output = new FastByteArrayOutputStream();
    private final OtlpCursor cursor;
    private final JsonGenerator json;
    private final IntConsumer sizeListener;
    private int heldAttributeBytes;

    private OtlpLogs(OtlpCursor cursor, IntConsumer sizeListener) throws IOException {
        this.cursor = cursor;
        this.sizeListener = sizeListener;
        json = FACTORY.createGenerator((OutputStream) output).setRootValueSeparator(null);
    }

    /** Throws 400 if {@code body} is invalid. {@code sizeListener} is told each new size in bytes, and may throw. */
    public static ByteBuffer convertToJsonLines(ByteBuffer body, boolean isJson, IntConsumer sizeListener) {
        try {
            if (!isJson) {
                return new OtlpLogs(new ProtobufCursor(body), sizeListener).convertRequest();
            }
            try (JsonParser parser =
                    FACTORY.createParser(body.array(), body.arrayOffset() + body.position(), body.remaining())) {
                return new OtlpLogs(new JsonCursor(parser), sizeListener).convertRequest();
            }
        } catch (IOException e) {
            String cause = e instanceof JsonProcessingException syntax ? syntax.getOriginalMessage() : e.getMessage();
            throw new HttpException(400, "invalid_body", "the body is not an OTLP logs request: " + cause);
        }
    }

    private ByteBuffer convertRequest() throws IOException {
        while (cursor.nextField(RESOURCE_LOGS) != null) {
            convertResourceLogs();
        }
        json.close();
        return ByteBuffer.wrap(output.array, 0, output.length);
    }

    private void convertResourceLogs() throws IOException {
        Map<String, byte[]> resourceAttributes = new LinkedHashMap<>();
        heldAttributeBytes = 0;
        boolean hasRecords = false;
        for (OtlpField field; (field = cursor.nextField(RESOURCE, SCOPE_LOGS)) != null; ) {
            if (field == RESOURCE && hasRecords) {
                throw new IOException("resource must precede scope_logs");
            }
            while (field == RESOURCE && cursor.nextField(RESOURCE_ATTRIBUTES) != null) {
                readKeyValue("", (name, value) -> {
                    resourceAttributes.put(name, value);
                    heldAttributeBytes += MAX_NAME_BYTES + value.length;
                    sizeListener.accept(output.length + heldAttributeBytes);
                });
            }
            while (field == SCOPE_LOGS && cursor.nextField(LOG_RECORDS) != null) {
                hasRecords = true;
                convertRecord(resourceAttributes);
            }
        }
    }

    private void convertRecord(Map<String, byte[]> resourceAttributes) throws IOException {
        json.writeStartObject();
        for (Map.Entry<String, byte[]> attribute : resourceAttributes.entrySet()) {
            writeField(attribute.getKey(), attribute.getValue());
        }
        String time = null;
        for (OtlpField field;
                (field = cursor.nextField(TIME, OBSERVED_TIME, SEVERITY_TEXT, BODY, ATTRIBUTES)) != null; ) {
            switch (field) {
                case BODY -> readValue("body", this::writeField);
                case ATTRIBUTES -> readKeyValue("", this::writeField);
                case SEVERITY_TEXT -> writeField("severity_text", cursor.readString());
                default -> {
                    String value = cursor.readScalar(field);
                    time = !value.equals("0") && (time == null || field == TIME) ? value : time;
                }
            }
        }
        if (time != null) {
            json.writeStringField(TIME_FIELD, time);
        }
        json.writeEndObject();
        json.writeRaw('\n');
        sizeListener.accept(output.length + heldAttributeBytes);
    }

    private void readKeyValue(String namePrefix, FieldConsumer consumer) throws IOException {
        String name = null;
        for (OtlpField field; (field = cursor.nextField(KEY, VALUE)) != null; ) {
            if (field == KEY) {
                name = namePrefix + new String(cursor.readString(), UTF_8);
            } else {
                readValue(name != null && name.getBytes(UTF_8).length <= MAX_NAME_BYTES ? name : null, consumer);
            }
        }
    }

    /** Skips the value if {@code name} is null. */
    private void readValue(@Nullable String name, FieldConsumer consumer) throws IOException {
        if (name == null) {
            cursor.nextField();
            return;
        }
        for (OtlpField field;
                (field = cursor.nextField(STRING_VALUE, INT_VALUE, BOOL_VALUE, DOUBLE_VALUE, KVLIST_VALUE)) != null; ) {
            if (field == STRING_VALUE) {
                consumer.acceptField(name, cursor.readString());
            } else if (field != KVLIST_VALUE) {
                consumer.acceptField(name, cursor.readScalar(field).getBytes(UTF_8));
            }
            while (field == KVLIST_VALUE && cursor.nextField(KVLIST_VALUES) != null) {
                readKeyValue(name + ".", consumer);
            }
        }
    }

    private void writeField(String name, byte[] value) throws IOException {
        sizeListener.accept(output.length + heldAttributeBytes + value.length);
        json.writeFieldName(name);
        json.writeUTF8String(value, 0, value.length);
    }
}
