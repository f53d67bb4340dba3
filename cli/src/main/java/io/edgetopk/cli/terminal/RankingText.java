package io.edgetopk.cli.terminal;

import static io.edgetopk.cli.terminal.TerminalText.escapeKey;
import static io.edgetopk.cli.terminal.TerminalText.formatCompact;
import static io.edgetopk.cli.terminal.TerminalText.formatCount;

import io.edgetopk.client.api.PeriodAnswer;
import io.edgetopk.client.api.RankingList;
import io.edgetopk.client.api.RankingSpec;
import io.edgetopk.client.api.SiteCondition;
import io.edgetopk.client.api.SiteSummary;
import io.edgetopk.client.api.TopK;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Formats an answer as plain text. */
public final class RankingText {
    private static final int MAX_LISTED_SITES = 8;

    private static final List<InputWarning> INPUT_WARNINGS = List.of(
            new InputWarning(
                    "Events that a second process of a site acknowledged are not counted", SiteCondition.FORKED),
            new InputWarning(
                    "Events from before they learned of the ranking may be missing at sites", SiteCondition.GAP_FIRST),
            new InputWarning("A wrong clock shifts the windows of sites", SiteCondition.CLOCK_OFFSET_MS),
            new InputWarning(
                    "Events are missing because shippers have stopped or are behind at sites",
                    SiteCondition.LAGGING_SENDERS));

    private record InputWarning(String text, SiteCondition condition) {}

    private RankingText() {}

    /** Returns the first {@code rowLimit} keys of each section, under its title if there are several. */
    public static List<String> formatTables(List<Section> sections, int rowLimit) {
        var lines = new ArrayList<String>();
        for (Section section : sections) {
            if (sections.size() > 1) {
                lines.add((lines.isEmpty() ? "" : "\n") + section.title());
            }
            lines.addAll(formatTable(
                    new Section(section.title(), section.answer().limitRanking(rowLimit), section.summary())));
        }
        return lines;
    }

    /** Returns whether the period's answer is final, and what it waits for. */
    public static String describePeriod(PeriodAnswer period) {
        String bounds = "  Period " + period.periodStart() + " to " + period.periodEnd() + ". ";
        if (period.isFinal()) {
            return "FINAL" + bounds + "The counts are exact, and will not change.";
        }
        return "NOT FINAL" + bounds
                + (period.awaitedSites().isEmpty()
                        ? "It has no final answer; this is the last one that was proved."
                        : "It waits for the reports that follow its grace" + formatSites(period.awaitedSites()));
    }

    /** Returns a summary, the warnings and the ranking. */
    private static List<String> formatTable(Section section) {
        TopK answer = section.answer();
        List<TopK.Entry> entries = TopK.raiseLowerBounds(answer.ranking());
        var lines = new ArrayList<String>();
        lines.add(formatStatus(answer) + "  " + formatTotals(answer) + "  " + formatVersion(answer));
        formatCoverage(section).ifPresent(lines::add);
        lines.addAll(formatWarnings(answer));
        if (entries.isEmpty()) {
            lines.add(explainEmptyRanking(section));
            return lines;
        }
        var counts = new CountColumn(answer, entries);
        lines.add(" RANK  " + counts.formatHeader() + "  KEY");
        for (TopK.Entry entry : entries) {
            lines.add(String.format(
                    Locale.ROOT, "%5d  %s  %s", entry.rank(), counts.format(entry), escapeKey(entry.key())));
        }
        return lines;
    }

    /** Returns one sentence for each way in which {@code answer} is not current or not complete. */
    public static List<String> formatWarnings(TopK answer) {
        var warnings = new ArrayList<String>();
        if (answer.status() == TopK.Status.BLOCKED) {
            warnings.add("This is the last proven ranking: " + explainBlockage(answer));
        }
        if (answer.scope() == TopK.Scope.PREFIX) {
            warnings.add("Only " + answer.k() + " of the ranks can be proved now; the others are omitted.");
        }
        // A blocked answer is stale at every site, also at those that report in time.
        addSiteWarning(
                warnings,
                answer,
                "Recent events may be missing from stale sites",
                answer.status() == TopK.Status.BLOCKED ? SiteCondition.UNREACHABLE : SiteCondition.STALE);
        INPUT_WARNINGS.forEach(warning -> addSiteWarning(warnings, answer, warning.text(), warning.condition()));
        // The input is complete again, so the status stays LIVE.
        addSiteWarning(
                warnings, answer, "Events from before a reset may be missing at sites", SiteCondition.LOST_BEFORE);
        addSiteWarning(
                warnings,
                answer,
                "Reachable sites only; all events of the others are excluded",
                SiteCondition.EXCLUDED);
        return warnings;
    }

