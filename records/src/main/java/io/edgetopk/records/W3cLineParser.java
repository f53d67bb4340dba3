package io.edgetopk.records;

import static io.edgetopk.records.ByteArrays.find;

import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses the W3C extended log format. Values are separated by tabs, as CloudFront writes, or else by spaces, as IIS does. */
final class W3cLineParser implements LineParser {
    private static final byte[] FIELDS_DIRECTIVE = "#Fields:".getBytes(StandardCharsets.US_ASCII);

    private final ParsedRecord record;
    private final boolean needsTime;
    private @Nullable AccessColumns columns;

    W3cLineParser(ParsedRecord record, boolean needsTime) {
        this.record = record;
        this.needsTime = needsTime;
    }

    static boolean isFieldsDirective(byte[] line, int start, int end) {
        return ByteArrays.startsWith(line, start, end, FIELDS_DIRECTIVE);
    }

    @Override
    public boolean readDirective(byte[] line, int start, int end) {
        if (line[start] != '#') {
            return false;
        }
        if (isFieldsDirective(line, start, end)) {
            String names = LogFormat.decodeHeader(line, start, end).substring(FIELDS_DIRECTIVE.length);
            columns = new AccessColumns(List.of(names.strip().split("\\s+", -1)), FormatType.W3C, record, needsTime);
        }
        return true;
    }

    @Override
    public @Nullable Rejection parseLine(byte[] line, int start, int end) {
        if (columns == null) {
            return Rejection.MISSING_HEADER;
        }
        char separator = find(line, start, end, '\t') < end ? '\t' : ' ';
        int valueStart = start;
        for (int column = 0; column < columns.getColumnCount(); column++) {
            if (valueStart > end) {
                return Rejection.INVALID_COLUMNS;
            }
            int quote = ByteArrays.isAt(line, valueStart, end, '"') ? findClosingQuote(line, valueStart, end) : end;
            boolean isQuoted = quote < end && (quote + 1 == end || line[quote + 1] == separator);
            int valueEnd = isQuoted ? quote : find(line, valueStart, end, separator);
            columns.setValue(column, isQuoted ? valueStart + 1 : valueStart, valueEnd);
            valueStart = valueEnd + (isQuoted ? 2 : 1);
        }
        return valueStart < end ? Rejection.INVALID_COLUMNS : columns.fillRecord(line);
    }

    /** Finds the end of a string in which a quote is written twice, as in CSV. */
    static int findClosingQuote(byte[] line, int openingQuote, int end) {
        int index = find(line, openingQuote + 1, end, '"');
        while (ByteArrays.isAt(line, index + 1, end, '"')) {
            index = find(line, index + 2, end, '"');
        }
        return index;
    }
}
