package io.edgetopk.records;

import static io.edgetopk.records.ByteArrays.find;
import static io.edgetopk.records.ByteArrays.isAt;
import static io.edgetopk.records.ByteArrays.startsWith;

import java.nio.charset.StandardCharsets;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Parses lines of a {@link LinePattern}. A value ends where the next literal first occurs. Text after the last literal is
 * ignored, because vendors append fields to their formats.
 */
final class PatternLineParser implements LineParser {
    /** Bounds the time for one line. */
    private static final int MAX_URI_SPACES = 64;

    /** Variables that never contain a space. Any other one after the last of them may. */
    private static final Set<String> WORD_VARIABLES = Set.of(
            "status", "body_bytes_sent", "bytes_sent", "server_protocol", "host", "request_method", "remote_addr");

    private static final int TIME_LOCAL_OFFSET_START = "08/Jan/2027:10:00:10 ".length();

    private final AccessColumns columns;
    private final byte[][] literals;
    private final boolean[] isListColumn;
    private final int timeLocalColumn;
    private final boolean hasPadding;

    /** Only a decoded URI can end with a space. After any other last value, spaces were added to the line. */
    private final boolean keepsTrailingSpaces;

    /** The column of the decoded URI if a space follows it, which it can also contain, and otherwise -1. */
    private final int spacedUriColumn;

    /** For each column, the number of spaces above which its value shows that the URI was cut short. */
    private final int[] maxSpaceCounts;

    PatternLineParser(LinePattern pattern, FormatType type, ParsedRecord record, boolean needsTime) {
        hasPadding = type == FormatType.SQUID; // Its values are aligned with leading spaces.
        columns = new AccessColumns(pattern.variables(), type, record, needsTime);
        literals = pattern.literals().stream()
                .map(literal -> literal.getBytes(StandardCharsets.UTF_8))
                .toArray(byte[][]::new);
        isListColumn = new boolean[pattern.variables().size()];
        for (int column = 0; column < isListColumn.length; column++) {
            String name = pattern.variables().get(column);
            isListColumn[column] = name.startsWith("upstream_") || name.endsWith("forwarded_for");
        }
        timeLocalColumn = pattern.variables().indexOf("time_local");
        keepsTrailingSpaces = pattern.isDecodedUri(isListColumn.length - 1);
        spacedUriColumn = pattern.findSpacedUriColumn();
        maxSpaceCounts = new int[isListColumn.length];
        int lastWordColumn = maxSpaceCounts.length;
        for (int column = spacedUriColumn + 1; column < maxSpaceCounts.length; column++) {
            lastWordColumn = WORD_VARIABLES.contains(pattern.variables().get(column)) ? column : lastWordColumn;
        }
        for (int column = 0; column < maxSpaceCounts.length; column++) {
            boolean isFreeText = isListColumn[column] || pattern.isQuoted(column) || column > lastWordColumn;
            maxSpaceCounts[column] = isFreeText ? Integer.MAX_VALUE : column == timeLocalColumn ? 1 : 0;
        }
    }

    @Override
    public @Nullable Rejection parseLine(byte[] line, int start, int end) {
        if (!startsWith(line, start, end, literals[0])) {
            return Rejection.LOG_FORMAT_MISMATCH;
        }
        int valueStart = start + literals[0].length;
        int columnCount = splitColumns(line, 0, valueStart, valueStart, end);
        if (spacedUriColumn >= 0 && columnCount > spacedUriColumn && !isWholeUri(line, columnCount)) {
            columnCount = extendUri(line, end);
        }
        return columnCount == columns.getColumnCount() ? columns.fillRecord(line) : Rejection.LOG_FORMAT_MISMATCH;
    }

    /** Takes the shortest URI after which the other columns fit. If there is none, they have spaces of their own. */
    private int extendUri(byte[] line, int end) {
        int uriStart = columns.getStart(spacedUriColumn);
        for (int spaceCount = 0; spaceCount < MAX_URI_SPACES; spaceCount++) {
            int columnCount = splitColumns(line, spacedUriColumn, uriStart, columns.getEnd(spacedUriColumn) + 1, end);
            if (columnCount == spacedUriColumn) {
                return splitColumns(line, spacedUriColumn, uriStart, uriStart, end);
            } else if (isWholeUri(line, columnCount)) {
                return columnCount;
            }
        }
        return spacedUriColumn;
    }

    private boolean isWholeUri(byte[] line, int columnCount) {
        boolean isWhole = columnCount == columns.getColumnCount() && columns.hasValidStatus(line);
        for (int column = spacedUriColumn + 1; isWhole && column < columnCount; column++) {
            isWhole = maxSpaceCounts[column] == Integer.MAX_VALUE
                    || ByteArrays.count(line, columns.getStart(column), columns.getEnd(column), ' ')
                            <= maxSpaceCounts[column];
        }
        return isWhole;
    }

    /**
     * Sets the values from {@code firstColumn} on, the first of which ends at {@code minEnd} or later. Returns the number
     * of leading columns that have a value.
     */
    private int splitColumns(byte[] line, int firstColumn, int start, int minEnd, int end) {
        int valueStart = start;
        for (int column = firstColumn; column < columns.getColumnCount(); column++) {
            while (hasPadding && isAt(line, valueStart, end, ' ')) {
                valueStart++;
            }
            byte[] literal = literals[column + 1];
            int valueEnd;
            if (literal.length == 0 && column == columns.getColumnCount() - 1) {
                valueEnd = keepsTrailingSpaces ? end : RequestFields.trimEnd(line, valueStart, end);
            } else if (literal.length == 0) {
                valueEnd = find(line, valueStart, end, '/');
            } else {
                boolean skipsSpace = column == timeLocalColumn && literal[0] == ' ';
                valueEnd = findLiteral(
                        line,
                        Math.max(minEnd, valueStart + (skipsSpace ? TIME_LOCAL_OFFSET_START : 0)),
                        end,
                        literal,
                        isListColumn[column]);
                if (valueEnd == end) {
                    return column;
                }
            }
            columns.setValue(column, valueStart, valueEnd);
            valueStart = valueEnd + literal.length;
        }
        return columns.getColumnCount();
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
