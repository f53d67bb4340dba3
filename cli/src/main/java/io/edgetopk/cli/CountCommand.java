package io.edgetopk.cli;

import io.edgetopk.cli.terminal.TerminalText;
import io.edgetopk.client.TopKReader;
import io.edgetopk.client.api.KeyTotal;
import io.edgetopk.protocol.ranking.RankingDefinition;
import java.io.IOException;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "count", description = "Show any key's count, in all or by site.")
final class CountCommand implements Callable<Integer> {
    @Parameters(paramLabel = "KEY", description = "The key, which need not be ranked.")
    private String key;

    @Mixin
    private CoordinatorOptions coordinators;

    @Option(names = "--ranking", paramLabel = "NAME", description = "The ranking that counts it. Default: default.")
    private String rankingName = RankingDefinition.DEFAULT_NAME;

    @Option(names = "--by-site", description = "Also show each site's count, largest first.")
    private boolean showsSites;

    @Option(names = "--group-by", paramLabel = "LABEL", description = "Also show the sums by this label of the sites.")
    private @Nullable String groupLabel;

    @Mixin
    private ListingOptions listing;

    @Override
    public Integer call() throws IOException {
        KeyTotal total = new TopKReader(
                        coordinators.getUrls(), coordinators.createBuilder().build(), rankingName)
                .countKey(key, groupLabel);
        listing.printListing(total, output -> {
            output.println(formatCount(total.countMin(), total.countMax()));
            if (total.groups() != null) {
                var table = new TextTable("GROUP", "SITES", "COUNT");
                total.groups()
                        .forEach(group -> table.addRow(
                                group.value() == null ? null : TerminalText.escape(group.value()),
                                group.siteCount(),
                                formatCount(group.countMin(), group.countMax())));
                output.println();
                table.printTo(output);
            }
            if (showsSites) {
                var table = new TextTable("SITE", "COUNT", "WATERMARK", "LABELS");
                total.sites().stream()
                        .sorted(Comparator.comparingLong(KeyTotal.SiteCount::countMin)
                                .reversed())
                        .forEach(site -> table.addRow(
                                site.id(),
                                formatCount(site.countMin(), site.countMax()),
                                site.watermark(),
                                formatLabels(site.labels())));
                output.println();
                table.printTo(output);
            }
        });
        return 0;
    }

    private static String formatCount(long countMin, long countMax) {
        return countMin == countMax ? Long.toString(countMin) : countMin + ".." + countMax;
    }

    private static String formatLabels(Map<String, String> labels) {
        return TerminalText.escape(
                labels.entrySet().stream().map(Object::toString).collect(Collectors.joining(",")));
    }
}
