package io.edgetopk.benchmarks.coordinator;

import io.edgetopk.client.AdminClient;
import io.edgetopk.client.ClientOptions;
import io.edgetopk.client.api.CoordinatorStatus;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One of three coordinator processes on loopback. */
final class ReplicaProcess {
    static final int COUNT = 3;
    private static final String HOST = "127.0.0.1";

    private final ProcessBuilder command;
    private final String siteAddress;
    private final URI url;
    private final @Nullable String token;
    private final Path caFile;
    private final AdminClient adminClient;
    private Process process;

    /** @param token an admin token for HTTPS, or null for plain HTTP */
    ReplicaProcess(Path launcher, Path directory, int index, int basePort, @Nullable String token) throws IOException {
        String id = getId(index);
        url = URI.create((token == null ? "http://" : "https://") + HOST + ":" + (basePort + index));
        siteAddress = HOST + ":" + (basePort + COUNT + index);
        String peers = IntStream.range(0, COUNT)
                .mapToObj(peer -> getId(peer) + "=" + HOST + ":" + (basePort + 2 * COUNT + peer))
                .collect(Collectors.joining(","));
        command = new ProcessBuilder(
                        launcher.toString(),
                        "coordinator",
                        "--id=" + id,
                        "--data-dir=" + directory.resolve(id),
                        "--tls-dir=" + directory.resolve("tls").resolve(id),
                        "--listen=" + url.getAuthority(),
                        "--site-listen=" + siteAddress,
                        "--peers=" + peers)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        directory.resolve(id + ".log").toFile()));
        if (token != null) {
            command.command().add("--https");
            command.environment().put("EDGETOPK_ADMIN_TOKEN", token);
        }
        this.token = token;
        caFile = directory.resolve("tls").resolve(id).resolve("ca.crt");
        adminClient = new AdminClient(List.of(url), createClientOptions(Duration.ofMinutes(5)));
        process = command.start();
    }

    static String getId(int index) {
        return "c" + (index + 1);
    }

    URI getUrl() {
        return url;
    }

    String getSiteAddress() {
        return siteAddress;
    }

    Path getCaFile() {
        return caFile;
    }

    long getPid() {
        return process.pid();
    }

    /** Returns a client that waits for the process to start. */
    AdminClient getAdminClient() {
        return adminClient;
    }

    ClientOptions createClientOptions(Duration retryTimeout) throws IOException {
        ClientOptions.Builder options = ClientOptions.builder().retryTimeout(retryTimeout);
        return (token == null ? options : options.token(token).caFile(caFile)).build();
    }

    CoordinatorStatus getStatus() throws IOException {
        return adminClient.get("/v1/status", CoordinatorStatus.class);
    }

    void sendSignal(String name) throws IOException, InterruptedException {
        int exitCode = new ProcessBuilder("kill", "-" + name, Long.toString(getPid()))
                .start()
                .waitFor();
        if (exitCode != 0) {
            throw new IOException("kill -" + name + " " + getPid() + " exited with code=" + exitCode);
        }
    }

    void killProcess() {
        process.destroyForcibly().onExit().join();
    }

    void restartProcess() throws IOException {
        process = command.start();
    }
}
