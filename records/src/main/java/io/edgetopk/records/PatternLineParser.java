package io.edgetopk.records;

import static io.edgetopk.records.ByteArrays.isAt;
import static io.edgetopk.records.ByteArrays.startsWith;

import org.jspecify.annotations.Nullable;

/**
 * Parses lines of a {@link LinePattern}. A value ends where the next literal first occurs, unless a later value then
 * repeats its literal, which takes a {@link ColumnSearch}. Text after the last literal is ignored, because vendors append
 * fields to their formats.
 */
final class PatternLineParser implements LineParser {
    private final AccessColumns columns;
    private final ColumnDelimiters delimiters;
    private final boolean hasPadding;

    /** Null for a vendor's format, which escapes its delimiters. */
    private final @Nullable ColumnSearch search;

    PatternLineParser(LinePattern pattern, FormatType type, ParsedRecord record, boolean needsTime) {
        hasPadding = type == FormatType.SQUID; // Its values are aligned with leading spaces.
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
            while (hasPadding && isAt(line, valueStart, end, ' ')) {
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
        Rejection rejection = null;
        if (search != null
                && (needsSearch || delimiters.repeatsDelimiter(line, columns.getColumnCount(), valueStart, end))) {
            rejection = search.divideLine(line, end);
        }
        return rejection != null ? rejection : columns.fillRecord(line);
    }
}
