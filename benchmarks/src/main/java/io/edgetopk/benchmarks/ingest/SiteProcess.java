package io.edgetopk.benchmarks.ingest;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.edgetopk.benchmarks.ProcessUsage;
import io.edgetopk.client.ClientOptions;
import io.edgetopk.client.TopKReader;
import io.edgetopk.client.api.Json;
import io.edgetopk.client.api.TopK;
import java.io.File;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.SocketException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** One site and one coordinator in a temporary directory. */
final class SiteProcess implements AutoCloseable {
    private static final int ANSWER_TIMEOUT_SECONDS = 60;
    private static final int POLL_INTERVAL_MS = 20;

    private final Path directory;
    private final Process cluster;
    private final JsonNode manifest;
    private final List<ProcessHandle> mirrors = new ArrayList<>();
    private ProcessHandle site;

    SiteProcess(Path launcher, Path parentDirectory, int basePort, int k, int mirrorCount)
            throws IOException, InterruptedException {
        directory = Files.createTempDirectory(parentDirectory, "edgetopk-ingest");
        var command = new ProcessBuilder(
                launcher.toString(),
                "cluster",
                "--sites=1",
                "--coordinators=1",
                "--k=" + k,
                "--base-port=" + basePort,
                "--data-dir=" + directory);
        if (mirrorCount > 0) { // The baseline version has no such option.
            command.command().add("--mirrors=" + mirrorCount);
        }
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
        site = ProcessHandle.of(manifest.at("/sites/0/pid").asLong()).orElseThrow();
        for (JsonNode mirror : manifest.path("mirrors")) {
            mirrors.add(ProcessHandle.of(mirror.path("pid").asLong()).orElseThrow());
        }
        Runtime.getRuntime().addShutdownHook(new Thread(this::killNodes));
    }

    URI getSiteUrl() {
        return URI.create(manifest.at("/sites/0/url").asText());
    }

    URI getCoordinatorUrl() {
        return URI.create(manifest.at("/coordinators/0/url").asText());
    }

    TopK waitForAnswer(long watermark) throws IOException, InterruptedException {
        return waitForAnswer("default", watermark);
    }

    TopK waitForAnswer(String ranking, long watermark) throws IOException, InterruptedException {
        var reader = new TopKReader(List.of(getCoordinatorUrl()), ClientOptions.createDefault(), ranking);
        for (int second = 0; second < ANSWER_TIMEOUT_SECONDS; second++) {
            TopK answer = reader.getTopK();
            if (answer.sites().get(0).watermark() == watermark) {
                return answer;
            }
            Thread.sleep(1000);
        }
        throw new IOException("no answer reached watermark=" + watermark + " in " + ANSWER_TIMEOUT_SECONDS + " s");
    }

    List<ProcessHandle> listMirrors() {
        return List.copyOf(mirrors);
    }

    /** Kills the first mirror, and starts it again on an empty directory. */
    void replaceFirstMirror() throws IOException, InterruptedException {
        mirrors.set(0, restartNode(mirrors.get(0), manifest.at("/mirrors/0"), /* deletesData= */ true));
    }

    /** Returns the usage of the site's current process. */
    ProcessUsage getUsage() {
        return new ProcessUsage(site.pid());
    }

    /** Kills the site and starts it again. Returns when it is ready, with the {@link System#nanoTime()} of the kill. */
    long killAndRestart(boolean deletesData) throws IOException, InterruptedException {
        long killNanos = System.nanoTime();
        site = restartNode(site, manifest.at("/sites/0"), deletesData);
        while (!isReady()) {
            if (!site.isAlive()) {
                throw new IOException("the site exited: " + Files.readString(directory.resolve("restart.log")));
            }
            Thread.sleep(POLL_INTERVAL_MS);
        }
        return killNanos;
    }

    /** Returns the files in the site's data directory. */
    List<File> listDataFiles() {
        return List.of(requireNonNull(new File(manifest.at("/sites/0/data_dir").asText()).listFiles()));
    }

    @Override
    public void close() throws IOException {
        killNodes();
        cluster.destroy();
        cluster.onExit().join();
        site.onExit().join();
        deleteRecursively(directory);
    }

    static void deleteRecursively(Path directory) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(path);
            }
        }
    }

    private boolean isReady() throws IOException {
        var connection =
                (HttpURLConnection) getSiteUrl().resolve("/readyz").toURL().openConnection();
        try {
            return connection.getResponseCode() == HttpURLConnection.HTTP_OK;
        } catch (SocketException e) {
            return false;
        } finally {
            connection.disconnect();
        }
    }

    private ProcessHandle restartNode(ProcessHandle process, JsonNode node, boolean deletesData)
            throws IOException, InterruptedException {
        process.destroyForcibly();
        while (process.isAlive()) { // onExit polls a process that is not a child only every few hundred milliseconds.
            Thread.sleep(POLL_INTERVAL_MS);
        }
        if (deletesData) {
            deleteRecursively(Path.of(node.path("data_dir").asText()));
        }
        return new ProcessBuilder(Json.MAPPER.treeToValue(node.path("command"), String[].class))
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("restart.log").toFile())
                .start()
                .toHandle();
    }

    private void killNodes() {
        site.destroyForcibly();
        mirrors.forEach(ProcessHandle::destroyForcibly);
    }
}
