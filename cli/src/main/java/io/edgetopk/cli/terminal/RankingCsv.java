package io.edgetopk.cli.terminal;

import static io.edgetopk.cli.terminal.TerminalText.escapeKey;

import io.edgetopk.client.api.PeriodAnswer;
import io.edgetopk.client.api.TopK;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Formats an answer as CSV. Each row states what it covers, so that rows can be filtered and concatenated. */
public final class RankingCsv {
    public static final String HEADER =
            "rank,key,count_min,count_max,version,ranking,period_start,period_end,scope,status,total,missing_sites";

    /** A spreadsheet evaluates a cell that starts like this. Leading apostrophes match too, so that the prefix is unambiguous. */
    private static final Pattern FORMULA_START = Pattern.compile("'* *[=+\\-@]");

    private static final Pattern SPECIAL = Pattern.compile("[\",;]|^ ");

    private RankingCsv() {}

    /** Returns the rows under {@link #HEADER}. A key that a spreadsheet would evaluate gets a leading apostrophe. */
    public static List<String> formatRows(String rankingName, TopK.Scope scope, TopK answer) {
        String start = RankingText.findPeriodStart(answer).map(Object::toString).orElse("");
        return formatRows(rankingName, scope, answer, start + "," + answer.asOf(), RankingText.getStatusName(answer));
    }

    /** The status of a period's final answer is {@code final}. Any other ends where its events end. */
    public static List<String> formatRows(String rankingName, PeriodAnswer period) {
        TopK answer = period.answer();
        Instant createdAt = answer.createdAt();
        Instant start = createdAt != null && createdAt.isAfter(period.periodStart()) ? createdAt : period.periodStart();
        Instant end = answer.asOf().isBefore(period.periodEnd()) ? answer.asOf() : period.periodEnd();
        return formatRows(
                rankingName,
                Objects.requireNonNullElse(answer.scope(), TopK.Scope.ALL),
                answer,
                start + "," + end,
                period.isFinal() ? "final" : RankingText.getStatusName(answer));
    }

    private static List<String> formatRows(
            String rankingName, TopK.Scope scope, TopK answer, String period, String status) {
        Stream<String> incompleteIds = answer.sites().stream()
                .filter(site -> (site.stale() || RankingText.hasIncompleteInput(site))
                        && site.state() != TopK.SiteState.RETIRED)
                .map(TopK.Site::id);
        String coverage = String.join(
                ",",
                Long.toString(answer.version()),
                formatField(rankingName),
                period,
                scope.name().toLowerCase(Locale.ROOT),
                status.toLowerCase(Locale.ROOT),
                Objects.toString(answer.total(), ""),
                formatField(Stream.concat(answer.excludedSites().stream(), incompleteIds)
                        .collect(Collectors.joining(" "))));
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
