package io.edgetopk.benchmarks.coordinator;

import io.edgetopk.benchmarks.ProcessUsage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;

/** A child process that runs {@code benchmarks/fleet sites}. It ends with this process. */
final class FleetProcess {
    private final Path cutFile;
    private final Process process;

    FleetProcess(Path planFile, int index, Path tlsDirectory, List<ReplicaProcess> replicas) throws IOException {
        cutFile = planFile.resolveSibling("cuts-" + index + ".gz");
        process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:+UseG1GC",
                        "-XX:MaxGCPauseMillis=50",
                        "-XX:+UseTransparentHugePages",
                        "-cp",
                        System.getProperty("java.class.path"),
                        FleetCommand.class.getName(),
                        "sites",
                        planFile.toString(),
                        "--process=" + index,
                        "--tls-dir=" + tlsDirectory,
                        "--cuts=" + cutFile,
                        "--coordinators="
                                + replicas.stream()
                                        .map(ReplicaProcess::getSiteAddress)
                                        .collect(Collectors.joining(",")))
                .redirectError(
                        planFile.resolveSibling("sites-" + index + ".log").toFile())
                .start();
    }

    void waitUntilReady() throws IOException {
        if (!FleetCommand.READY_LINE.equals(process.inputReader().readLine())) {
            throw new IOException("the sites did not start; see their log beside " + cutFile);
        }
    }

    void connectSites() throws IOException {
        process.getOutputStream().write('\n');
        process.getOutputStream().flush();
    }

    double getCpuSeconds() {
        return new ProcessUsage(process.pid()).getCpuSeconds();
    }

    /** Returns the file of the cuts. */
    Path stopSites() throws IOException, InterruptedException {
        process.getOutputStream().close();
        if (process.waitFor() != 0) {
            throw new IOException(
                    "the sites exited with code=" + process.exitValue() + "; see their log beside " + cutFile);
        }
        return cutFile;
    }
}
