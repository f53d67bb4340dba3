package io.edgetopk.benchmarks.ingest;

import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** Which version a benchmark runs, and where. */
final class LaunchOptions {
    @Option(names = "--launcher", defaultValue = "${sys:edgetopk.home}/bin/edgetopk", description = "Version to run.")
    private Path launcher;

    @Option(names = "--dir", defaultValue = "${sys:java.io.tmpdir}", description = "A directory on the disk to use.")
    private Path parentDirectory;

    @Option(names = "--base-port", defaultValue = "7000", description = "As for 'edgetopk cluster'.")
    private int basePort;

    Path getLauncher() {
        return launcher;
    }

    Path getParentDirectory() {
        return parentDirectory;
    }

    SiteProcess startSite(int k, int mirrorCount) throws IOException, InterruptedException {
        return new SiteProcess(launcher, parentDirectory, basePort, k, mirrorCount);
    }
}
