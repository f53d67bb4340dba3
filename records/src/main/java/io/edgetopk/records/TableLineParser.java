package io.edgetopk.records;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses CSV or TSV under a {@link TableHeader}. A record is one line. */
final class TableLineParser implements LineParser {
    private final ParsedRecord record;
    private final TableHeader header;
    private final List<String> requiredNames;

    /** The index of the requested field that each column sets, or -1. */
    private int[] fieldIndexes = {};

    TableLineParser(LogFormat format, ParsedRecord record) {
        this.record = record;
        header = new TableHeader(format);
        requiredNames = format.requiresKey() ? format.getKeyFields() : List.of();
    }

    @Override
    public boolean readDirective(byte[] line, int start, int end) {
        if (!header.readHeader(line, start, end)) {
            return false;
        }
        List<String> names = header.getCheckedNames();
        for (String name : requiredNames) {
            if (!names.contains(name)) {
                throw new InvalidInputException("the header has no column '" + name + "'; its columns are " + names
                        + describeOtherSeparator(names));
            }
        }
        fieldIndexes = names.stream().mapToInt(record::findIndex).toArray();
        return true;
    }

    private static String describeOtherSeparator(List<String> names) {
        return names.size() == 1 && names.get(0).chars().anyMatch(character -> ",\t;|".indexOf(character) >= 0)
                ? ". Check the separator: format csv needs commas, and tsv needs tabs"
                : "";
    }

    @Override
    public @Nullable Rejection parseLine(byte[] line, int start, int end) {
        int valueStart = start;
        for (int fieldIndex : fieldIndexes) {
            int valueEnd = valueStart > end ? -1 : header.findValueEnd(line, valueStart, end);
            if (valueEnd < 0) {
                return Rejection.INVALID_COLUMNS;
            } else if (fieldIndex >= 0 && header.isQuoted(line, valueStart, end)) {
                setUnquotedField(fieldIndex, line, valueStart + 1, valueEnd - 1);
            } else {
                record.setField(fieldIndex, line, valueStart, valueEnd);
            }
            valueStart = valueEnd + 1;
        }
        return valueStart <= end ? Rejection.INVALID_COLUMNS : null;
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
