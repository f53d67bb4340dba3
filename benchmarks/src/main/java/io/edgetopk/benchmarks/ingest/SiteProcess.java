package io.edgetopk.benchmarks.ingest;

import com.fasterxml.jackson.databind.JsonNode;
import io.edgetopk.client.api.Json;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** One site and one coordinator in a temporary directory, and the site's use of resources. Linux only. */
final class SiteProcess implements AutoCloseable {
    private final Path directory;
    private final Process cluster;
    private final JsonNode manifest;

    SiteProcess(Path launcher, Path parentDirectory, int basePort, int k) throws IOException, InterruptedException {
        directory = Files.createTempDirectory(parentDirectory, "edgetopk-ingest");
        var command = new ProcessBuilder(
                launcher.toString(),
                "cluster",
                "--sites=1",
                "--coordinators=1",
                "--k=" + k,
                "--base-port=" + basePort,
                "--data-dir=" + directory);
        cluster = command.redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        Runtime.getRuntime().addShutdownHook(new Thread(cluster::destroy));
        Path manifestFile = directory.resolve("cluster.json");
        while (!Files.exists(manifestFile)) {
            if (!cluster.isAlive()) {
                throw new IOException("the cluster exited with code=" + cluster.exitValue() + "; see " + directory);
            }
            Thread.sleep(100);
        }
        manifest = Json.MAPPER.readTree(manifestFile.toFile());
    }

    URI getSiteUrl() {
        return URI.create(manifest.at("/sites/0/url").asText());
    }

    URI getCoordinatorUrl() {
        return URI.create(manifest.at("/coordinators/0/url").asText());
    }

    long getPid() {
        return manifest.at("/sites/0/pid").asLong();
    }

    /** Returns the user and system time of all of the site's threads. */
    double getCpuSeconds() {
        return ProcessHandle.of(getPid())
                        .orElseThrow()
                        .info()
                        .totalCpuDuration()
                        .orElseThrow()
                        .toNanos()
                * 1e-9;
    }

    /** Returns the CPU time of the site's live threads whose names start with {@code namePrefix}. */
    long getThreadCpuNanos(String namePrefix) throws IOException {
        long totalNanos = 0;
        try (Stream<Path> threads = Files.list(Path.of("/proc", Long.toString(getPid()), "task"))) {
            for (Path thread : threads.toList()) {
                if (Files.readString(thread.resolve("comm")).startsWith(namePrefix)) {
                    totalNanos += Long.parseLong(
                            Files.readString(thread.resolve("schedstat")).split(" ", 2)[0]);
                }
            }
        }
        return totalNanos;
    }

    long getPeakResidentBytes() throws IOException {
        return 1024 * readProcField("status", "VmHWM:");
    }

    long getDiskWrittenBytes() throws IOException {
        return readProcField("io", "write_bytes:");
    }

    @Override
    public void close() throws IOException {
        cluster.destroy();
        cluster.onExit().join();
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(path);
            }
        }
    }

    private long readProcField(String fileName, String field) throws IOException {
        List<String> lines = Files.readAllLines(Path.of("/proc", Long.toString(getPid()), fileName));
        String line = lines.stream()
                .filter(text -> text.startsWith(field))
                .findFirst()
                .orElseThrow();
        return Long.parseLong(line.replaceAll("\\D", ""));
    }
}
