package io.edgetopk.benchmarks.wan;

import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** Formats results as Markdown tables. Messages and bytes are per site, in both directions. */
final class Report {
    private static final String COST_COLUMNS = "IP B/s|up B/s|down B/s|msg/s|rounds/s|plans/s|entries|leader cores";

    /** With more rankings than this, the table of intervals has one delay for all. */
    private static final int MAX_DELAY_COLUMNS = 8;

    private Report() {}

    /** @param intervalSeconds the length of the rows of a run's own table, or 0 for no such table */
    static String format(List<RunResult> results, int intervalSeconds) {
        var text = new StringBuilder();
        var summary = new Table(
                "Summary, after the warm-up",
                "scenario|seed|sites|seconds|" + COST_COLUMNS
                        + "|tick ms|packets/s|socket B/s|TCP B/s|kB in all|delay s|current s");
        var baselines = new Table(
                "Baselines, after the warm-up",
                "scenario|seed|baseline|msg/s|payload B/s|IP B/s|kB in all|payload / edgetopk|IP bytes / edgetopk");
        for (RunResult result : results) {
            result.baselines().forEach((name, cost) -> addBaselineRow(baselines, result, name, cost));
            if (intervalSeconds > 0) {
                text.append(formatIntervals(result, intervalSeconds));
            }
            text.append(formatRankings(result)).append(new AttributionReport(result).format());
            addSummaryRow(summary, result);
        }
        return text + baselines.format() + summary.format();
    }

    private static void addBaselineRow(Table table, RunResult result, String name, BaselineRun.Cost cost) {
        table.addRow(
                "%s|%d|%s|%.2f|%.1f|%.1f|%.1f|%.2f|%.2f",
                result.scenario().name,
                result.seed(),
                name,
                cost.messages(),
                cost.payloadBytes(),
                cost.ipBytes(),
                cost.ipBytes() * result.scenario().durationSeconds / 1000,
                cost.payloadBytes() / result.getPayloadRate(),
                cost.ipBytes() / result.getSiteRate(Totals.IP_BYTES));
    }

    private static void addSummaryRow(Table table, RunResult result) {
        Scenario scenario = result.scenario();
        int from = scenario.warmUpSeconds;
        int to = scenario.getEndSecond();
        table.addRow(
                "%s|%d|%d|%d-%d|%s|%d|%.2f|%.1f|%.1f|%.1f|%.2f|%.2f",
                scenario.name,
                result.seed(),
                scenario.traffic.siteCount,
                from,
                to,
                formatCosts(result, from, to),
                result.getTickMs(),
                result.getSiteRate(Totals.PACKETS),
                result.getSocketRate(),
                result.getSiteRate(Totals.IP_BYTES) - result.getSiteRate(Totals.UDP_BYTES),
                result.getSiteRate(Totals.IP_BYTES) * (to - from) / 1000,
                findMaxDelay(result),
                findMax(result, ranking -> ranking.currentDelays().getMaxSeconds(from, to)));
    }

    private static String formatIntervals(RunResult result, int intervalSeconds) {
        List<RankingMonitor.Result> columns =
                result.rankings().size() > MAX_DELAY_COLUMNS ? List.of() : result.rankings();
        var table = new Table(
                getTitle(result) + "intervals, with the longest delay in seconds of each ranking",
                "seconds|" + COST_COLUMNS + "|any"
                        + columns.stream().map(ranking -> "|" + ranking.name()).collect(Collectors.joining()));
        for (int second = 0; second < result.scenario().getEndSecond(); second += intervalSeconds) {
            int from = second;
            int to = Math.min(result.scenario().getEndSecond(), from + intervalSeconds);
            table.addRow(
                    "%d-%d|%s|%.2f%s",
                    from,
                    to,
                    formatCosts(result, from, to),
                    findMax(result, ranking -> ranking.delays().getMaxSeconds(from, to)),
                    columns.stream()
                            .map(ranking -> String.format(
                                    Locale.ROOT, "|%.2f", ranking.delays().getMaxSeconds(from, to)))
                            .collect(Collectors.joining()));
        }
        return table.format();
    }

    private static String formatRankings(RunResult result) {
        var table = new Table(
                getTitle(result) + "rankings, after the warm-up",
                "ranking|first proof s|delay s|p99.9 s|late seconds|current s|prefix s|blocked|reasons"
                        + "|called unreachable|answers checked|searches truncated");
        int from = result.scenario().warmUpSeconds;
        int to = result.scenario().getEndSecond();
        for (RankingMonitor.Result ranking : result.rankings()) {
            table.addRow(
                    "%s|%.2f|%.2f|%.2f|%d|%.2f|%.2f|%.1f%%|%s|%d|%d|%.1f%%",
                    ranking.name(),
                    ranking.firstProofSeconds(),
                    ranking.delays().getMaxSeconds(from, to),
                    ranking.delays().getQuantileSeconds(0.999),
                    ranking.delays().countLateSeconds(from),
                    ranking.currentDelays().getMaxSeconds(from, to),
                    ranking.prefixDelays().getMaxSeconds(from, to),
                    100 * ranking.blockedShare(),
                    ranking.blockedReasons().stream()
                            .map(reason -> reason.name().toLowerCase(Locale.ROOT))
                            .collect(Collectors.joining(" ")),
                    ranking.unreachableSiteCount(),
                    ranking.checkedAnswerCount(),
                    100 * ranking.truncatedSearchShare());
        }
        return table.format();
    }

    private static String formatCosts(RunResult result, int fromSecond, int toSecond) {
        Totals totals = result.getTotals(fromSecond, toSecond);
        double seconds = toSecond - fromSecond;
        double siteSeconds = seconds * result.scenario().getConnectedSiteCount();
        return String.format(
                Locale.ROOT,
                "%.1f|%.1f|%.1f|%.2f|%.3f|%.3f|%.0f|%.3f",
                totals.get(Totals.IP_BYTES) / siteSeconds,
                totals.get(Totals.UP_BYTES) / siteSeconds,
                totals.get(Totals.DOWN_BYTES) / siteSeconds,
                totals.get(Totals.MESSAGES) / siteSeconds,
                totals.get(Totals.ROUNDS) / seconds,
                totals.get(Totals.PLANS) / seconds,
                totals.get(Totals.ENTRY_SECONDS) / seconds,
                totals.get(Totals.BUSY_SECONDS) / seconds);
    }

    /** Returns the longest delay of any ranking after the warm-up, in seconds. */
    static double findMaxDelay(RunResult result) {
        Scenario scenario = result.scenario();
        return findMax(
                result, ranking -> ranking.delays().getMaxSeconds(scenario.warmUpSeconds, scenario.getEndSecond()));
    }

    private static double findMax(RunResult result, ToDoubleFunction<RankingMonitor.Result> figure) {
        return result.rankings().stream().mapToDouble(figure).max().orElse(0);
    }

    static String getTitle(RunResult result) {
        return result.scenario().name + ", seed " + result.seed() + ": ";
    }
}
