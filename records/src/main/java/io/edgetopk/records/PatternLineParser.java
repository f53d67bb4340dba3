package io.edgetopk.records;

import static io.edgetopk.records.ByteArrays.find;
import static io.edgetopk.records.ByteArrays.isAt;
import static io.edgetopk.records.ByteArrays.startsWith;

import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * Parses lines of a {@link LinePattern}. A value ends where the next literal first occurs. Text after the last literal is
 * ignored, because vendors append fields to their formats.
 */
final class PatternLineParser implements LineParser {
    private static final int TIME_LOCAL_OFFSET_START = "08/Jan/2027:10:00:10 ".length();

    private final AccessColumns columns;
    private final byte[][] literals;
    private final boolean[] isListColumn;
    private final int timeLocalColumn;
    private final boolean hasPadding;

    /** {@code hasPadding} is true if values are aligned with leading spaces. */
    PatternLineParser(LinePattern pattern, boolean hasPadding, ParsedRecord record, boolean needsTime) {
        this.hasPadding = hasPadding;
        columns = new AccessColumns(pattern.variables(), record, needsTime);
        literals = pattern.literals().stream()
                .map(literal -> literal.getBytes(StandardCharsets.UTF_8))
                .toArray(byte[][]::new);
        isListColumn = new boolean[pattern.variables().size()];
        for (int column = 0; column < isListColumn.length; column++) {
            String name = pattern.variables().get(column);
            isListColumn[column] = name.startsWith("upstream_") || name.endsWith("forwarded_for");
        }
        timeLocalColumn = pattern.variables().indexOf("time_local");
    }

    @Override
    public @Nullable Rejection parseLine(byte[] line, int start, int end) {
        if (!startsWith(line, start, end, literals[0])) {
            return Rejection.LOG_FORMAT_MISMATCH;
        }
        int valueStart = start + literals[0].length;
        for (int column = 0; column < columns.getColumnCount(); column++) {
            while (hasPadding && isAt(line, valueStart, end, ' ')) {
                valueStart++;
            }
            byte[] literal = literals[column + 1];
            int valueEnd;
            if (literal.length == 0) {
                valueEnd = column == columns.getColumnCount() - 1 ? end : find(line, valueStart, end, '/');
            } else {
                boolean skipsSpace = column == timeLocalColumn && literal[0] == ' ';
                valueEnd = findLiteral(
                        line,
                        valueStart + (skipsSpace ? TIME_LOCAL_OFFSET_START : 0),
                        end,
                        literal,
                        isListColumn[column]);
                if (valueEnd == end) {
                    return Rejection.LOG_FORMAT_MISMATCH;
                }
            }
            columns.setValue(column, valueStart, valueEnd);
            valueStart = valueEnd + literal.length;
        }
        return columns.fillRecord(line);
    }

    private static int findLiteral(byte[] line, int start, int end, byte[] literal, boolean isList) {
        for (int index = start; index < end; index++) {
            index = literal[0] == '"'
                    ? ByteArrays.findUnescapedQuote(line, index, end)
                    : find(line, index, end, (char) (literal[0] & 0xFF));
            boolean isMatch = index < end && (literal.length == 1 || startsWith(line, index, end, literal));
            if (isMatch && !(isList && literal[0] == ' ' && continuesList(line, start, index, end))) {
                return index;
            }
        }
        return end;
    }

    /** Forwarded-for addresses, and the values of several upstream attempts, are joined by ", " and " : ". */
    private static boolean continuesList(byte[] line, int start, int space, int end) {
        if (space == start) {
            return false;
        }
        return line[space - 1] == ','
                || (isAt(line, space + 1, end, ':') && isAt(line, space + 2, end, ' '))
                || (line[space - 1] == ':' && space - 2 >= start && line[space - 2] == ' ');
    }
}
