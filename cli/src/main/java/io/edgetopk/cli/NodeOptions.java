package io.edgetopk.cli;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The options that a coordinator, a site and a mirror share. */
final class NodeOptions {
    @Option(
            names = "--id",
            required = true,
            paramLabel = "ID",
            description = "The node's id, as in its certificate. For a mirror: SITE.NAME.")
    private String id;

    @Option(
            names = "--data-dir",
            required = true,
            paramLabel = "DIR",
            description = "Holds the node's log and snapshots.")
    private Path dataDirectory;

    @Option(
            names = "--tls-dir",
            required = true,
            paramLabel = "DIR",
            description = "Holds ca.crt, node.crt and node.key from 'edgetopk certs'.")
    private Path tlsDirectory;

    String getId() {
        return id;
    }

    Path getDataDirectory() {
        return dataDirectory;
    }

    Path getTlsDirectory() {
        return tlsDirectory;
    }
}
