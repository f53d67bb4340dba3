package io.edgetopk.cli;

import io.edgetopk.transport.http.AccessScope;
import io.edgetopk.transport.http.HttpLimits;
import io.edgetopk.transport.http.HttpSettings;
import io.edgetopk.transport.http.HttpSettings.HttpsFiles;
import io.edgetopk.transport.tls.CertificateAuthority;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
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

    @Mixin
    private HttpAccessOptions access = new HttpAccessOptions();

    @Option(
            names = "--ingest-token-file",
            paramLabel = "FILE",
            description = "Tokens that may send events, one a line. Or set EDGETOPK_INGEST_TOKEN.")
    private @Nullable Path ingestTokenFile;

    @Option(
            names = "--query-token-file",
            paramLabel = "FILE",
            description = "Tokens that may query the retained records, and read. Or set EDGETOPK_QUERY_TOKEN.")
    private @Nullable Path queryTokenFile;

    @Option(
            names = "--admin-token-file",
            paramLabel = "FILE",
            description = "Tokens that may do everything. Or set EDGETOPK_ADMIN_TOKEN.")
    private @Nullable Path adminTokenFile;

    @Option(
            names = "--max-connections",
            paramLabel = "N",
            description = "Largest number of HTTP connections. Default: ${DEFAULT-VALUE}.")
    private int maxConnections = HttpLimits.DEFAULT.maxConnections();

    HttpServerOptions(int defaultPort) {
        listenAddress = "127.0.0.1:" + defaultPort;
    }

    HttpSettings createSettings(Path tlsDirectory) throws IOException {
        Map<AccessScope, Optional<Path>> tokenFiles = Map.of(
                AccessScope.INGEST, Optional.ofNullable(ingestTokenFile),
                AccessScope.QUERY, Optional.ofNullable(queryTokenFile),
                AccessScope.ADMIN, Optional.ofNullable(adminTokenFile));
        return access.createSettings(
                        listenAddress,
                        usesHttps ? Optional.of(HttpsFiles.ofNode(tlsDirectory)) : Optional.empty(),
                        tokenFiles)
                .withLimits(HttpLimits.DEFAULT.withMaxConnections(maxConnections))
                .withHostNames(CertificateAuthority.readHosts(tlsDirectory));
    }
}
