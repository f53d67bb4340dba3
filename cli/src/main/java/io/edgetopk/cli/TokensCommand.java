package io.edgetopk.cli;

import io.edgetopk.client.api.Tokens;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "tokens", description = "Create, list or revoke the coordinators' named API tokens.")
final class TokensCommand {
    @Command(name = "create", description = "Print a new token. It cannot be shown again.")
    void createToken(
            @Mixin CoordinatorOptions coordinators,
            @Option(names = "--scope", paramLabel = "SCOPE", description = "read, query or admin. Default: read.")
                    @Nullable
                    String scope,
            @Option(
                            names = {"--rankings", "--ranking"},
                            split = ",",
                            paramLabel = "RANKING",
                            description = "Let it read only these rankings, and nothing else of the cluster.")
                    @Nullable
                    List<String> rankings,
            @Parameters(paramLabel = "NAME", description = "The name by which it is listed and revoked.") String name)
            throws IOException {
        coordinators
                .getOutput()
                .println(coordinators.createClient().createToken(new Tokens.Spec(name, scope, rankings)));
    }

    @Command(name = "list", description = "List the named tokens, without their secrets.")
    void listTokens(@Mixin CoordinatorOptions coordinators, @Mixin ListingOptions listing) throws IOException {
        Tokens.Listing tokens = coordinators.createClient().listTokens();
        var table = new TextTable("NAME", "SCOPE", "CREATED", "RANKINGS");
        for (Tokens.Summary token : tokens.tokens()) {
            table.addRow(
                    token.name(),
                    token.scope(),
                    token.createdAt(),
                    token.rankings() == null ? "(all)" : String.join(",", token.rankings()));
        }
        listing.printListing(tokens, table::printTo);
    }

    @Command(name = "revoke", description = "Refuse a token from now on, and end its streams.")
    void revokeToken(
            @Mixin CoordinatorOptions coordinators,
            @Parameters(paramLabel = "NAME", description = "The token's name.") String name)
            throws IOException {
        coordinators
                .getOutput()
                .println(coordinators.createClient().revokeToken(name).message());
    }
}
