package io.edgetopk.cli;

import io.edgetopk.client.ClientOptions;
import java.io.IOException;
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
        String token = readToken(file);
        if (token != null) {
            try {
                builder.token(token);
            } catch (IllegalArgumentException e) {
                throw new IOException("cannot use " + (file == null ? "EDGETOPK_TOKEN" : "--token-file " + file), e);
            }
        }
        return caFile == null ? builder : builder.caFile(caFile);
    }

    public @Nullable Path getCaFile() {
        return caFile;
    }

    /** Returns null if no token is configured. */
    public @Nullable String readToken() throws IOException {
        return readToken(tokenFile);
    }

    private static @Nullable String readToken(@Nullable Path file) throws IOException {
        if (file == null) {
            String variable = System.getenv().getOrDefault("EDGETOPK_TOKEN", "").strip();
            return variable.isEmpty() ? null : variable;
        }
        return TextFiles.readText(file).strip();
    }
}
