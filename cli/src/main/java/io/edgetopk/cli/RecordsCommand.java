package io.edgetopk.cli;

import static java.util.Objects.requireNonNull;

import io.edgetopk.cli.terminal.TerminalText;
import io.edgetopk.client.api.Admin;
import io.edgetopk.client.api.RecordRetention;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "records", description = "Retain fields of the records at every site, for query and explain.")
final class RecordsCommand {
    private static final String PATH = "/v1/admin/records";

    @Command(
            name = "retain",
            description =
                    "Make every site keep these fields from now on. Options that a change omits keep their values.")
    void retainRecords(
            @Mixin CoordinatorOptions coordinators,
            @Option(
                            names = "--fields",
                            split = ",",
                            paramLabel = "FIELD",
                            description = "Up to 16 fields, such as key,client,referer,status.")
                    @Nullable
                    List<String> fields,
            @Option(names = "--retention", paramLabel = "DURATION", description = "From 1m to 7d. Default: 30m.")
                    @Nullable
                    String retention,
            @Option(names = "--max-size", paramLabel = "SIZE", description = "On each site's disk. Default: 20GiB.")
                    @Nullable
                    String maxSize)
            throws IOException {
        var settings = new RecordRetention(retention, fields, maxSize);
        coordinators
                .getOutput()
                .println(coordinators
                        .createClient()
                        .put(PATH, settings, Admin.Result.class)
                        .message());
    }

    @Command(name = "show", description = "Show what the sites retain, and its size at each.")
    void showRetention(@Mixin CoordinatorOptions coordinators, @Mixin ListingOptions listing) throws IOException {
        RecordRetention settings = coordinators.createClient().get(PATH, RecordRetention.class);
        var table = new TextTable("RETENTION", "MAX_SIZE", "SINCE", "FIELDS");
        String fields = TerminalText.escape(String.join(",", requireNonNull(settings.fields())));
        table.addRow(settings.retention(), settings.maxSize(), settings.since(), fields);
        var sizes = new TextTable("SITE", "MIB");
        requireNonNull(settings.siteBytes())
                .forEach((siteId, byteCount) ->
                        sizes.addRow(siteId, String.format(Locale.ROOT, "%.1f", (double) byteCount / (1 << 20))));
        listing.printListing(settings, output -> {
            table.printTo(output);
            output.println();
            sizes.printTo(output);
        });
    }

    @Command(
            name = "purge",
            description = "Stop retaining, and erase the retained records and the answers of all queries.")
    void purgeRecords(@Mixin CoordinatorOptions coordinators) throws IOException {
        coordinators
                .getOutput()
                .println(coordinators
                        .createClient()
                        .delete(PATH, Admin.Result.class)
                        .message());
    }
}
