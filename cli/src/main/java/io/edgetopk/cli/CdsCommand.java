package io.edgetopk.cli;

import io.edgetopk.cli.cluster.ClassArchives;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
        name = "cds",
        description = {
            "Create class-data sharing archives, with which nodes start faster in less memory.",
            "They are written beside the jar. Run it again after an upgrade of edgetopk or of Java."
        })
final class CdsCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Override
    public Integer call() throws IOException, InterruptedException {
        for (Path archive : ClassArchives.createArchives()) {
            spec.commandLine().getOut().println("Wrote " + archive);
        }
        return ExitCode.OK;
    }
}
