package io.edgetopk.cli;

import io.edgetopk.transport.Addresses;
import io.edgetopk.transport.http.AccessScope;
import io.edgetopk.transport.http.AccessTokens;
import io.edgetopk.transport.http.HttpLimits;
import io.edgetopk.transport.http.HttpSettings;
import io.edgetopk.transport.http.HttpSettings.HttpsFiles;
import io.edgetopk.transport.tls.NodeCredentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of a node's HTTP API. Tokens never appear on the command line. */
final class HttpServerOptions {
    @Option(
            names = "--listen",
            paramLabel = "HOST:PORT",
            description = "Address of the HTTP API. Default: ${DEFAULT-VALUE}.")
    private String listenAddress;

    @Option(names = "--https", description = "Serve HTTPS, by default with the node's own certificate.")
    private boolean usesHttps;

    @Option(names = "--https-cert", paramLabel = "FILE", description = "PEM certificate chain; implies --https.")
    private @Nullable Path certificateFile;

    @Option(names = "--https-key", paramLabel = "FILE", description = "PEM private key of --https-cert.")
    private @Nullable Path keyFile;

    @Option(
            names = "--ingest-token-file",
            paramLabel = "FILE",
            description = "Tokens that may send events, one a line. Or set EDGETOPK_INGEST_TOKEN.")
    private @Nullable Path ingestTokenFile;

    @Option(
            names = "--read-token-file",
            paramLabel = "FILE",
            description = "Tokens that may read rankings, status and metrics. Or set EDGETOPK_READ_TOKEN.")
    private @Nullable Path readTokenFile;

    @Option(
            names = "--admin-token-file",
            paramLabel = "FILE",
            description = "Tokens that may do everything. Or set EDGETOPK_ADMIN_TOKEN.")
    private @Nullable Path adminTokenFile;

    @Option(
            names = "--allow-insecure-http",
            description = "Listen on a non-loopback address without HTTPS or without tokens.")
    private boolean allowsInsecure;

    @Option(
            names = "--max-connections",
            paramLabel = "N",
            description = "Largest number of HTTP connections. Default: ${DEFAULT-VALUE}.")
    private int maxConnections = HttpLimits.DEFAULT.maxConnections();

    HttpServerOptions(int defaultPort) {
        listenAddress = "127.0.0.1:" + defaultPort;
    }

    HttpSettings createSettings(Path tlsDirectory) throws IOException {
        Map<AccessScope, List<String>> tokens = new EnumMap<>(AccessScope.class);
        tokens.put(AccessScope.INGEST, readTokens(AccessScope.INGEST, ingestTokenFile));
        tokens.put(AccessScope.READ, readTokens(AccessScope.READ, readTokenFile));
        tokens.put(AccessScope.ADMIN, readTokens(AccessScope.ADMIN, adminTokenFile));
        return new HttpSettings(
                Addresses.parse(listenAddress),
                getHttpsFiles(tlsDirectory),
                new AccessTokens(tokens),
                allowsInsecure,
                HttpLimits.DEFAULT.withMaxConnections(maxConnections));
    }

    private Optional<HttpsFiles> getHttpsFiles(Path tlsDirectory) {
        if (certificateFile != null && keyFile != null) {
            return Optional.of(new HttpsFiles(certificateFile, keyFile));
        }
        if (certificateFile != null || keyFile != null) {
            throw new IllegalArgumentException("--https-cert and --https-key must be given together");
        }
        return usesHttps
                ? Optional.of(new HttpsFiles(
                        tlsDirectory.resolve(NodeCredentials.CERTIFICATE_FILE),
                        tlsDirectory.resolve(NodeCredentials.KEY_FILE)))
                : Optional.empty();
    }

    private static List<String> readTokens(AccessScope scope, @Nullable Path file) throws IOException {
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
