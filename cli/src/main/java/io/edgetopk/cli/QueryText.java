package io.edgetopk.cli;

import static java.util.Objects.requireNonNull;

import io.edgetopk.cli.terminal.RankingText;
import io.edgetopk.cli.terminal.TerminalText;
import io.edgetopk.client.api.QueryAnswer;
import io.edgetopk.client.api.QuerySpec;
import io.edgetopk.client.api.TopK;
import java.io.PrintWriter;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalDouble;
import java.util.function.Predicate;

/** The answer of a query for a terminal. */
public final class QueryText {
    private QueryText() {}

    /** The first table of a series starts with its interval. */
    public static void printTable(QueryAnswer answer, boolean isFirst, PrintWriter output) {
        QuerySpec query = answer.query();
        if (isFirst) {
            output.println("From " + query.from() + " to " + query.to());
        }
        BigInteger total = answer.total();
        var table = new TextTable(
                "RANK", "COUNT", "SHARE", TerminalText.escape(String.join(",", requireNonNull(query.key()))));
        for (TopK.Entry entry : answer.ranking()) {
            String share = total == null
                    ? null
                    : RankingText.formatShare(OptionalDouble.of(entry.countMin() / total.doubleValue()));
            table.addRow(entry.rank(), entry.countMin(), share, TerminalText.escapeKey(entry.key()));
        }
        table.addRow("all", total, "", "");
        output.println();
        table.printTo(output);
    }

    /** Returns what the answer lacks. */
    public static List<String> formatWarnings(QueryAnswer answer) {
        List<String> warnings = new ArrayList<>();
        if (answer.blockedReason() == TopK.BlockedReason.UNREACHABLE_SITES) {
            warnings.add("The query is not proved, because its sites are unreachable");
        } else if (answer.blockedReason() == TopK.BlockedReason.TOTAL_LIMIT) {
            warnings.add("The query is not proved, because its weights sum to more than 2^60");
        } else if (answer.blockedReason() != null) {
            warnings.add(
                    "Only " + answer.ranking().size()
                            + " ranks are proved, because the later ones have too many near ties: lower --k, or add a condition");
        }
        if (!answer.excludedSites().isEmpty()) {
            warnings.add("The answer lacks the sites that have not replied"
                    + RankingText.formatSites(answer.excludedSites()));
        }
        addSites(
                warnings,
                answer,
                "The answer lacks records that sites have not retained, or has doubtful times",
                site -> !site.gaps().isEmpty());
        addSites(
                warnings,
                answer,
                "The answer lacks records that sites have lost",
                site -> site.forked() != null || site.lostBefore() != null);
        addSites(
                warnings,
                answer,
                "Recent records may be missing at sites whose senders lag",
                site -> site.laggingSenders() > 0);
        addSites(
                warnings,
                answer,
                "Times may be wrong at sites whose clocks differ",
                site -> site.clockOffsetMs() != null);
        return warnings;
    }

    private static void addSites(
            List<String> warnings, QueryAnswer answer, String text, Predicate<QueryAnswer.Site> isAffected) {
        List<String> siteIds = answer.sites().stream()
                .filter(isAffected)
                .map(QueryAnswer.Site::id)
                .toList();
        if (!siteIds.isEmpty()) {
            warnings.add(text + RankingText.formatSites(siteIds));
        }
    }
}
