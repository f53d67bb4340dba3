package io.edgetopk.cli;

import io.edgetopk.cli.terminal.TerminalText;
import io.edgetopk.client.AdminClient;
import io.edgetopk.client.api.Admin;
import io.edgetopk.client.api.MirrorList;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "mirrors", description = "List a site's mirrors, or let a site stop waiting for one.")
final class MirrorsCommand {
    @Spec
    private CommandSpec spec;

    static final class SiteOptions {
        private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(5);

        @Option(names = "--url", required = true, paramLabel = "SITE", description = "Base URL of the site.")
        private URI url;

        @Mixin
        private ConnectionOptions connection;

        AdminClient createClient() throws IOException {
            return new AdminClient(
                    List.of(url),
                    connection.createBuilder().retryTimeout(RETRY_TIMEOUT).build());
        }
    }

    @Command(name = "list", description = "List the mirrors, as their site sees them.")
    void listMirrors(@Mixin SiteOptions site, @Mixin ListingOptions listing) throws IOException {
        MirrorList mirrors = site.createClient().get("/v1/mirrors", MirrorList.class);
        var table = new TextTable("MIRROR", "ADDRESS", "STATE", "LAG_BYTES", "PROBLEM");
        for (MirrorList.Mirror mirror : mirrors.mirrors()) {
            String problem = mirror.problem() == null ? null : TerminalText.escape(mirror.problem());
            table.addRow(mirror.id(), mirror.address(), mirror.state().getApiName(), mirror.lagBytes(), problem);
        }
        listing.printListing(mirrors, table::printTo);
    }

    @Command(
            name = "skip",
            description = {
                "Let a starting site go on without the mirror that it is waiting for, or a running site use an unverified mirror.",
                "This is safe if no other process of the site runs, and its data directory was neither lost nor restored. It applies once."
            })
    void skipMirror(@Mixin SiteOptions site, @Mixin Confirmation confirmation) throws IOException {
        confirmation.requireReply(
                "If the site's disk was replaced or restored, events that only the skipped mirror has are lost."
                        + " If another process of the site runs, the events that one of the two acknowledges are lost.",
                "skip");
        Admin.Result result = site.createClient().post("/v1/admin/mirrors/skip", null, Admin.Result.class);
        spec.commandLine().getOut().println(result.message());
    }
}
