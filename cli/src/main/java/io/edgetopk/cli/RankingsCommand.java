package io.edgetopk.cli;

import io.edgetopk.cli.terminal.TerminalText;
import io.edgetopk.client.api.Admin;
import io.edgetopk.client.api.RankingList;
import io.edgetopk.client.api.RankingSpec;
import io.edgetopk.protocol.ranking.RankingDefinition;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "rankings", description = "Create, delete or list rankings.")
final class RankingsCommand {
    /** The other fields of a definition. The coordinator validates them, and fills in the defaults. */
    static final class DefinitionOptions {
        @Option(
                names = "--window",
                paramLabel = "WINDOW",
                description =
                        "all; a duration from 10s to 7d; or hour, day, week (from Monday) or month for the calendar period. Default: all.")
        private String window;

        @Option(
                names = "--step",
                paramLabel = "DURATION",
                description = "How far the start of a duration window moves at a time. Default: about 1/30 of it.")
        private String step;

        @Option(
                names = "--time-zone",
                paramLabel = "ZONE",
                description = "Of a calendar period, such as Europe/Berlin. Default: UTC.")
        private String timeZone;

        @Option(
                names = "--grace",
                paramLabel = "DURATION",
                description =
                        "How long after a calendar period's end its events count in its final answer. Default: 1m.")
        private String grace;

        @Option(names = "--k", paramLabel = "K", description = "The number of ranked keys. Default: 100.")
        private Integer k;

        @Option(
                names = "--exact-counts",
                description = "Publish exact counts in place of bounds, at more WAN traffic."
                        + " --exact-counts=false ends that.")
        private Boolean exactCounts;

        @Option(
                names = "--ttl",
                paramLabel = "DURATION",
                description = "Delete the ranking this long after its creation, such as 1h. Default: none.")
        private String ttl;

        @Option(
                names = "--backfill",
                paramLabel = "DURATION",
                description =
                        "Also count the retained records of this last duration, or none. Default: all of a window, and none over all time.")
        private String backfill;
    }

    @Command(
            name = "create",
            description = "Create a ranking, or change its --k, --exact-counts, --grace or --ttl."
                    + " Those that a change omits keep their values.")
    void createRanking(
            @Mixin CoordinatorOptions coordinators,
            @Mixin ProjectionOptions projection,
            @Mixin DefinitionOptions options,
            @Parameters(paramLabel = "NAME", description = "The ranking's name.") String name)
            throws IOException {
        var definition = new RankingSpec(
                projection.key,
                projection.separator,
                projection.where,
                projection.weight,
                options.window,
                options.step,
                options.timeZone,
                options.k,
                options.exactCounts,
                projection.getSites(),
                options.grace,
                options.ttl,
                options.backfill);
        coordinators
                .getOutput()
                .println(coordinators
                        .createClient()
                        .put(getPath(name), definition, Admin.Result.class)
                        .message());
    }

    @Command(name = "delete", description = "Delete a ranking, and its counts on every site.")
    void deleteRanking(
            @Mixin CoordinatorOptions coordinators,
            @Parameters(paramLabel = "NAME", description = "The ranking's name.") String name)
            throws IOException {
        coordinators
                .getOutput()
                .println(coordinators
                        .createClient()
                        .delete(getPath(name), Admin.Result.class)
                        .message());
    }

    @Command(
            name = "skip-period",
            description = "Give up the final answer of a period that cannot be proved, so that the later ones close.")
    void skipPeriod(
            @Mixin CoordinatorOptions coordinators,
            @Parameters(paramLabel = "NAME", description = "The ranking's name.") String name,
            @Parameters(paramLabel = "TIME", description = "A time within its oldest period that is not final.")
                    Instant time)
            throws IOException {
        String path = getPath(name) + "/periods/" + time + "/skip";
        coordinators
                .getOutput()
                .println(coordinators
                        .createClient()
                        .post(path, null, Admin.Result.class)
                        .message());
    }

    @Command(name = "list", description = "List each ranking with its definition, status and event counts.")
    void listRankings(@Mixin CoordinatorOptions coordinators, @Mixin ListingOptions listing) throws IOException {
        RankingList list = coordinators.createClient().get("/v1/rankings", RankingList.class);
        var table = new TextTable(
                "NAME",
                "KEY",
                "WHERE",
                "WEIGHT",
                "WINDOW",
                "K",
                "STATUS",
                "COUNTED",
                "SKIPPED",
                "TOO_OLD",
                "SCOPE",
                "SITES",
                "BACKFILL");
        for (RankingList.Ranking ranking : list.rankings()) {
            RankingSpec definition = ranking.definition();
            table.addRow(
                    ranking.name(),
                    joinTexts(",", definition.key()),
                    joinTexts(" and ", definition.where()),
                    definition.weight(),
                    definition.window(),
                    definition.k(),
                    ranking.status(),
                    ranking.counted(),
                    ranking.skipped(),
                    ranking.tooOld(),
                    ranking.scope(),
                    definition.sites() == null ? null : TerminalText.formatLabels(definition.sites()),
                    describeBackfill(ranking.backfill()));
        }
        listing.printListing(list, table::printTo);
    }

    private static @Nullable String describeBackfill(RankingList.@Nullable Backfill backfill) {
        if (backfill == null) {
            return null;
        } else if (backfill.runningSites() > 0) {
            return (int) (100 * backfill.progress()) + "%";
        }
        return backfill.incompleteSites() == 0 ? "done" : "incomplete:" + backfill.incompleteSites();
    }

    private static @Nullable String joinTexts(String separator, @Nullable List<String> texts) {
        return texts == null || texts.isEmpty() ? null : String.join(separator, texts);
    }

    private static String getPath(String name) {
        RankingDefinition.checkName(name);
        return "/v1/admin/rankings/" + name;
    }
}
