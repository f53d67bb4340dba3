package io.edgetopk.records;

import static io.edgetopk.records.ByteArrays.find;
import static io.edgetopk.records.ByteArrays.isAt;
import static io.edgetopk.records.ByteArrays.startsWith;
import static io.edgetopk.records.ColumnDelimiters.NOT_FOUND;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Divides a line in which a value contains a delimiter. A division has a penalty for each value that is unusual for its
 * variable's {@link ColumnSyntax}. The search sets the columns on which all divisions of the lowest penalty agree.
 */
final class ColumnSearch {
    /** With the line's length, these bound the bytes that are read for one line and penalty. */
    private static final int MAX_PASS_COUNT = 16;

    private static final int MIN_BYTE_BUDGET = 1 << 16;

    private static final int UNUSUAL_WORD_PENALTY = 1;

    /** For an unusual value that contains a space, and for fields after the format's last. */
    private static final int UNUSUAL_TEXT_PENALTY = 2;

    private static final int MAX_PENALTY = 6;

    /** An ordinary line needs fewer steps, for which the cache would cost more than it saves. */
    private static final int UNCACHED_STEP_COUNT = 64;

    /** A product, its version and a comment, as in {@code Mozilla/5.0 (}. */
    private static final Pattern USER_AGENT_START = Pattern.compile("[A-Za-z][\\w-]*+/\\d++\\.\\d[\\w.]*+ \\(");

    private final ColumnDelimiters delimiters;
    private final AccessColumns columns;
    private final ColumnSyntax[] syntaxes;
    private final Matcher[] usualMatchers;
    private final Matcher[] possibleMatchers;

    private final int userAgentColumn;

    /** The columns before this one have the same values in every division. */
    private final int firstColumn;

    /** Quotes are escaped in values, so a format that has them in its literals lets no value extend over one. */
    private final boolean hasQuotes;

    ColumnSearch(LinePattern pattern, ColumnDelimiters delimiters, AccessColumns columns) {
        this.delimiters = delimiters;
        this.columns = columns;
        int columnCount = columns.getColumnCount();
        syntaxes = IntStream.range(0, columnCount)
                .mapToObj(column -> ColumnSyntax.forColumn(pattern, column))
                .toArray(ColumnSyntax[]::new);
        usualMatchers =
                Arrays.stream(syntaxes).map(syntax -> syntax.usual.matcher("")).toArray(Matcher[]::new);
        possibleMatchers = Arrays.stream(syntaxes)
                .map(syntax -> syntax.possible.matcher(""))
                .toArray(Matcher[]::new);
        userAgentColumn = pattern.variables().indexOf("http_user_agent");
        firstColumn = IntStream.range(0, columnCount)
                .filter(column -> !ColumnSyntax.endsAtFirstDelimiter(pattern, column))
                .findFirst()
                .orElse(columnCount - 1);
        hasQuotes = pattern.literals().stream().anyMatch(literal -> literal.contains("\""));
    }

    /** Corrects the columns, each of which ends at its first delimiter. Returns null, or why the line is invalid. */
    @Nullable
    Rejection divideLine(byte[] line, int end) {
        int start = columns.getStart(firstColumn);
        String text = new String(line, start, end - start, StandardCharsets.ISO_8859_1);
        for (int maxPenalty = 0; maxPenalty <= MAX_PENALTY; maxPenalty++) {
            Attempt attempt = new Attempt(line, start, text);
            if (attempt.matchColumns(firstColumn, start, maxPenalty) || attempt.byteBudget < 0) {
                return attempt.resolveAmbiguity();
            }
        }
        return Rejection.LOG_FORMAT_MISMATCH;
    }

    private record Step(int column, int start, int maxPenalty) {}

    private final class Attempt {
        private final byte[] line;
        private final int lineStart;
        private final int lineEnd;
        private final String text;

        /** Whether the rest of the line matches. */
        private final Map<Step, Boolean> results = new HashMap<>();

        private final BitSet foundColumns = new BitSet();
        private final BitSet ambiguousColumns = new BitSet();
        private long byteBudget;
        private int stepCount;

        /** A target that extends over a space cannot be told from a target and a field that the format omits. */
        private boolean hasDoubtfulTarget;

        Attempt(byte[] line, int lineStart, String text) {
            this.line = line;
            this.lineStart = lineStart;
            this.text = text;
            lineEnd = lineStart + text.length();
            byteBudget = MIN_BYTE_BUDGET + (long) MAX_PASS_COUNT * text.length();
        }

        @Nullable
        Rejection resolveAmbiguity() {
            if (hasDoubtfulTarget) {
                return Rejection.LOG_FORMAT_MISMATCH;
            }
            for (int column = firstColumn; column < syntaxes.length; column++) {
                if (byteBudget < 0 || (ambiguousColumns.get(column) && columns.isInterpreted(column))) {
                    return Rejection.AMBIGUOUS_COLUMNS;
                } else if (ambiguousColumns.get(column)) {
                    columns.removeValue(column);
                }
            }
            return null;
        }

