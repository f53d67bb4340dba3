package io.edgetopk.site.ingest.otlp;

import static io.edgetopk.site.ingest.otlp.OtlpField.ARRAY_VALUE;
import static io.edgetopk.site.ingest.otlp.OtlpField.ATTRIBUTES;
import static io.edgetopk.site.ingest.otlp.OtlpField.BODY;
import static io.edgetopk.site.ingest.otlp.OtlpField.BOOL_VALUE;
import static io.edgetopk.site.ingest.otlp.OtlpField.DOUBLE_VALUE;
import static io.edgetopk.site.ingest.otlp.OtlpField.INT_VALUE;
import static io.edgetopk.site.ingest.otlp.OtlpField.KEY;
import static io.edgetopk.site.ingest.otlp.OtlpField.KVLIST_VALUE;
import static io.edgetopk.site.ingest.otlp.OtlpField.LOG_RECORDS;
import static io.edgetopk.site.ingest.otlp.OtlpField.OBSERVED_TIME;
import static io.edgetopk.site.ingest.otlp.OtlpField.RESOURCE;
import static io.edgetopk.site.ingest.otlp.OtlpField.RESOURCE_ATTRIBUTES;
import static io.edgetopk.site.ingest.otlp.OtlpField.RESOURCE_LOGS;
import static io.edgetopk.site.ingest.otlp.OtlpField.SCHEMA_URL;
import static io.edgetopk.site.ingest.otlp.OtlpField.SCOPE;
import static io.edgetopk.site.ingest.otlp.OtlpField.SCOPE_LOGS;
import static io.edgetopk.site.ingest.otlp.OtlpField.SEVERITY_TEXT;
import static io.edgetopk.site.ingest.otlp.OtlpField.STRING_VALUE;
import static io.edgetopk.site.ingest.otlp.OtlpField.TIME;
import static io.edgetopk.site.ingest.otlp.OtlpField.VALUE;
import static io.edgetopk.site.ingest.otlp.OtlpField.VALUES;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import io.edgetopk.transport.http.HttpException;
import it.unimi.dsi.fastutil.io.FastByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Converts an {@code ExportLogsServiceRequest} to NDJSON, for the record parser. A log record becomes an object with the
 * attributes of its resource, then its own attributes, {@code body}, {@code severity_text} and {@link #TIME_FIELD}. The
 * entries of a map and the elements of an array get dotted names. Bytes and values that are nested too deeply are left
 * out, and so is every field that is not requested: a resource can be far larger than its records. The fields of a message may come in any order.
 */
public final class OtlpLogs {
    /** The event's time, or else the time at which it was observed. */
    public static final String TIME_FIELD = "time_unix_nano";

    private static final int MAX_NESTING_DEPTH = 64;

    private static final int BYTES_PER_HELD_OBJECT = 96;

    private static final JsonFactory FACTORY = JsonFactory.builder()
            .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS) // Python writes NaN and Infinity.
            .build();

    /**
     * The records of a request, one JSON object a line.
     *
     * @param isUnique true if the {@link RecordTimes} show that only a retry has the same body
     * @param warning names an unknown field that may have held records
     */
    public record Conversion(ByteBuffer lines, boolean isUnique, Optional<String> warning) {}

    private final RecordTimes times = new RecordTimes();
    private final FastByteArrayOutputStream output = new FastByteArrayOutputStream();
    private final OtlpCursor cursor;
    private final JsonGenerator json;
    private final Set<String> fieldNames;
    private final IntConsumer sizeListener;

    /** Each field name, and each of its ends that follows a dot. Only those can be a map's entry that is needed. */
    private final Set<String> nameSuffixes = new HashSet<>();

    /** The records of the current resource, which can follow them. */
    private final List<Map<String, byte[]>> heldRecords = new ArrayList<>();

    private int heldBytes;
    private @Nullable String warning;

    private OtlpLogs(OtlpCursor cursor, Set<String> fieldNames, IntConsumer sizeListener) throws IOException {
        this.cursor = cursor;
        this.fieldNames = fieldNames;
        this.sizeListener = sizeListener;
        json = FACTORY.createGenerator((OutputStream) output).setRootValueSeparator(null);
        for (String name : fieldNames) {
            nameSuffixes.add(name);
            for (int dot = name.indexOf('.'); dot >= 0; dot = name.indexOf('.', dot + 1)) {
                nameSuffixes.add(name.substring(dot + 1));
            }
        }
    }

    /** Throws 400 if {@code body} is invalid. {@code sizeListener} is told each new size in bytes, and may throw. */
    public static Conversion convertToJsonLines(
            ByteBuffer body, boolean isJson, Set<String> fieldNames, IntConsumer sizeListener) {
        try {
            if (!isJson) {
                return new OtlpLogs(new ProtobufCursor(body), fieldNames, sizeListener).convertRequest();
            }
            try (JsonParser parser = FACTORY.createParser(JsonCursor.openReader(body))) {
                return new OtlpLogs(new JsonCursor(parser), fieldNames, sizeListener).convertRequest();
            }
        } catch (IOException e) {
            String cause = e instanceof JsonProcessingException syntax ? syntax.getOriginalMessage() : e.getMessage();
            throw new HttpException(400, "invalid_body", "the body is not an OTLP logs request: " + cause);
        }
    }

    private Conversion convertRequest() throws IOException {
        boolean hasResourceLogs = false;
        while (cursor.nextField(RESOURCE_LOGS) != null) {
            hasResourceLogs = true;
            convertResourceLogs();
        }
        checkHasContent(hasResourceLogs, RESOURCE_LOGS, cursor.getUnknownField());
        json.close();
        return new Conversion(
                ByteBuffer.wrap(output.array, 0, output.length), times.isRequestUnique(), Optional.ofNullable(warning));
    }

    private void convertResourceLogs() throws IOException {
        Map<String, byte[]> resource = null;
        boolean hasScopeLogs = false;
        String unknownField = null;
        OtlpField field;
        do {
            field = cursor.nextField(RESOURCE, SCOPE_LOGS, SCHEMA_URL);
            unknownField = unknownField == null ? cursor.getUnknownField() : unknownField;
            if (field == RESOURCE) {
                resource = resource == null ? new LinkedHashMap<>() : resource;
                while (cursor.nextField(RESOURCE_ATTRIBUTES) != null) {
                    readKeyValue(resource, 0);
                }
            } else if (field == SCOPE_LOGS) {
                hasScopeLogs = true;
                convertScopeLogs(resource);
            }
        } while (field != null);
        checkHasContent(hasScopeLogs, SCOPE_LOGS, unknownField);
        writeHeldRecords(resource == null ? Map.of() : resource);
    }

    /** {@code resource} is null if it has not been read yet. */
    private void convertScopeLogs(@Nullable Map<String, byte[]> resource) throws IOException {
        boolean hasRecords = false;
        while (cursor.nextField(LOG_RECORDS, SCOPE, SCHEMA_URL) != null) {
            hasRecords = true;
            Map<String, byte[]> record = readRecord();
            if (resource == null) {
                holdRecord(record);
            } else {
                writeHeldRecords(resource);
                writeRecord(resource, record);
            }
        }
        checkHasContent(hasRecords, LOG_RECORDS, cursor.getUnknownField());
    }

    /** OTLP has receivers ignore unknown fields. One in the place of the records would lose them without a warning. */
    private void checkHasContent(boolean hasContent, OtlpField expected, @Nullable String unknownField) {
        if (!hasContent && unknownField != null) {
            warning =
                    "a message has no " + expected.jsonName + ", and the unknown field " + unknownField + " is ignored";
        }
    }

    private void holdRecord(Map<String, byte[]> record) {
        heldRecords.add(record);
        heldBytes += BYTES_PER_HELD_OBJECT;
        record.values().forEach(value -> heldBytes += BYTES_PER_HELD_OBJECT + value.length);
        sizeListener.accept(output.length + heldBytes);
    }

    private void writeHeldRecords(Map<String, byte[]> resource) throws IOException {
        heldBytes = 0;
        for (Map<String, byte[]> record : heldRecords) {
            writeRecord(resource, record);
        }
        heldRecords.clear();
    }

    private Map<String, byte[]> readRecord() throws IOException {
        Map<String, byte[]> record = new LinkedHashMap<>();
        String time = null;
        String observedTime = null;
        for (OtlpField field;
                (field = cursor.nextField(TIME, OBSERVED_TIME, SEVERITY_TEXT, BODY, ATTRIBUTES)) != null; ) {
            switch (field) {
                case BODY -> addEntries("body", readValue(0), record);
                case ATTRIBUTES -> readKeyValue(record, 0);
                case SEVERITY_TEXT -> record.put("severity_text", cursor.readString());
                default -> {
                    String value = cursor.readScalar(field);
                    if (!value.equals("0")) {
                        time = time == null || field == TIME ? value : time;
                        observedTime = field == OBSERVED_TIME ? value : observedTime;
                    }
                }
            }
        }
        if (time != null) {
            record.put(TIME_FIELD, time.getBytes(UTF_8));
            times.addTimes(time, observedTime);
        }
        return record;
    }

    private void readKeyValue(Map<String, byte[]> target, int depth) throws IOException {
        String key = "";
        Map<String, byte[]> entries = Map.of();
        for (OtlpField field; (field = cursor.nextField(KEY, VALUE)) != null; ) {
            if (field == KEY) {
                key = new String(cursor.readString(), UTF_8);
            } else {
                entries = readValue(depth);
            }
        }
        addEntries(key, entries, target);
    }

    /** Returns a scalar under the empty name, or the entries of a map or an array. */
    private Map<String, byte[]> readValue(int depth) throws IOException {
        if (depth > MAX_NESTING_DEPTH) {
            cursor.nextField(); // Without candidates it skips the whole value.
            return Map.of();
        }
        Map<String, byte[]> entries = Map.of();
        for (OtlpField field;
                (field = cursor.nextField(STRING_VALUE, INT_VALUE, BOOL_VALUE, DOUBLE_VALUE, KVLIST_VALUE, ARRAY_VALUE))
                        != null; ) {
            if (field == KVLIST_VALUE) {
                entries = new LinkedHashMap<>();
                while (cursor.nextField(VALUES) != null) {
                    readKeyValue(entries, depth + 1);
                }
            } else if (field == ARRAY_VALUE) {
                entries = readArray(depth);
            } else {
                entries = Map.of(
                        "",
                        field == STRING_VALUE
                                ? cursor.readString()
                                : cursor.readScalar(field).getBytes(UTF_8));
            }
        }
        return entries;
    }

    /** Returns the elements under their indexes, and an only scalar also under the empty name. */
    private Map<String, byte[]> readArray(int depth) throws IOException {
        Map<String, byte[]> entries = new LinkedHashMap<>();
        for (int index = 0; cursor.nextField(VALUES) != null; index++) {
            Map<String, byte[]> element = readValue(depth + 1);
            addEntries(Integer.toString(index), element, entries);
            if (index > 0) {
                entries.remove("");
            } else if (element.containsKey("")) {
                entries.put("", element.get(""));
            }
        }
        return entries;
    }

    private void addEntries(String key, Map<String, byte[]> entries, Map<String, byte[]> target) {
        entries.forEach((suffix, value) -> {
            String name = suffix.isEmpty() ? key : key + "." + suffix;
            if (nameSuffixes.contains(name)) {
                target.put(name, value);
            }
        });
    }

    private void writeRecord(Map<String, byte[]> resource, Map<String, byte[]> record) throws IOException {
        json.writeStartObject();
        for (Map<String, byte[]> fields : List.of(resource, record)) {
            for (Map.Entry<String, byte[]> field : fields.entrySet()) {
                if (fieldNames.contains(field.getKey())) {
                    sizeListener.accept(output.length + field.getValue().length);
                    json.writeFieldName(field.getKey());
                    json.writeUTF8String(field.getValue(), 0, field.getValue().length);
                }
            }
        }
        json.writeEndObject();
        json.writeRaw('\n');
        sizeListener.accept(output.length);
    }
}
