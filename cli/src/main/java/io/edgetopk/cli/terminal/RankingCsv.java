package io.edgetopk.cli.terminal;

import static io.edgetopk.cli.terminal.TerminalText.escapeKey;

import io.edgetopk.client.api.PeriodAnswer;
import io.edgetopk.client.api.TopK;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Pattern;

/** Formats an answer as CSV. Each row states what it covers, so that rows can be filtered and concatenated. */
public final class RankingCsv {
    public static final String HEADER =
            "rank,key,count_min,count_max,version,ranking,period_start,period_end,scope,status,total,missing_sites,unit";

    /** A spreadsheet evaluates a cell that starts like this. Leading apostrophes match too, so that the prefix is unambiguous. */
    private static final Pattern FORMULA_START = Pattern.compile("'* *[=+\\-@]");

    private static final Pattern SPECIAL = Pattern.compile("[\",;]|^ ");

    private RankingCsv() {}

    /** Returns the rows under {@link #HEADER}. A key that a spreadsheet would evaluate gets a leading apostrophe. */
    public static List<String> formatRows(String rankingName, String unit, TopK.Scope scope, TopK answer) {
        String start = RankingText.findPeriodStart(answer, answer.sumSites().windowStart())
                .map(Object::toString)
                .orElse("");
        return formatRows(rankingName, unit, scope, answer, start + "," + answer.asOf(), getStatusName(scope, answer));
    }

    /** The status of a period's final answer is {@code final}. Any other ends where its events end. */
    public static List<String> formatRows(String rankingName, String unit, PeriodAnswer period) {
        TopK answer = period.answer();
        Instant start =
                RankingText.findPeriodStart(answer, period.periodStart()).orElseThrow();
        Instant end = answer.asOf().isBefore(period.periodEnd()) ? answer.asOf() : period.periodEnd();
        TopK.Scope scope = Objects.requireNonNullElse(answer.scope(), TopK.Scope.ALL);
        return formatRows(
                rankingName,
                unit,
                scope,
                answer,
                start + "," + end,
                period.isFinal() ? "final" : getStatusName(scope, answer));
    }

    private static String getStatusName(TopK.Scope scope, TopK answer) {
        return scope == TopK.Scope.ALL || answer.status() == TopK.Status.BLOCKED
                ? RankingText.getStatusName(answer)
                : "partial";
    }

    private static List<String> formatRows(
            String rankingName, String unit, TopK.Scope scope, TopK answer, String period, String status) {
        String coverage = String.join(
                ",",
                Long.toString(answer.version()),
                formatField(rankingName),
                period,
                scope.name().toLowerCase(Locale.ROOT),
                status.toLowerCase(Locale.ROOT),
                Objects.toString(answer.total(), ""),
                formatField(String.join(" ", RankingText.listMissingSites(answer))),
                formatField(unit));
        return answer.ranking().stream()
                .map(entry -> entry.rank() + "," + formatField(entry.key()) + "," + entry.countMin() + ","
                        + entry.countMax() + "," + coverage)
                .toList();
    }

    private static String formatField(String value) {
        String escaped = escapeKey(value);
        String text = FORMULA_START.matcher(escaped).lookingAt() ? "'" + escaped : escaped;
        return SPECIAL.matcher(text).find() ? '"' + text.replace("\"", "\"\"") + '"' : text;
    }
}
