package io.edgetopk.benchmarks.wan;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Formats results as Markdown tables. Messages and bytes are per site, in both directions. */
final class Report {
    private Report() {}

    static String format(List<ScenarioResult> results) {
        var costs = new Table("scenario|seed|tick ms|msg/tick|wire B/tick|up B/tick|down B/tick|msg/s|wire B/s"
                + "|peak minute B/s|rounds|plans|entries max|entries end|watched end");
        var delays = new Table(
                "scenario|seed|delay max s|delay p99 s|reachable max s|prefix max s|prefix keys|ticks proved|longest block s"
                        + "|leader cores|answers checked|searches truncated");
        var baselines = new Table("scenario|seed|baseline|msg/tick|wire B/tick|wire B/s|peak minute B/s"
                + "|messages / edgetopk|bytes / edgetopk");
        var best = new Table("scenario|seed|best baseline|its wire B/s|edgetopk wire B/s|ratio");
        var paths = new Table("scenario|seed|packets/s|datagrams/s|payload B/s|UDP B/s|TCP B/s|delay p99.9 s");
        for (ScenarioResult result : results) {
            addPathRow(paths, result);
            addBestBaselineRow(best, result);
            addCostRow(costs, result);
            addDelayRow(delays, result);
            result.baselines().forEach((name, cost) -> addBaselineRow(baselines, result, name, cost));
        }
        return costs.format() + paths.format() + delays.format() + baselines.format() + best.format();
    }

    private static void addCostRow(Table table, ScenarioResult result) {
        ProtocolResult protocol = result.protocol();
        Cost cost = protocol.cost();
        double tickSeconds = protocol.tickSeconds();
        table.addRow(String.format(
                Locale.ROOT,
                "%s|%d|%.0f|%.3f|%.1f|%.1f|%.1f|%.3f|%.1f|%.0f|%d|%d|%d|%d|%d",
                result.name(),
                result.seed(),
                tickSeconds * 1_000,
                cost.messages() * tickSeconds,
                cost.wireBytes() * tickSeconds,
                cost.upPayloadBytes() * tickSeconds,
                cost.downPayloadBytes() * tickSeconds,
                cost.messages(),
                cost.wireBytes(),
                cost.peakMinuteWireBytes(),
                protocol.roundCount(),
                protocol.planCount(),
                protocol.maxTrackedEntries(),
                protocol.finalTrackedEntries(),
                protocol.finalWatchedKeys()));
    }

    private static void addPathRow(Table table, ScenarioResult result) {
        Cost cost = result.protocol().cost();
        ProtocolResult.Packets packets = result.protocol().packets();
        table.addRow(String.format(
                Locale.ROOT,
                "%s|%d|%.3f|%.3f|%.1f|%.1f|%.1f|%.2f",
                result.name(),
                result.seed(),
                packets.count(),
                packets.datagramCount(),
                cost.upPayloadBytes() + cost.downPayloadBytes(),
                packets.datagramBytes(),
                cost.wireBytes() - packets.datagramBytes(),
                result.protocol().delay().p999Seconds()));
    }

    private static void addDelayRow(Table table, ScenarioResult result) {
        ProtocolResult protocol = result.protocol();
        double reachableSeconds = protocol.reachableDelay().maxSeconds();
        table.addRow(String.format(
                Locale.ROOT,
                "%s|%d|%.2f|%.2f|%s|%.2f|%.1f|%.1f%%|%.1f|%.3f|%d|%.1f%%",
                result.name(),
                result.seed(),
                protocol.delay().maxSeconds(),
                protocol.delay().p99Seconds(),
                reachableSeconds == 0 ? "-" : String.format(Locale.ROOT, "%.2f", reachableSeconds),
                protocol.prefixDelay().maxSeconds(),
                protocol.meanPrefixLength(),
                100 * protocol.provedShare(),
                protocol.longestBlockSeconds(),
                protocol.leaderCores(),
                protocol.checkedAnswerCount(),
                100 * protocol.truncatedSearchShare()));
    }

    private static void addBaselineRow(Table table, ScenarioResult result, String name, Cost cost) {
        ProtocolResult protocol = result.protocol();
        table.addRow(String.format(
                Locale.ROOT,
                "%s|%d|%s|%.3f|%.0f|%.0f|%.0f|%.2f|%.2f",
                result.name(),
                result.seed(),
                name,
                cost.messages() * protocol.tickSeconds(),
                cost.wireBytes() * protocol.tickSeconds(),
                cost.wireBytes(),
                cost.peakMinuteWireBytes(),
                cost.messages() / protocol.cost().messages(),
                cost.wireBytes() / protocol.cost().wireBytes()));
    }

    private static void addBestBaselineRow(Table table, ScenarioResult result) {
        double productBytes = result.protocol().cost().wireBytes();
        result.baselines().entrySet().stream()
                .min(Comparator.comparingDouble(baseline -> baseline.getValue().wireBytes()))
                .ifPresent(best -> table.addRow(String.format(
                        Locale.ROOT,
                        "%s|%d|%s|%.1f|%.1f|%.2f",
                        result.name(),
                        result.seed(),
                        best.getKey(),
                        best.getValue().wireBytes(),
                        productBytes,
                        best.getValue().wireBytes() / productBytes)));
    }

    /** A table with aligned columns. Rows are given with {@code |} between their cells. */
    private static final class Table {
        private final List<List<String>> rows = new ArrayList<>();

        Table(String header) {
            addRow(header);
        }

        void addRow(String cells) {
            rows.add(List.of(cells.split("\\|", -1)));
        }

        /** Returns nothing for a table that has only its header. */
        String format() {
            if (rows.size() == 1) {
                return "";
            }
            int[] widths = IntStream.range(0, rows.get(0).size())
                    .map(column -> rows.stream()
                            .mapToInt(row -> row.get(column).length())
                            .max()
                            .orElseThrow())
                    .toArray();
            var lines = new ArrayList<>(rows);
            lines.add(1, IntStream.of(widths).mapToObj("-"::repeat).toList());
            return lines.stream().map(row -> formatRow(row, widths)).collect(Collectors.joining("", "\n", ""));
        }

        private static String formatRow(List<String> row, int[] widths) {
            return IntStream.range(0, widths.length)
                    .mapToObj(
                            column -> String.format((column == 0 ? "%-" : "%") + widths[column] + "s", row.get(column)))
                    .collect(Collectors.joining(" | ", "| ", " |\n"));
        }
    }
}
