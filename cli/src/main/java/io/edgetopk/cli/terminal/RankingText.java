package io.edgetopk.cli.terminal;

import static io.edgetopk.cli.terminal.TerminalText.escape;
import static io.edgetopk.cli.terminal.TerminalText.formatCount;

import io.edgetopk.client.api.TopK;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Formats an answer as plain text or CSV. */
public final class RankingText {
    public static final String CSV_HEADER = "rank,key,count_min,count_max,version";

    private static final int MAX_LISTED_SITES = 8;

    /** A spreadsheet evaluates a cell that starts like this. */
    private static final Pattern FORMULA_START = Pattern.compile("\\s*[=+\\-@]");

    private static final Pattern CSV_SPECIAL = Pattern.compile("[\",;]|^ | $");

    private RankingText() {}

    /** Returns the first {@code rowLimit} keys of each section, under its title if there are several. */
    public static List<String> formatTables(List<Section> sections, int rowLimit) {
        var lines = new ArrayList<String>();
        for (Section section : sections) {
            if (sections.size() > 1) {
                lines.add((lines.isEmpty() ? "" : "\n") + section.title());
            }
            lines.addAll(formatTable(section.answer().limitRanking(rowLimit)));
        }
        return lines;
    }

    /** Returns a summary, the warnings and the ranking. */
    private static List<String> formatTable(TopK answer) {
        List<TopK.Entry> entries = RankingTrend.raiseLowerBounds(answer.ranking(), Map.of());
        var lines = new ArrayList<String>();
        lines.add(answer.status() + "  " + formatTotals(answer) + "  " + formatVersion(answer));
        lines.addAll(formatWarnings(answer));
        if (entries.isEmpty()) {
            lines.add(
                    answer.sites().stream().anyMatch(site -> site.first() > 1 || site.windowStart() != null)
                            ? "No events in this ranking. It counts those saved after its creation, and dated within its window."
                            : "No events yet.");
            return lines;
        }
        var counts = new CountColumn(entries);
        lines.add(" RANK  " + counts.formatHeader() + "  KEY");
        for (TopK.Entry entry : entries) {
            lines.add(
                    String.format(Locale.ROOT, "%5d  %s  %s", entry.rank(), counts.format(entry), escape(entry.key())));
        }
        return lines;
    }

    /** Returns the rows under {@link #CSV_HEADER}. A key that a spreadsheet would evaluate gets a leading apostrophe. */
    public static List<String> formatCsvRows(TopK answer) {
        return answer.ranking().stream()
                .map(entry -> entry.rank() + "," + formatCsvField(entry.key()) + "," + entry.countMin() + ","
                        + entry.countMax() + "," + answer.version())
                .toList();
    }

    /** Returns one sentence for each way in which {@code answer} is not current or not complete. */
    public static List<String> formatWarnings(TopK answer) {
        var warnings = new ArrayList<String>();
        if (answer.status() == TopK.Status.BLOCKED) {
            String cause = switch (Objects.requireNonNullElse(answer.blockedReason(), TopK.BlockedReason.RESOLVING)) {
                case UNREACHABLE_SITES -> "the proof needs unreachable sites";
                case RESOLVING -> "sites are still sending counts";
                case STATE_LIMIT -> "the coordinator is at --max-tracked-entries";
                case LINK_LIMIT -> "new keys arrive faster than the links can carry them";
                case TOTAL_LIMIT -> "the totals have reached their limit";
                case MERGE_CONFLICT -> "a merged log would be counted twice or in part";
            };
            warnings.add("This is the last proven ranking: " + cause + formatSites(answer.blockedBy()));
        }
        // A blocked answer is stale at every site, also at those that report in time.
        addSiteWarning(
                warnings,
                answer,
                "Recent events may be missing from stale sites",
                site -> site.stale()
                        && site.state() != TopK.SiteState.RETIRED
                        && (answer.status() != TopK.Status.BLOCKED || !site.reachable()));
        addSiteWarning(
                warnings,
                answer,
                "Events that a second process of a site acknowledged are not counted",
                site -> Boolean.TRUE.equals(site.forked()));
        addSiteWarning(
                warnings, answer, "A wrong clock shifts the windows of sites", site -> site.clockOffsetMs() != null);
        if (!answer.excludedSites().isEmpty()) {
            warnings.add("Reachable sites only; all events of the others are excluded"
                    + formatSites(answer.excludedSites()));
        }
        return warnings;
    }

    private static void addSiteWarning(
            List<String> warnings, TopK answer, String text, Predicate<TopK.Site> isAffected) {
        List<String> ids =
                answer.sites().stream().filter(isAffected).map(TopK.Site::id).toList();
        if (!ids.isEmpty()) {
            warnings.add(text + formatSites(ids));
        }
    }

    static String formatTotals(TopK answer) {
        int siteCount = answer.sites().size();
        return formatCount(RankingTrend.sumWatermarks(answer)) + " events at " + formatCount(siteCount)
                + (siteCount == 1 ? " site" : " sites");
    }

    static String formatVersion(TopK answer) {
        return "version " + answer.version() + " as of " + answer.asOf().truncatedTo(ChronoUnit.SECONDS)
                + answer.sites().stream()
                        .map(TopK.Site::windowStart)
                        .filter(Objects::nonNull)
                        .max(Comparator.naturalOrder())
                        .map(start -> ", ranked since " + start)
                        .orElse("");
    }

    private static String formatSites(List<String> ids) {
        String listed =
                ids.stream().limit(MAX_LISTED_SITES).map(TerminalText::escape).collect(Collectors.joining(", "));
        String rest = ids.size() > MAX_LISTED_SITES ? " and " + (ids.size() - MAX_LISTED_SITES) + " more" : "";
        return ids.isEmpty() ? "." : " (" + listed + rest + ").";
    }

    private static String formatCsvField(String key) {
        String text = (FORMULA_START.matcher(key).lookingAt() ? "'" : "") + escape(key);
        return CSV_SPECIAL.matcher(text).find() ? '"' + text.replace("\"", "\"\"") + '"' : text;
    }
}