        boolean matchColumns(int column, int start, int maxPenalty) {
            if (maxPenalty < 0 || column == syntaxes.length) {
                return maxPenalty >= 0;
            } else if (column == userAgentColumn && isInUserAgent(start)) {
                return false;
            } else if (++stepCount <= UNCACHED_STEP_COUNT) {
                return matchEachEnd(column, start, maxPenalty);
            }
            Step step = new Step(column, start, maxPenalty);
            Boolean result = results.get(step);
            if (result == null) {
                result = matchEachEnd(column, start, maxPenalty);
                results.put(step, result);
            }
            return result;
        }

        /** Returns true if {@code index} is after the evident start of a user agent in a division that was found. */
        private boolean isInUserAgent(int index) {
            int start = columns.getStart(userAgentColumn);
            return foundColumns.get(userAgentColumn)
                    && index > start
                    && USER_AGENT_START
                            .matcher(text)
                            .region(start - lineStart, text.length())
                            .lookingAt();
        }

        private boolean matchEachEnd(int column, int start, int maxPenalty) {
            int firstEnd = delimiters.findFirstEnd(line, column, start, lineEnd);
            chargeScan(start, firstEnd);
            if (firstEnd == NOT_FOUND) {
                return false;
            }
            int limit = hasQuotes ? ByteArrays.findUnescapedQuote(line, firstEnd, lineEnd) : lineEnd;
            chargeScan(firstEnd, hasQuotes ? limit : firstEnd);
            int maxUsualEnd = findMaxUsualEnd(column, start, limit);
            if (maxPenalty >= UNUSUAL_TEXT_PENALTY && hasAppendedFields(column, start, maxUsualEnd, firstEnd)) {
                recordValue(column, start, maxUsualEnd);
                return true;
            }
            int maxEnd = maxPenalty == 0 || maxUsualEnd == limit
                    ? maxUsualEnd
                    : Math.max(maxUsualEnd, findMaxEnd(possibleMatchers[column], start, limit));
            boolean matches = false;
            boolean isUsual = false;
            for (int end = firstEnd; end != NOT_FOUND && end <= maxEnd && byteBudget >= 0; ) {
                // Every value between a usual one and the longest is usual, so a long value is not matched repeatedly.
                isUsual = end <= maxUsualEnd && (isUsual || end == maxUsualEnd || isUsualValue(column, start, end));
                int penalty = isUsual ? 0 : getPenalty(start, end);
                if (matchColumns(column + 1, end + delimiters.getLiteral(column + 1).length, maxPenalty - penalty)) {
                    recordValue(column, start, end);
                    hasDoubtfulTarget |= syntaxes[column] == ColumnSyntax.TARGET
                            && end > firstEnd
                            && penalty == UNUSUAL_TEXT_PENALTY;
                    matches = true;
                }
                if (end == maxEnd) {
                    break;
                }
                int previousEnd = end;
                end = delimiters.findNextEnd(line, column, previousEnd, lineEnd);
                chargeScan(previousEnd, end);
            }
            return matches;
        }

        /** No header starts with a space, so the comma of {@code (KHTML, like Gecko)} is no usual delimiter. */
        private int findMaxUsualEnd(int column, int start, int limit) {
            if (syntaxes[column] != ColumnSyntax.TEXT) {
                return findMaxEnd(usualMatchers[column], start, limit);
            }
            return start > lineStart && isAt(line, start, limit, ' ') && line[start - 1] != ' ' ? NOT_FOUND : limit;
        }

        private int findMaxEnd(Matcher value, int start, int limit) {
            boolean matches = value.reset(text)
                    .region(start - lineStart, limit - lineStart)
                    .lookingAt();
            int end = matches ? lineStart + value.end() : NOT_FOUND;
            chargeScan(start, matches || value.hitEnd() ? end : start);
            return end;
        }

        private boolean isUsualValue(int column, int start, int end) {
            chargeScan(start, end);
            return syntaxes[column] == ColumnSyntax.TEXT
                    || usualMatchers[column]
                            .region(start - lineStart, end - lineStart)
                            .matches();
        }

        private int getPenalty(int start, int end) {
            int space = find(line, start, end, ' ');
            chargeScan(start, space);
            return space < end ? UNUSUAL_TEXT_PENALTY : UNUSUAL_WORD_PENALTY;
        }

        /** Returns true if the last value of the format ends at {@code end}, and its delimiter follows it. */
        private boolean hasAppendedFields(int column, int start, int end, int lastEnd) {
            return column == syntaxes.length - 1
                    && delimiters.getLiteral(column + 1).length == 0
                    && syntaxes[column].allowsAppendedFields()
                    && start < end
                    && end < lastEnd
                    && startsWith(line, end, lastEnd, delimiters.getLiteral(column));
        }

        private void chargeScan(int start, int end) {
            byteBudget -= (end == NOT_FOUND ? lineEnd : end) - start + 1;
        }

        private void recordValue(int column, int start, int end) {
            if (foundColumns.get(column) && (start != columns.getStart(column) || end != columns.getEnd(column))) {
                ambiguousColumns.set(column);
            }
            foundColumns.set(column);
            columns.setValue(column, start, end);
        }
    }
}
