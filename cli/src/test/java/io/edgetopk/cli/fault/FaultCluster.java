package io.edgetopk.cli.fault;

import static io.edgetopk.cli.process.ProgramRun.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.edgetopk.cli.cluster.ClusterDirectory;
import io.edgetopk.cli.cluster.ClusterSettings;
import io.edgetopk.cli.cluster.LocalCluster;
import io.edgetopk.cli.cluster.NodeProcess;
import io.edgetopk.cli.cluster.NodeSpec;
import io.edgetopk.cli.process.ProgramRun;
import io.edgetopk.client.AdminClient;
import io.edgetopk.client.ClientOptions;
import io.edgetopk.client.api.CoordinatorStatus;
import io.edgetopk.files.SharedMemoryRecord;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** A local cluster whose processes, data directories and network a test can break. */
final class FaultCluster implements AutoCloseable {
    private static final ClientOptions SINGLE_ATTEMPT = ClientOptions.builder()
            .retryTimeout(Duration.ZERO)
            .requestTimeout(Duration.ofSeconds(30))
            .build();

    /** Enough for the stack trace of a failure and that of the exit. */
    private static final int LOG_TAIL_LINE_COUNT = 60;

    private final Path directory;
    private final ProxyNetwork network;
    private final LocalCluster cluster;
    private final List<String> coordinatorIds;
    private final List<String> siteIds;
    private final Map<String, NodeProcess> nodes = new LinkedHashMap<>();
    private final Set<String> killedIds = new HashSet<>();
    private final Set<String> pausedIds = new HashSet<>();

    /** @param usesProxies whether the nodes are connected through {@link #getNetwork()} */
    FaultCluster(ClusterSettings settings, boolean usesProxies, UnaryOperator<NodeSpec> customizer)
            throws IOException, InterruptedException {
        directory = settings.dataDirectory();
        ClusterDirectory opened = ClusterDirectory.open(settings);
        coordinatorIds = new ArrayList<>(
                opened.getCoordinators().stream().map(NodeSpec::id).toList());
        siteIds = opened.getSites().stream().map(NodeSpec::id).toList();
        network = new ProxyNetwork(directory, opened.getCoordinators());
        cluster = LocalCluster.start(opened, spec -> customizer.apply(usesProxies ? network.connectNode(spec) : spec));
        cluster.getNodes().forEach(node -> nodes.put(node.spec().id(), node));
    }

    Path getDirectory() {
        return directory;
    }

    ProxyNetwork getNetwork() {
        return network;
    }

    List<String> getCoordinatorIds() {
        return List.copyOf(coordinatorIds);
    }

    List<String> getSiteIds() {
        return siteIds;
    }

    List<String> getNodeIdsExcept(String... excludedIds) {
        return Stream.concat(coordinatorIds.stream(), siteIds.stream())
                .filter(id -> !List.of(excludedIds).contains(id))
                .toList();
    }

    List<String> getCoordinatorIdsExcept(String excludedId) {
        return coordinatorIds.stream().filter(id -> !id.equals(excludedId)).toList();
    }

    NodeSpec getSpec(String id) {
        return nodes.get(id).spec();
    }

    List<URI> getUrls(Collection<String> ids) {
        return ids.stream().map(id -> getSpec(id).url()).toList();
    }

    /** Sends one GET request to one node. */
    <T> T fetchResource(String id, String path, Class<T> type) throws IOException {
        return new AdminClient(List.of(getSpec(id).url()), SINGLE_ATTEMPT).get(path, type);
    }

    /** Runs an administration command against {@code coordinatorId}, and returns its output. */
    String runAdminCommand(String coordinatorId, Object... arguments) throws IOException, InterruptedException {
        Stream<Object> options =
                Stream.of("--url", getSpec(coordinatorId).url(), "--retry-timeout", TIMEOUT.toSeconds());
        return ProgramRun.runEdgetopk(
                directory, Stream.concat(Stream.of(arguments), options).toArray());
    }

    String waitForLeader() {
        return waitForLeader(coordinatorIds);
    }

    /** Waits until one of {@code candidateIds} leads and serves answers. */
    String waitForLeader(Collection<String> candidateIds) {
        return await("a leader among " + candidateIds)
                .atMost(TIMEOUT)
                .until(() -> candidateIds.stream().filter(this::isLeader).findFirst(), Optional::isPresent)
                .orElseThrow();
    }

