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
     * @param otherTokenFiles for each scope of the server other than {@link AccessScope#READ}, its file if it has one
     */
    HttpSettings createSettings(
            String address, Optional<HttpsFiles> defaultHttps, Map<AccessScope, Optional<Path>> otherTokenFiles)
            throws IOException {
        Map<AccessScope, Optional<Path>> files = new EnumMap<>(AccessScope.class);
        files.putAll(otherTokenFiles);
        files.put(AccessScope.READ, Optional.ofNullable(readTokenFile));
        return new HttpSettings(
                Addresses.parse(address),
                getHttpsFiles().or(() -> defaultHttps),
                loadTokens(files),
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

    /** A scope without a file takes its tokens from its environment variable. */
    private static AccessTokens loadTokens(Map<AccessScope, Optional<Path>> files) throws IOException {
        Map<AccessScope, List<String>> constantTokens = new EnumMap<>(AccessScope.class);
        files.forEach((scope, file) -> {
            String variable = "EDGETOPK_" + scope.name() + "_TOKEN";
            String text = System.getenv(variable);
            if (file.isEmpty() && text != null) {
                constantTokens.put(scope, parseTokens(scope, variable, text));
            }
        });
        var tokens = new AccessTokens(constantTokens);
        for (Map.Entry<AccessScope, Optional<Path>> entry : files.entrySet()) {
            if (entry.getValue().isPresent()) {
                Path file = entry.getValue().get();
                tokens = tokens.withFile(
                        entry.getKey(),
                        file,
                        () -> parseTokens(entry.getKey(), file.toString(), TextFiles.readText(file)));
            }
        }
        return tokens;
    }

    private static List<String> parseTokens(AccessScope scope, String source, String text) {
        List<String> tokens =
                text.lines().map(String::strip).filter(line -> !line.isEmpty()).toList();
        if (tokens.isEmpty()) {
            throw new IllegalArgumentException(source + " contains no " + scope + " token");
        }
        return tokens;
    }
}