    private static void addSiteWarning(List<String> warnings, TopK answer, String text, SiteCondition condition) {
        if (answer.countSites(condition) > 0) {
            warnings.add(text + formatSites(answer, condition));
        }
    }

    static String formatTotals(TopK answer) {
        int siteCount = answer.countSites() - answer.countSites(SiteCondition.EXCLUDED);
        return formatCount(answer.sumSites().watermarkSum()) + " saved events at " + formatCount(siteCount)
                + (siteCount == 1 ? " site" : " sites");
    }

    static String formatStatus(TopK answer) {
        return getStatusName(answer)
                + (answer.scope() == null || answer.scope() == TopK.Scope.ALL ? "" : ", " + answer.scope() + " ONLY");
    }

    /** Returns the answer's status, or INCOMPLETE in place of LIVE if a site has incomplete input. */
    static String getStatusName(TopK answer) {
        boolean isIncomplete = answer.status() == TopK.Status.LIVE
                && INPUT_WARNINGS.stream().anyMatch(warning -> answer.countSites(warning.condition()) > 0);
        return isIncomplete ? "INCOMPLETE" : answer.status().name();
    }

    static String formatVersion(TopK answer) {
        return "version " + answer.version() + " as of " + answer.asOf().truncatedTo(ChronoUnit.SECONDS);
    }

    /**
     * Returns the time from which every site's events count. A ranking that is younger than {@code windowStart} counts late events from
     * there on, but starts only at its creation or backfill if it leaves out events that were saved before.
     */
    static Optional<Instant> findPeriodStart(TopK answer, @Nullable Instant windowStart) {
        boolean coversWholeLogs = answer.sumSites().maxFirst() == 1
                && answer.countSites(SiteCondition.RETIRED) == 0
                && answer.sites().stream().allMatch(site -> site.generation() == 1);
        return Stream.of(windowStart != null && coversWholeLogs ? null : answer.findStartTime(), windowStart)
                .filter(Objects::nonNull)
                .max(Comparator.naturalOrder());
    }

    private static String formatStart(TopK answer) {
        Instant windowStart = answer.sumSites().windowStart();
        return findPeriodStart(answer, windowStart)
                .map(start -> " since " + start.truncatedTo(ChronoUnit.SECONDS)
                        + (windowStart != null && windowStart.isBefore(start)
                                ? ", with later arrivals dated from " + windowStart
                                : ""))
                .orElse("");
    }

    /** Returns the scope, the total with its start time, and the share that the listed keys have in it. */
    static Optional<String> formatCoverage(Section section) {
        TopK answer = section.answer();
        String weightField = section.getWeightField();
        if (answer.total() == null) {
            return Optional.empty();
        }
        int keyCount = answer.ranking().size();
        OptionalDouble share = answer.findShare(TopK.raiseLowerBounds(answer.ranking()).stream()
                .mapToDouble(TopK.Entry::countMin)
                .sum());
        return Optional.of(
                (answer.scope() == null ? "" : "scope " + answer.scope().name().toLowerCase(Locale.ROOT) + ", ")
                        + "total " + formatCount(answer.total())
                        + (weightField == null ? "" : " " + TerminalText.escape(weightField))
                        + formatStart(answer)
                        + (keyCount == 0
                                ? ""
                                : "; the top " + keyCount + (keyCount == 1 ? " has " : " have ") + formatShare(share)));
    }

    /** Rounds down, since a share is a lower bound. */
    public static String formatShare(OptionalDouble share) {
        return share.isEmpty()
                ? ""
                : BigDecimal.valueOf(share.getAsDouble()).movePointRight(2).setScale(2, RoundingMode.DOWN) + "%";
    }

