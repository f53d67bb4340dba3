package io.edgetopk.cli.load;

import io.edgetopk.cli.ConnectionOptions;
import io.edgetopk.client.ClientOptions;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The credentials of a command that calls both sites and coordinators. */
public final class CredentialOptions {
    @Mixin
    private ConnectionOptions connection = new ConnectionOptions();

    @Option(
            names = "--read-token-file",
            paramLabel = "FILE",
            description = "File that holds the token for the coordinators. Default: --token-file.")
    private @Nullable Path readTokenFile;

    ClientOptions.Builder createSiteClientBuilder() throws IOException {
        return connection.createBuilder();
    }

    ClientOptions.Builder createCoordinatorClientBuilder() throws IOException {
        return readTokenFile == null ? connection.createBuilder() : connection.createBuilder(readTokenFile);
    }
}
