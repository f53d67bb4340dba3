package io.edgetopk.records;

import static io.edgetopk.records.ByteArrays.find;
import static io.edgetopk.records.ByteArrays.isAt;
import static io.edgetopk.records.ByteArrays.startsWith;

import java.nio.charset.StandardCharsets;

/** Finds where the values of a {@link LinePattern} can end in a line. */
final class ColumnDelimiters {
    static final int NOT_FOUND = -1;

    private static final int TIME_LOCAL_OFFSET_START = "08/Jan/2027:10:00:10 ".length();

    private final byte[][] literals;
    private final boolean[] isListColumn;
    private final int timeLocalColumn;

    /** Only a decoded URI can end with a space. After any other last value, spaces were added to the line. */
    private final boolean keepsTrailingSpaces;

    ColumnDelimiters(LinePattern pattern) {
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
    }

    /** Returns the text before {@code column}, or for the number of columns, the text after the last. */
    byte[] getLiteral(int column) {
        return literals[column];
    }

    /** Returns the first index at which the value that starts at {@code start} can end, or {@link #NOT_FOUND}. */
    int findFirstEnd(byte[] line, int column, int start, int end) {
        byte[] literal = literals[column + 1];
        if (literal.length == 0 && column == isListColumn.length - 1) {
            return keepsTrailingSpaces ? end : RequestFields.trimEnd(line, start, end);
        } else if (literal.length == 0) {
            return find(line, start, end, '/');
        }
        boolean skipsSpace = column == timeLocalColumn && literal[0] == ' ';
        return findLiteral(
                line, start + (skipsSpace ? TIME_LOCAL_OFFSET_START : 0), end, literal, isListColumn[column]);
    }

    /** Returns the next end of a value after {@code previousEnd}, or {@link #NOT_FOUND}. It divides no list. */
    int findNextEnd(byte[] line, int column, int previousEnd, int end) {
        byte[] literal = literals[column + 1];
        boolean isAtList = isListColumn[column] || (column + 1 < isListColumn.length && isListColumn[column + 1]);
        return literal.length == 0 ? NOT_FOUND : findLiteral(line, previousEnd + 1, end, literal, isAtList);
    }

    /**
     * Returns true if the literal before {@code column} occurs again, and ends in {@code line[start..end)}, which is the
     * column's value or the text after the last one. Without that in any column, the literals allow only one division.
     */
    boolean repeatsDelimiter(byte[] line, int column, int start, int end) {
        int literalIndex = literals[column].length == 0 && column > 0 ? column - 1 : column;
        byte[] literal = literals[literalIndex];
        if (literalIndex == 0 || literal.length == 0 || literal[literal.length - 1] == '"') {
            return false;
        }
        int index = findLiteral(line, start - literal.length + 1, end, literal, /* isList= */ false);
        if (column == timeLocalColumn && index == start + TIME_LOCAL_OFFSET_START - 1) {
            index = findLiteral(line, index + 1, end, literal, /* isList= */ false);
        }
        return index != NOT_FOUND;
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
        return NOT_FOUND;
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
