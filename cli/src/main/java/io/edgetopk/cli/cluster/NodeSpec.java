package io.edgetopk.cli.cluster;

import java.net.URI;
import java.nio.file.Path;
import java.util.List;

/** How to start one node of a local cluster. All paths, those in {@code command} too, are absolute. */
public record NodeSpec(String id, URI url, Path dataDirectory, Path logFile, List<String> command) {
    public NodeSpec {
        command = List.copyOf(command);
    }

    public NodeSpec withCommand(List<String> newCommand) {
        return new NodeSpec(id, url, dataDirectory, logFile, newCommand);
    }
}
