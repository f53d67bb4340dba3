package io.edgetopk.benchmarks.ingest;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** Which version a benchmark runs, and where. */
final class LaunchOptions {
    @Option(names = "--launcher", defaultValue = "${sys:edgetopk.home}/bin/edgetopk", description = "Version to run.")
    private Path launcher;

    @Option(names = "--dir", defaultValue = "${sys:java.io.tmpdir}", description = "A directory on the disk to use.")
    private Path parentDirectory;

    @Option(names = "--base-port", defaultValue = "7000", description = "As for 'edgetopk cluster'.")
    private int basePort;

    Path getParentDirectory() {
        return parentDirectory;
    }

    SiteProcess startSite(int k, int mirrorCount) throws IOException, InterruptedException {
        return new SiteProcess(launcher, parentDirectory, basePort, k, mirrorCount);
    }

    /** The process is stopped when this JVM exits, at the latest. */
    Process startShip(SiteProcess site, Path stateDirectory, String... arguments) throws IOException {
        var command = new ArrayList<>(List.of(
                launcher.toString(),
                "ship",
                "--url=" + site.getSiteUrl(),
                "--state-dir=" + stateDirectory,
                "--log-level=warn"));
        command.addAll(List.of(arguments));
        Process ship = new ProcessBuilder(command)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        Runtime.getRuntime().addShutdownHook(new Thread(ship::destroy));
        return ship;
    }
}
