package io.edgetopk.cli.terminal;

import static io.edgetopk.cli.terminal.TerminalText.formatCount;

import io.edgetopk.client.api.TopK;
import java.util.List;
import java.util.function.Function;

/**
 * Aligns counts, and their shares if the total is known. A count that is not exact is its lower bound and the possible
 * excess: {@code 1,200 +0..40}.
 */
final class CountColumn {
    private static final String HEADER = "COUNT";

    private final TopK answer;
    private final String rowFormat;

    CountColumn(TopK answer, List<TopK.Entry> entries) {
        this.answer = answer;
        int minimumWidth = Math.max(HEADER.length(), getWidth(entries, CountColumn::formatMinimum));
        int marginWidth = getWidth(entries, CountColumn::formatMargin);
        rowFormat = "%" + minimumWidth + "s" + (marginWidth == 0 ? "%s" : "%-" + marginWidth + "s")
                + (answer.total() == null ? "%s" : "%8s");
    }

    String formatHeader() {
        return rowFormat.formatted(HEADER, "", answer.total() == null ? "" : "SHARE");
    }

    String format(TopK.Entry entry) {
        return rowFormat.formatted(
                formatMinimum(entry), formatMargin(entry), RankingText.formatShare(answer.findShare(entry.countMin())));
    }

    private static int getWidth(List<TopK.Entry> entries, Function<TopK.Entry, String> formatter) {
        return entries.stream().map(formatter).mapToInt(String::length).max().orElse(0);
    }

    private static String formatMinimum(TopK.Entry entry) {
        return formatCount(entry.countMin());
    }

    private static String formatMargin(TopK.Entry entry) {
        long margin = entry.countMax() - entry.countMin();
        return margin == 0 ? "" : " +0.." + formatCount(margin);
    }
}
