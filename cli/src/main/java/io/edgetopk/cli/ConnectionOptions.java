package io.edgetopk.cli;

import io.edgetopk.client.ClientOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of every command that calls an HTTP API. */
public final class ConnectionOptions {
    @Option(
            names = "--token-file",
            paramLabel = "FILE",
            description = "File that holds the API token. Or set EDGETOPK_TOKEN.")
    private @Nullable Path tokenFile;

    @Option(
            names = "--ca-file",
            paramLabel = "FILE",
            description = "PEM certificate of the CA that signed the HTTPS server. Default: the JVM's trust store.")
    private @Nullable Path caFile;

    /** Returns a builder that has the token and the CA. */
    public ClientOptions.Builder createBuilder() throws IOException {
        return createBuilder(tokenFile);
    }

    /** Returns a builder that has the token in {@code file}, and the CA. */
    public ClientOptions.Builder createBuilder(@Nullable Path file) throws IOException {
        ClientOptions.Builder builder = ClientOptions.builder();
        String tokenVariable =
                System.getenv().getOrDefault("EDGETOPK_TOKEN", "").strip();
        if (file != null) {
            try {
                builder.token(Files.readString(file).replace("\uFEFF", "").strip());
            } catch (IOException | IllegalArgumentException e) {
                throw new IOException("cannot use --token-file " + file, e);
            }
        } else if (!tokenVariable.isEmpty()) {
            builder.token(tokenVariable);
        }
        return caFile == null ? builder : builder.caFile(caFile);
    }
}
