package io.edgetopk.benchmarks.wan;

import io.edgetopk.benchmarks.wan.Attribution.Measure;
import io.edgetopk.protocol.codec.WireAccounting.Cause;
import io.edgetopk.protocol.codec.WireAccounting.RoundCause;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Formats what each ranking and each cause contributed to the bytes, rounds and messages of one run. */
final class AttributionReport {
    private static final String ALL = "(all)";

    private final RunResult result;
    private final Totals totals;
    private final double siteSeconds;
    private final List<String> rankingNames = new ArrayList<>();

    AttributionReport(RunResult result) {
        this.result = result;
        totals = result.getMeasuredTotals();
        siteSeconds = (double) result.scenario().getConnectedSiteCount() * result.scenario().durationSeconds;
        result.rankings().forEach(ranking -> rankingNames.add(ranking.name()));
        if (getPayloadRate(Attribution.DELETED) > 0) {
            rankingNames.add(Attribution.DELETED);
        }
    }

    String format() {
        String title = Report.getTitle(result);
        String causeColumns = joinCells(Cause.values(), AttributionReport::formatName);
        var bytes = new Table(title + "payload bytes per site and second", "ranking|sum" + causeColumns);
        var items =
                new Table(title + "counts, keys or rules per site and second x bits each", "ranking" + causeColumns);
        var rounds = new Table(
                title + "rounds by cause, and other plans",
                "ranking" + joinCells(RoundCause.values(), AttributionReport::formatName)
                        + "|plans|round msg/s|plan msg/s");
        for (String name : Stream.concat(rankingNames.stream(), Stream.of(ALL)).toList()) {
            bytes.addRow(
                    "%s|%.1f%s",
                    name,
                    getPayloadRate(name),
                    joinCells(Cause.values(), cause -> formatNumber("%.1f", getByteRate(name, cause))));
            items.addRow("%s%s", name, joinCells(Cause.values(), cause -> formatItems(name, cause)));
            // A round costs a request and a reply. Rankings that send at once share frames, so the sum is an upper
            // bound.
            rounds.addRow(
                    "%s%s|%.0f|%.3f|%.3f",
                    name,
                    joinCells(
                            RoundCause.values(),
                            cause -> formatNumber("%.0f", get(Measure.ROUNDS, name, cause.name()))),
                    get(Measure.PLANS, name, ""),
                    2 * get(Measure.ROUND_SITES, name, "") / siteSeconds,
                    get(Measure.PLAN_SITES, name, "") / siteSeconds);
        }
        return bytes.format()
                + items.format()
                + rounds.format()
                + formatLayers(title)
                + PacketAttribution.format(result);
    }

    private String formatLayers(String title) {
        var table = new Table(
                title + "IP bytes per site and second",
                "sum|rankings' payload|frame headers|packet headers|retransmission and upkeep");
        double payload = result.getPayloadRate();
        table.addRow(
                "%.1f|%.1f|%.1f|%.1f|%.1f",
                result.getSiteRate(Totals.IP_BYTES),
                getPayloadRate(ALL),
                payload - getPayloadRate(ALL),
                result.getSiteRate(Totals.PACKET_HEADER_BYTES),
                result.getUpkeepRate());
        return table.format();
    }

    private String formatItems(String name, Cause cause) {
        double itemCount = get(Measure.ITEMS, name, cause.name());
        return itemCount == 0
                ? "-"
                : formatNumber("%.2f", itemCount / siteSeconds)
                        + formatNumber(" x %.1f", get(Measure.BITS, name, cause.name()) / itemCount);
    }

    private double getPayloadRate(String name) {
        return Stream.of(Cause.values())
                .mapToDouble(cause -> getByteRate(name, cause))
                .sum();
    }

    private double getByteRate(String name, Cause cause) {
        return get(Measure.BITS, name, cause.name()) / Byte.SIZE / siteSeconds;
    }

    private double get(Measure measure, String name, String causeName) {
        return (name.equals(ALL) ? rankingNames.stream() : Stream.of(name))
                .mapToDouble(rankingName -> totals.get(measure.getName(rankingName, causeName)))
                .sum();
    }

    private static <T> String joinCells(T[] values, Function<T, String> formatter) {
        return Stream.of(values).map(value -> "|" + formatter.apply(value)).collect(Collectors.joining());
    }

    private static String formatName(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }

    private static String formatNumber(String format, double value) {
        return String.format(Locale.ROOT, format, value);
    }
}
