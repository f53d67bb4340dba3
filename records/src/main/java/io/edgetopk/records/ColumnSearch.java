package io.edgetopk.records;

import static io.edgetopk.records.ColumnDelimiters.NOT_FOUND;

import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Divides a line in which a value contains a delimiter. It tries every division in which each value has its variable's
 * {@link ColumnSyntax}, and sets the columns on which they all agree.
 */
final class ColumnSearch {
    /** With the line's length, these bound the bytes that are read for one line. */
    private static final int MAX_PASS_COUNT = 16;

    private static final int MIN_BYTE_BUDGET = 1 << 16;

    private final ColumnDelimiters delimiters;
    private final AccessColumns columns;
    private final ColumnSyntax[] syntaxes;

    /** Quotes are escaped in values, so a format that has them in its literals lets no value extend over one. */
    private final boolean hasQuotes;

    ColumnSearch(LinePattern pattern, ColumnDelimiters delimiters, AccessColumns columns) {
        this.delimiters = delimiters;
        this.columns = columns;
        syntaxes = IntStream.range(0, columns.getColumnCount())
                .mapToObj(column -> ColumnSyntax.forColumn(pattern, column))
                .toArray(ColumnSyntax[]::new);
        hasQuotes = pattern.literals().stream().anyMatch(literal -> literal.contains("\""));
    }

    /** Sets the columns, the first of which starts at {@code start}. Returns null, or why the line is invalid. */
    @Nullable
    Rejection divideLine(byte[] line, int start, int end) {
        Rejection rejection = new Attempt(line, start, end, /* acceptsUnusualValues= */ false).setColumns();
        return rejection == Rejection.LOG_FORMAT_MISMATCH
                ? new Attempt(line, start, end, /* acceptsUnusualValues= */ true).setColumns()
                : rejection;
    }

    private final class Attempt {
        private final byte[] line;
        private final int lineStart;
        private final int lineEnd;
        private final String text;
        private final boolean acceptsUnusualValues;

        /** Whether the rest of the line matches, by column and start. */
        private final Map<Long, Boolean> results = new HashMap<>();

        private final BitSet foundColumns = new BitSet();
        private final BitSet ambiguousColumns = new BitSet();
        private long byteBudget;

        Attempt(byte[] line, int lineStart, int lineEnd, boolean acceptsUnusualValues) {
            this.line = line;
            this.lineStart = lineStart;
            this.lineEnd = lineEnd;
            this.acceptsUnusualValues = acceptsUnusualValues;
            text = new String(line, lineStart, lineEnd - lineStart, StandardCharsets.ISO_8859_1);
            byteBudget = MIN_BYTE_BUDGET + (long) MAX_PASS_COUNT * text.length();
        }

        @Nullable
        Rejection setColumns() {
            boolean matches = matchColumns(0, lineStart);
            if (byteBudget < 0 || ambiguousColumns.stream().anyMatch(columns::isInterpreted)) {
                return Rejection.AMBIGUOUS_COLUMNS;
            }
            ambiguousColumns.stream().forEach(columns::removeValue);
            return matches ? null : Rejection.LOG_FORMAT_MISMATCH;
        }

        private boolean matchColumns(int column, int start) {
            if (column == syntaxes.length) {
                return true;
            }
            long key = (long) column << Integer.SIZE | start;
            Boolean result = results.get(key);
            if (result == null) {
                result = matchEachEnd(column, start);
                results.put(key, result);
            }
            return result;
        }

        private boolean matchEachEnd(int column, int start) {
            Matcher value = (acceptsUnusualValues ? syntaxes[column].possible : syntaxes[column].usual).matcher(text);
            int end = delimiters.findFirstEnd(line, column, start, lineEnd);
            int maxEnd = hasQuotes && end != NOT_FOUND ? ByteArrays.findUnescapedQuote(line, end, lineEnd) : lineEnd;
            chargeScan(start, hasQuotes ? maxEnd : end);
            boolean matches = false;
            while (end != NOT_FOUND && end <= maxEnd && byteBudget >= 0) {
                if (syntaxes[column] != ColumnSyntax.TEXT && !matchValue(value, start, end)) {
                    if (!value.hitEnd()) {
                        break; // No longer value can match.
                    }
                } else if (matchColumns(column + 1, end + delimiters.getLiteral(column + 1).length)) {
                    recordValue(column, start, end);
                    matches = true;
                }
                int previousEnd = end;
                end = delimiters.findNextEnd(line, column, previousEnd, lineEnd);
                chargeScan(previousEnd, end);
            }
            return matches;
        }

        private boolean matchValue(Matcher value, int start, int end) {
            chargeScan(start, end);
            return value.region(start - lineStart, end - lineStart).matches();
        }

        private void chargeScan(int start, int end) {
            byteBudget -= (end == NOT_FOUND ? lineEnd : end) - start + 1;
        }

        private void recordValue(int column, int start, int end) {
            if (foundColumns.get(column)) {
                ambiguousColumns.set(column);
            }
            foundColumns.set(column);
            columns.setValue(column, start, end);
        }
    }
}
