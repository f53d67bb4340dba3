package io.edgetopk.cli;

import io.edgetopk.client.api.Admin;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "init", description = "Form a new cluster once, or rebuild one that lost every coordinator disk.")
final class InitCommand implements Callable<Integer> {
    @Mixin
    private CoordinatorOptions coordinators;

    @Option(
            names = "--cluster-id",
            paramLabel = "HEX",
            description = "To rebuild: the lost cluster's id, shown by GET /v1/status of any site.")
    private @Nullable String clusterId;

    @Option(
            names = "--sites",
            split = ",",
            paramLabel = "ID",
            description = "To rebuild: every site of the cluster. There is no answer until all have reported.")
    private @Nullable List<String> sites;

    @Override
    public Integer call() throws IOException {
        coordinators.postCommand("init", new Admin.InitRequest(clusterId, sites));
        return 0;
    }
}
