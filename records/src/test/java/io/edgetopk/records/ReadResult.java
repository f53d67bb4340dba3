package io.edgetopk.records;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Describes each record as its fields joined by {@code ;}, and each invalid line as the name of its rejection. An absent
 * field is {@code ABSENT}, and the field {@code TIME} is the event time. Text has one character a byte.
 */
final class ReadResult implements RecordHandler {
    private final List<String> fieldNames;
    private final List<String> rows = new ArrayList<>();

    private ReadResult(List<String> fieldNames) {
        this.fieldNames = fieldNames;
    }

    static List<String> readText(String query, String text, String... fieldNames) {
        return readText(LogFormat.fromQuery(query), text, fieldNames);
    }

    /** The text is surrounded by other bytes, which a parser must not read. */
    static List<String> readText(LogFormat format, String text, String... fieldNames) {
        String padding = "[1] \"GET /outside HTTP/1.1\" 200 \\";
        var result = new ReadResult(fieldNames.length == 0 ? List.of("key") : List.of(fieldNames));
        new RecordReader(format, result.fieldNames)
                .readLines(
                        (padding + text + padding).getBytes(ISO_8859_1),
                        padding.length(),
                        padding.length() + text.length(),
                        result);
        return result.rows;
    }

    /** The text fills its array, so a parser that reads past it throws. */
    static List<String> readUnpadded(LogFormat format, String text, String... fieldNames) {
        var result = new ReadResult(List.of(fieldNames));
        new RecordReader(format, result.fieldNames).readLines(text.getBytes(ISO_8859_1), 0, text.length(), result);
        return result.rows;
    }

    @Override
    public void handleRecord(int line, ParsedRecord record) {
        rows.add(fieldNames.stream().map(name -> describeField(record, name)).collect(Collectors.joining(";")));
    }

    @Override
    public void handleRejection(int line, Rejection cause) {
        rows.add(cause.name());
    }

    private static String describeField(ParsedRecord record, String name) {
        if (name.equals("TIME")) {
            long timeMs = record.getTimeMs();
            if (timeMs == ParsedRecord.UNREADABLE_TIME) {
                return "UNREADABLE";
            }
            return timeMs == ParsedRecord.NO_TIME
                    ? "ABSENT"
                    : Instant.ofEpochMilli(timeMs).toString();
        }
        int index = record.findIndex(name);
        if (!record.has(index)) {
            return "ABSENT";
        }
        int start = record.getStart(index);
        return new String(record.getBytes(index), start, record.getEnd(index) - start, ISO_8859_1);
    }
}
