package io.edgetopk.cli.cluster;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The content of {@code cluster.json}, which exists while a local cluster is ready. */
public record ClusterManifest(List<Node> coordinators, List<Node> sites, List<Node> mirrors) {
    public static final String FILE_NAME = "cluster.json";

    /**
     * One process.
     *
     * @param command restarts the node, from any working directory
     */
    public record Node(String id, URI url, long pid, String dataDir, List<String> command) {}

    public ClusterManifest {
        coordinators = List.copyOf(coordinators);
        sites = List.copyOf(sites);
        mirrors = mirrors == null ? List.of() : List.copyOf(mirrors); // A hand-written file may omit them.
    }

    /** Reads {@code path}, which is the file itself or the data directory of a cluster. */
    public static ClusterManifest read(Path path) throws IOException {
        return JsonFiles.readJson(Files.isDirectory(path) ? path.resolve(FILE_NAME) : path, ClusterManifest.class);
    }
}
