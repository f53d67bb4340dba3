package io.edgetopk.benchmarks.wan;

import static java.lang.Double.NaN;

import io.edgetopk.benchmarks.wan.baseline.Lockstep;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * Compares the scenarios that have a target with release 0.4.0, with its best baselines, and with the baselines in today's coding.
 *
 * <p>The figures of 0.4.0 are recorded here, so no change of a codec, the tick or the link moves them. Each is the lower of two runs
 * of commit 2d298932 with seed 1: with its own model of computation, and with today's. journal/frozen-baselines.md has both. A change
 * of a scenario's traffic, links or accounting needs a new run of that commit.
 */
final class TargetTable {
    private enum Unit {
        BYTES_PER_SECOND,
        KILOBYTES
    }

    /** The figures are IP bytes of a site, in {@code unit}. One that does not exist is NaN. */
    private record Row(
            String scenario,
            int siteCount,
            Unit unit,
            double release,
            double frozenBaseline,
            double target,
            double goal) {
        double convertRate(double bytesPerSecond, RunResult result) {
            return unit == Unit.KILOBYTES ? bytesPerSecond * result.scenario().durationSeconds / 1000 : bytesPerSecond;
        }
    }

    /** The slowest come first, so that they start first. */
    private static final List<Row> ROWS = List.of(
            new Row("rankings-32", 12, Unit.BYTES_PER_SECOND, 2533, 2034, 1900, 1400),
            new Row("six", 24, Unit.BYTES_PER_SECOND, 418, 535, 340, 280),
            new Row("create-five", 24, Unit.KILOBYTES, 242, 223, 145, 110),
            new Row("one", 50, Unit.BYTES_PER_SECOND, 165, 165, 135, 110),
            new Row("live-channels", 50, Unit.BYTES_PER_SECOND, 1163, 781, 430, 350),
            new Row("from-empty", 50, Unit.KILOBYTES, 30.1, 20.8, 21, 17),
            new Row("four-windows", 24, Unit.BYTES_PER_SECOND, 540, 504, NaN, NaN),
            new Row("one-window", 24, Unit.BYTES_PER_SECOND, 395, 395, NaN, NaN),
            new Row("regional", 30, Unit.BYTES_PER_SECOND, 50.3, NaN, NaN, NaN),
            new Row("drifting", 30, Unit.BYTES_PER_SECOND, 71.2, NaN, NaN, NaN),
            new Row("hour-closed", 100, Unit.KILOBYTES, NaN, NaN, NaN, NaN),
            new Row("hour-open", 100, Unit.KILOBYTES, NaN, NaN, NaN, NaN));

    private TargetTable() {}

    static List<Scenario> createScenarios() {
        return ROWS.stream()
                .map(row -> {
                    Scenario scenario = Scenarios.select(row.scenario()).get(0);
                    scenario.traffic.siteCount = row.siteCount();
                    return scenario;
                })
                .toList();
    }

    static boolean hasBaseline(Scenario scenario) {
        return !Double.isNaN(getRow(scenario).frozenBaseline());
    }

    /** {@code results} are of {@link #createScenarios()}. A ratio above 1 means that the product is cheaper. */
    static String format(List<RunResult> results) {
        var table = new Table(
                "Targets: IP bytes of a site, and each comparison over them. Frozen figures are of seed 1",
                "scenario|seed|sites|unit|measured|target|goal|msg/s|delay s|0.4.0|ratio|frozen baseline|ratio"
                        + "|exact counts today|ratio|lockstep today|ratio");
        var derived = new Table("Targets that compare two scenarios", "figure|seed|measured|target|goal");
        for (RunResult result : results) {
            addRow(table, result);
            double rate = getRate(result);
            findOtherRate(results, result, "four-windows", "one-window")
                    .ifPresent(other ->
                            derived.addRow("four windows over one|%d|%.2f|1.5|1.3", result.seed(), rate / other));
            findOtherRate(results, result, "hour-closed", "hour-open")
                    .ifPresent(other -> derived.addRow(
                            "closing a period, kB|%d|%.1f|8|5",
                            result.seed(), getRow(result.scenario()).convertRate(rate - other, result)));
        }
        return table.format() + derived.format();
    }

    private static void addRow(Table table, RunResult result) {
        Row row = getRow(result.scenario());
        double measured = row.convertRate(getRate(result), result);
        BaselineRun.Cost exact = result.baselines().get(BaselineRun.EXACT_COUNTS);
        double lockstepRate = result.baselines().entrySet().stream()
                .filter(entry ->
                        !List.of(BaselineRun.EXACT_COUNTS, Lockstep.FLOOR).contains(entry.getKey()))
                .mapToDouble(entry -> entry.getValue().ipBytes())
                .min()
                .orElse(NaN);
        table.addRow(
                "%s|%d|%d|%s|%.1f|%s|%s|%.2f|%.2f|%s|%s|%s|%s",
                row.scenario(),
                result.seed(),
                row.siteCount(),
                row.unit() == Unit.KILOBYTES ? "kB" : "B/s",
                measured,
                formatNumber("%.0f", row.target()),
                formatNumber("%.0f", row.goal()),
                result.getSiteRate(Totals.MESSAGES),
                Report.findMaxDelay(result),
                formatComparison(row.release(), measured),
                formatComparison(row.frozenBaseline(), measured),
                formatComparison(exact == null ? NaN : row.convertRate(exact.ipBytes(), result), measured),
                formatComparison(row.convertRate(lockstepRate, result), measured));
    }

    /** If {@code result} is of {@code scenario}, returns the rate of {@code otherScenario} with the same seed. */
    private static Optional<Double> findOtherRate(
            List<RunResult> results, RunResult result, String scenario, String otherScenario) {
        return results.stream()
                .filter(other -> result.scenario().name.equals(scenario)
                        && other.scenario().name.equals(otherScenario)
                        && other.seed() == result.seed())
                .map(TargetTable::getRate)
                .findFirst();
    }

    private static double getRate(RunResult result) {
        return result.getSiteRate(Totals.IP_BYTES);
    }

    private static Row getRow(Scenario scenario) {
        return ROWS.stream()
                .filter(row -> row.scenario().equals(scenario.name))
                .findFirst()
                .orElseThrow();
    }

    private static String formatComparison(double figure, double measured) {
        return formatNumber("%.1f", figure) + "|" + formatNumber("%.2f", figure / measured);
    }

    private static String formatNumber(String format, double value) {
        return Double.isNaN(value) ? "-" : String.format(Locale.ROOT, format, value);
    }
}
