package io.edgetopk.records;

import static io.edgetopk.records.ByteArrays.find;
import static io.edgetopk.records.ByteArrays.isAt;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Parses CSV, quoted as in RFC 4180, or TSV, which has no quotes. A record is one line. The first line names the columns,
 * and is skipped where it recurs, as in concatenated files.
 */
final class TableLineParser implements LineParser {
    private final ParsedRecord record;
    private final char separator;
    private final List<String> requiredNames;
    private byte @Nullable [] header;

    /** The index of the requested field that each column sets, or -1. */
    private int[] fieldIndexes = {};

    TableLineParser(char separator, List<String> requiredNames, ParsedRecord record) {
        this.record = record;
        this.separator = separator;
        this.requiredNames = requiredNames;
    }

    @Override
    public boolean readDirective(byte[] line, int start, int end) {
        if (header != null) {
            return Arrays.equals(line, start, end, header, 0, header.length);
        }
        header = LogFormat.decodeHeader(line, start, end).getBytes(StandardCharsets.UTF_8);
        List<String> names = new ArrayList<>();
        for (int valueStart = start; valueStart <= end; ) {
            int valueEnd = findValueEnd(line, valueStart, end);
            if (valueEnd < 0) {
                throw new InvalidInputException("the header has an unclosed quote in column " + (names.size() + 1));
            }
            String name = new String(line, valueStart, valueEnd - valueStart, StandardCharsets.UTF_8);
            if (name.startsWith(" ")) {
                throw new InvalidInputException(
                        "the header has a space before '" + name.strip()
                                + "', so the values probably have one too, which would be part of the keys; remove the padding");
            }
            boolean isQuoted = isQuoted(line, valueStart, end);
            names.add((isQuoted ? name.substring(1, name.length() - 1).replace("\"\"", "\"") : name).strip());
            valueStart = valueEnd + 1;
        }
        for (String name : requiredNames) {
            if (!names.contains(name)) {
                throw new InvalidInputException("the header has no column '" + name + "'; its columns are " + names);
            }
        }
        fieldIndexes = names.stream().mapToInt(record::findIndex).toArray();
        return true;
    }

    @Override
    public @Nullable Rejection parseLine(byte[] line, int start, int end) {
        int valueStart = start;
        for (int fieldIndex : fieldIndexes) {
            int valueEnd = valueStart > end ? -1 : findValueEnd(line, valueStart, end);
            if (valueEnd < 0) {
                return Rejection.INVALID_COLUMNS;
            } else if (fieldIndex >= 0 && isQuoted(line, valueStart, end)) {
                setUnquotedField(fieldIndex, line, valueStart + 1, valueEnd - 1);
            } else {
                record.setField(fieldIndex, line, valueStart, valueEnd);
            }
            valueStart = valueEnd + 1;
        }
        return valueStart <= end ? Rejection.INVALID_COLUMNS : null;
    }

    /** Returns the index of the separator after the value, {@code end} for the last value, or -1 for a wrong quote. */
    private int findValueEnd(byte[] line, int start, int end) {
        if (!isQuoted(line, start, end)) {
            return find(line, start, end, separator);
        }
        int valueEnd = W3cLineParser.findClosingQuote(line, start, end) + 1;
        return valueEnd == end || isAt(line, valueEnd, end, separator) ? valueEnd : -1;
    }

    private boolean isQuoted(byte[] line, int start, int end) {
        return separator == ',' && isAt(line, start, end, '"');
    }

    private void setUnquotedField(int fieldIndex, byte[] line, int start, int end) {
        int valueStart = record.allocateScratch(end - start);
        byte[] value = record.getScratch();
        int valueEnd = valueStart;
        for (int index = start; index < end; index += line[index] == '"' ? 2 : 1) {
            value[valueEnd++] = line[index];
        }
        record.setField(fieldIndex, value, valueStart, valueEnd);
    }
}