    /** Sends SIGKILL to all of {@code ids} before it waits for any. */
    void killNodes(Collection<String> ids) {
        checkNoUnexpectedExit();
        killedIds.addAll(ids);
        pausedIds.removeAll(ids);
        ids.forEach(id -> nodes.get(id).process().destroyForcibly());
        ids.forEach(id -> nodes.get(id).process().onExit().join());
    }

    /** Deletes what a reboot would of a killed node: its record in shared memory. */
    void simulateReboot(String id) throws IOException {
        SharedMemoryRecord.delete(getSpec(id).dataDirectory());
    }

    /** Sends SIGTERM, as a service manager does, and waits for the exit. */
    void stopNode(String id) {
        checkNoUnexpectedExit();
        killedIds.add(id);
        NodeProcess.stopAll(List.of(nodes.get(id)));
    }

    void restartNodes(Collection<String> ids) throws IOException {
        for (String id : ids) {
            startNode(getSpec(id));
        }
    }

    void startNode(NodeSpec spec) throws IOException {
        nodes.put(spec.id(), cluster.startNode(spec));
        killedIds.remove(spec.id());
    }

    /** Runs a process of a killed or stopped node that must exit by itself, and returns what it has logged. */
    String runUntilExit(NodeSpec spec) throws IOException, InterruptedException {
        int previousLength = Files.readString(spec.logFile()).length();
        NodeProcess node = cluster.startNode(spec);
        assertThat(node.process().waitFor(TIMEOUT.toSeconds(), TimeUnit.SECONDS))
                .isTrue();
        return Files.readString(spec.logFile()).substring(previousLength);
    }

    /** Records that the running node {@code newId} has taken the membership of the killed {@code oldId}. */
    void replaceCoordinator(String oldId, String newId) {
        coordinatorIds.set(coordinatorIds.indexOf(oldId), newId);
    }

    void pauseNode(String id) throws IOException, InterruptedException {
        pausedIds.add(id);
        sendSignal(id, "STOP");
    }

    void resumeNode(String id) throws IOException, InterruptedException {
        sendSignal(id, "CONT");
        pausedIds.remove(id);
    }

    /** Copies the data directory of a killed node, and returns the copy. */
    Path backUpData(String id) throws IOException {
        Path source = getSpec(id).dataDirectory();
        Path backup = Files.createTempDirectory(directory, "backup").resolve(id);
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, backup.resolve(source.relativize(path)));
            }
        }
        return backup;
    }

    /** Takes the data directory away from a killed node, and returns its new location. */
    Path removeData(String id) throws IOException {
        return Files.move(
                getSpec(id).dataDirectory(),
                Files.createTempDirectory(directory, "removed").resolve(id));
    }

    /** Replaces the data directory of a killed node, and returns the new location of the replaced one. */
    Path restoreData(String id, Path backup) throws IOException {
        Path replaced = removeData(id);
        Files.move(backup, getSpec(id).dataDirectory());
        return replaced;
    }

    void checkNoUnexpectedExit() {
        assertThat(nodes.values().stream()
                        .filter(node -> !node.process().isAlive()
                                && !killedIds.contains(node.spec().id()))
                        .map(node -> node.describeExit() + "\n" + readLogTail(node.spec())))
                .as("nodes that exited by themselves")
                .isEmpty();
    }

    @Override
    public void close() throws IOException {
        nodes.values().forEach(node -> node.process().destroyForcibly());
        cluster.close();
        network.close();
    }

    private static String readLogTail(NodeSpec spec) {
        try {
            String log = new String(Files.readAllBytes(spec.logFile()), StandardCharsets.UTF_8);
            List<String> lines = log.lines()
                    .filter(line -> !line.startsWith("\tat java.base/"))
                    .toList();
            return String.join("\n", lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT), lines.size()));
        } catch (IOException e) {
            return "unreadable log: " + e;
        }
    }

    private boolean isLeader(String id) {
        if (killedIds.contains(id) || pausedIds.contains(id)) {
            return false;
        }
        try {
            CoordinatorStatus status = fetchResource(id, "/v1/status", CoordinatorStatus.class);
            return status.role() == CoordinatorStatus.Role.LEADER && status.notReadyReason() == null;
        } catch (IOException e) {
            return false;
        }
    }

    /** Uses the shell's built-in, because Java sends only SIGTERM and SIGKILL. */
    private void sendSignal(String id, String signal) throws IOException, InterruptedException {
        String command = "kill -s " + signal + " " + nodes.get(id).process().pid();
        assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor())
                .as(command)
                .isZero();
    }
}
