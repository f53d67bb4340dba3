package io.edgetopk.cli.terminal;

import static io.edgetopk.cli.terminal.TerminalText.formatCount;

import io.edgetopk.client.api.TopK;
import java.util.List;
import java.util.function.Function;

/** Aligns counts. A count that is not exact is the midpoint of its bounds and their distance: {@code 1,200 ±20}. */
final class CountColumn {
    private static final String HEADER = "COUNT";

    private final String rowFormat;

    CountColumn(List<TopK.Entry> entries) {
        int midpointWidth = Math.max(HEADER.length(), getWidth(entries, CountColumn::formatMidpoint));
        int marginWidth = getWidth(entries, CountColumn::formatMargin);
        rowFormat = "%" + midpointWidth + "s" + (marginWidth == 0 ? "%s" : "%-" + marginWidth + "s");
    }

    String formatHeader() {
        return rowFormat.formatted(HEADER, "");
    }

    String format(TopK.Entry entry) {
        return rowFormat.formatted(formatMidpoint(entry), formatMargin(entry));
    }

    private static int getWidth(List<TopK.Entry> entries, Function<TopK.Entry, String> formatter) {
        return entries.stream().map(formatter).mapToInt(String::length).max().orElse(0);
    }

    private static String formatMidpoint(TopK.Entry entry) {
        return formatCount(RankingTrend.getMidpoint(entry));
    }

    private static String formatMargin(TopK.Entry entry) {
        long margin = entry.countMax() - RankingTrend.getMidpoint(entry);
        return margin == 0 ? "" : " ±" + formatCount(margin);
    }
}
