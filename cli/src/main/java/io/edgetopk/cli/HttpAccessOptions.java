package io.edgetopk.cli;

import io.edgetopk.transport.Addresses;
import io.edgetopk.transport.http.AccessScope;
import io.edgetopk.transport.http.AccessTokens;
import io.edgetopk.transport.http.HttpLimits;
import io.edgetopk.transport.http.HttpSettings;
import io.edgetopk.transport.http.HttpSettings.HttpsFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that protect the HTTP server of a node or a shipper. Tokens never appear on the command line. */
final class HttpAccessOptions {
    @Option(names = "--https-cert", paramLabel = "FILE", description = "Serve HTTPS with this PEM certificate chain.")
    private @Nullable Path certificateFile;

    @Option(names = "--https-key", paramLabel = "FILE", description = "PEM private key of --https-cert.")
    private @Nullable Path keyFile;

    @Option(
            names = "--read-token-file",
            paramLabel = "FILE",
            description = "Tokens that may read rankings, status and metrics. Or set EDGETOPK_READ_TOKEN.")
    private @Nullable Path readTokenFile;

    @Option(
            names = "--allow-insecure-http",
            description = "Listen on a non-loopback address without HTTPS or without tokens.")
    private boolean allowsInsecure;

    /**
     * Returns the settings of a server at {@code address}.
     *
     * @param defaultHttps applies without {@code --https-cert}
     * @param otherTokens those of the scopes other than {@link AccessScope#READ}
     */
    HttpSettings createSettings(
            String address, Optional<HttpsFiles> defaultHttps, Map<AccessScope, List<String>> otherTokens)
            throws IOException {
        Map<AccessScope, List<String>> tokens = new EnumMap<>(AccessScope.class);
        tokens.putAll(otherTokens);
        tokens.put(AccessScope.READ, readTokens(AccessScope.READ, readTokenFile));
        return new HttpSettings(
                Addresses.parse(address),
                getHttpsFiles().or(() -> defaultHttps),
                new AccessTokens(tokens),
                allowsInsecure,
                HttpLimits.DEFAULT);
    }

    private Optional<HttpsFiles> getHttpsFiles() {
        if (certificateFile != null && keyFile != null) {
            return Optional.of(new HttpsFiles(certificateFile, keyFile));
        }
        if (certificateFile != null || keyFile != null) {
            throw new IllegalArgumentException("--https-cert and --https-key must be given together");
        }
        return Optional.empty();
    }

    static List<String> readTokens(AccessScope scope, @Nullable Path file) throws IOException {
        String variable = "EDGETOPK_" + scope.name() + "_TOKEN";
        String text = file != null ? TextFiles.readText(file) : System.getenv(variable);
        if (text == null) {
            return List.of();
        }
        List<String> tokens =
                text.lines().map(String::strip).filter(line -> !line.isEmpty()).toList();
        if (tokens.isEmpty()) {
            throw new IllegalArgumentException((file != null ? file : variable) + " contains no " + scope + " token");
        }
        return tokens;
    }
}
