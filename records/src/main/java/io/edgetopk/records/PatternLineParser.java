package io.edgetopk.records;

import static io.edgetopk.records.ByteArrays.isAt;
import static io.edgetopk.records.ByteArrays.startsWith;

import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Parses lines of a {@link LinePattern}. A value ends where the next literal first occurs, unless a later value then
 * repeats its literal, which takes a {@link ColumnSearch}. Text after the last literal is ignored, because vendors append
 * fields to their formats.
 */
final class PatternLineParser implements LineParser {
    private final AccessColumns columns;
    private final ColumnDelimiters delimiters;
    private final boolean isSquid;
    /** The columns of an address or of a leading host, in which a space shows that the line has an unknown prefix. */
    private final int[] wordColumns;

    private final boolean hasQuotedRequest;
    private final boolean endsWithQuote;
    private final boolean endsWithAddress;

    /** Null for a vendor's format, which escapes its delimiters. */
    private final @Nullable ColumnSearch search;

    private int remainderStart;

    PatternLineParser(LinePattern pattern, FormatType type, ParsedRecord record, boolean needsTime) {
        isSquid = type == FormatType.SQUID;
        int columnCount = pattern.variables().size();
        wordColumns = IntStream.range(0, type == FormatType.NGINX ? columnCount : 0)
                .filter(column -> ColumnSyntax.forColumn(pattern, column) == ColumnSyntax.ADDRESS
                        || (column == 0 && ColumnSyntax.forColumn(pattern, column) == ColumnSyntax.HOST))
                .toArray();
        int requestColumn = pattern.variables().indexOf("request");
        hasQuotedRequest = requestColumn >= 0 && pattern.isQuoted(requestColumn);
        endsWithQuote = pattern.literals().get(columnCount).equals("\"");
        endsWithAddress = type == FormatType.NGINX
                && pattern.literals().get(columnCount).isEmpty()
                && ColumnSyntax.forColumn(pattern, columnCount - 1) == ColumnSyntax.ADDRESS;
        columns = new AccessColumns(pattern.variables(), type, record, needsTime);
        delimiters = new ColumnDelimiters(pattern);
        search = type == FormatType.NGINX ? new ColumnSearch(pattern, delimiters, columns) : null;
    }

    @Override
    public @Nullable Rejection parseLine(byte[] line, int start, int end) {
        if (!startsWith(line, start, end, delimiters.getLiteral(0))) {
            return Rejection.LOG_FORMAT_MISMATCH;
        }
        int valueStart = start + delimiters.getLiteral(0).length;
        boolean needsSearch = false;
        for (int column = 0; column < columns.getColumnCount(); column++) {
            while (isSquid && isAt(line, valueStart, end, ' ')) { // Its values are aligned with spaces.
                valueStart++;
            }
            int valueEnd = delimiters.findFirstEnd(line, column, valueStart, end);
            if (valueEnd == ColumnDelimiters.NOT_FOUND) {
                return Rejection.LOG_FORMAT_MISMATCH;
            }
            columns.setValue(column, valueStart, valueEnd);
            needsSearch =
                    needsSearch || (search != null && delimiters.repeatsDelimiter(line, column, valueStart, valueEnd));
            valueStart = valueEnd + delimiters.getLiteral(column + 1).length;
        }
        remainderStart = valueStart;
        if (hasSecondLine(line, end)) {
            return Rejection.JOINED_LINES;
        }
        Rejection rejection = null;
        if (search != null
                && (needsSearch || delimiters.repeatsDelimiter(line, columns.getColumnCount(), valueStart, end))) {
            rejection = search.divideLine(line, end);
        }
        if (rejection != null) {
            return rejection;
        }
        removeAppendedFields(line);
        return hasPrefixInColumn(line) ? Rejection.LOG_FORMAT_MISMATCH : columns.fillRecord(line);
    }

    /** Returns the index after the last literal, in the last line that matched. */
    int getRemainderStart() {
        return remainderStart;
    }

    private boolean hasSecondLine(byte[] line, int end) {
        if (isSquid) {
            return JoinedLines.hasSquidResult(line, remainderStart, end);
        } else if (hasQuotedRequest) {
            int columnCount = columns.getColumnCount();
            boolean endsWithValue = delimiters.getLiteral(columnCount).length == 0;
            int start = endsWithValue ? columns.getStart(columnCount - 1) : remainderStart - 1;
            return JoinedLines.hasQuotedRequest(line, start, end);
        }
        return endsWithQuote
                && remainderStart < end
                && Character.isLetterOrDigit(line[remainderStart])
                && delimiters.findFirstEnd(line, Math.max(0, columns.getColumnCount() - 2), remainderStart, end)
                        != ColumnDelimiters.NOT_FOUND;
    }

    /** The last column extends to the end of the line, so it includes any fields that the format does not name. */
    private void removeAppendedFields(byte[] line) {
        if (endsWithAddress) {
            int column = columns.getColumnCount() - 1;
            int start = columns.getStart(column);
            int space = ByteArrays.find(line, start, columns.getEnd(column), ' ');
            if (IpAddresses.isAddress(line, start, space)) {
                columns.setValue(column, start, space);
            }
        }
    }

    private boolean hasPrefixInColumn(byte[] line) {
        for (int column : wordColumns) {
            int start = columns.getStart(column);
            int space = ByteArrays.find(line, start, columns.getEnd(column), ' ');
            if (space < columns.getEnd(column) && (space == start || line[space - 1] != ',')) {
                return true;
            }
        }
        return false;
    }
}