    /** Returns {@code 69.0 ±5.0}, or only the upper bound if the error is over half of the value. */
    static String formatRate(TopK.Rate rate) {
        double error = (rate.max() - rate.min()) / 2;
        if (error > rate.min()) {
            return "<" + formatCompact(rate.max());
        }
        return formatCompact(rate.min() + error) + (error == 0 ? "" : " ±" + formatCompact(error));
    }

    public static String explainEmptyRanking(Section section) {
        TopK answer = section.answer();
        RankingList.Ranking summary = section.summary();
        // The answer of /prefix has no scope.
        if (answer.scope() == TopK.Scope.PREFIX
                || (answer.total() != null && answer.total().signum() > 0)) {
            return "No rank is proved yet.";
        } else if (summary != null && (summary.skipped() > 0 || summary.tooOld() > 0)) {
            return describeUncountedRecords(summary);
        } else if (answer.countSites() == 0) {
            return "No events yet: no site has joined this ranking.";
        }
        SiteSummary sums = answer.sumSites();
        return sums.maxFirst() > 1 || sums.windowStart() != null
                ? "No events in this ranking. It counts those saved after its creation, and dated within its window."
                : "No events yet.";
    }

    private static String describeUncountedRecords(RankingList.Ranking summary) {
        RankingSpec definition = summary.definition();
        List<String> fields = new ArrayList<>(Objects.requireNonNullElse(definition.key(), List.of("key")));
        Optional.ofNullable(definition.weight()).ifPresent(fields::add);
        if (definition.where() != null && !definition.where().isEmpty()) {
            fields.add("a condition's field");
        }
        return (summary.counted() > 0 ? "No counted event is in this answer." : "No record has been counted.")
                + (summary.skipped() == 0
                        ? ""
                        : " The ranking skipped " + formatRecordCount(summary.skipped()) + " without a valid value for "
                                + TerminalText.escape(String.join(" or ", fields)) + ".")
                + (summary.tooOld() == 0
                        ? ""
                        : " " + formatRecordCount(summary.tooOld()) + " arrived too late for the window.");
    }

    private static String formatRecordCount(long count) {
        return formatCount(count) + (count == 1 ? " record" : " records");
    }

    /** Returns the sites whose events {@code answer} lacks in whole or in part. */
    static List<String> listMissingSites(TopK answer) {
        return Stream.concat(
                        answer.excludedSites().stream(),
                        answer.sites().stream().filter(TopK.Site::lacksEvents).map(TopK.Site::id))
                .distinct()
                .toList();
    }

    /** Returns the cause and the responsible sites of a blocked answer. */
    public static String explainBlockage(TopK answer) {
        String cause = switch (Objects.requireNonNullElse(answer.blockedReason(), TopK.BlockedReason.RESOLVING)) {
            case UNREACHABLE_SITES -> "the proof needs unreachable sites";
            case RESOLVING -> "sites are still sending counts";
            case STATE_LIMIT -> "the coordinator is at --max-tracked-entries";
            case LINK_LIMIT -> "new keys arrive faster than the links can carry them";
            case TOTAL_LIMIT -> "the totals have reached their limit";
            case MERGE_CONFLICT -> "a merged log would be counted twice or in part";
        };
        String remedy = answer.findRemedy();
        return cause
                + formatSites(answer, SiteCondition.BLOCKING)
                + (remedy == null ? "" : " To continue, " + TerminalText.escape(remedy) + ".");
    }

    /** Returns the end of a sentence about the sites {@code ids}. */
    public static String formatSites(List<String> ids) {
        return formatSites(ids, ids.size());
    }

    private static String formatSites(TopK answer, SiteCondition condition) {
        return formatSites(answer.listSiteIds(condition), answer.countSites(condition));
    }

    /** {@code ids} are some of {@code siteCount} sites. */
    private static String formatSites(List<String> ids, int siteCount) {
        String listed =
                ids.stream().limit(MAX_LISTED_SITES).map(TerminalText::escape).collect(Collectors.joining(", "));
        int restCount = siteCount - Math.min(ids.size(), MAX_LISTED_SITES);
        return ids.isEmpty() ? "." : " (" + listed + (restCount > 0 ? " and " + restCount + " more" : "") + ").";
    }
}
