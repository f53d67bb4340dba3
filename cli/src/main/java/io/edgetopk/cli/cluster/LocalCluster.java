package io.edgetopk.cli.cluster;

import static java.util.Objects.requireNonNull;

import io.edgetopk.client.api.TopK;
import io.edgetopk.site.storage.RetiredDirectory;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A cluster on loopback with every node in its own process. Nodes that die are not restarted. The others stop on
 * {@link #close()} or when this JVM exits.
 */
public final class LocalCluster implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LocalCluster.class);
    private static final Duration STEP_TIMEOUT = Duration.ofMinutes(3);
    private static final Duration FRESHNESS_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration PROGRESS_LOG_INTERVAL = Duration.ofSeconds(15);
    private static final long POLL_INTERVAL_MS = 50;

    private final ClusterDirectory directory;
    private final NodeProbe probe = new NodeProbe();
    private final List<NodeProcess> nodes = new CopyOnWriteArrayList<>();
    private final Thread shutdownHook = new Thread(this::stopNodes, "cluster-shutdown");
    private @Nullable ClusterManifest manifest;
    private volatile boolean stopped;

    private interface Check {
        void run() throws IOException, InterruptedException;
    }

    private LocalCluster(ClusterDirectory directory) {
        this.directory = directory;
    }

    /**
     * Starts all nodes but the merged sites, and returns once every coordinator serves an answer that lists every site.
     *
     * @throws IOException if the directory is locked, a port is in use, or a node fails to start; nothing keeps running
     */
    public static LocalCluster start(ClusterSettings settings) throws IOException, InterruptedException {
        return start(ClusterDirectory.open(settings), UnaryOperator.identity());
    }

    /** Takes ownership of {@code directory}, and passes each node through {@code customizer} before starting it. */
    public static LocalCluster start(ClusterDirectory directory, UnaryOperator<NodeSpec> customizer)
            throws IOException, InterruptedException {
        var cluster = new LocalCluster(directory);
        Runtime.getRuntime().addShutdownHook(cluster.shutdownHook);
        try {
            cluster.startNodes(
                    directory.getCoordinators().stream().map(customizer).toList(),
                    omitMergedSites(directory.getSites()).stream()
                            .map(customizer)
                            .toList(),
                    directory.getMirrors().stream().map(customizer).toList());
            return cluster;
        } catch (IOException | InterruptedException | RuntimeException e) {
            cluster.close();
            throw e;
        }
    }

    public ClusterManifest getManifest() {
        return requireNonNull(manifest);
    }

    /** Returns the processes that this cluster started, in order, whether or not they still run. */
    public List<NodeProcess> getNodes() {
        return List.copyOf(nodes);
    }

    /** Starts {@code spec} as one more process that stops with this cluster. The manifest is not updated. */
    public synchronized NodeProcess startNode(NodeSpec spec) throws IOException {
        if (stopped) {
            throw new IOException("the cluster was stopped");
        }
        NodeProcess node = NodeProcess.start(spec);
        nodes.add(node);
        return node;
    }

    /** Logs a warning whenever one of the nodes started so far exits before the cluster is stopped. */
    public void logNodeExits() {
        for (NodeProcess node : nodes) {
            var unused = node.process().onExit().thenRun(() -> {
                if (!stopped) {
                    LOG.warn("{}; it is not restarted", node.describeExit());
                }
            });
        }
    }

    @Override
    public void close() {
        stopNodes();
        try {
            Runtime.getRuntime().removeShutdownHook(shutdownHook);
        } catch (IllegalStateException e) {
            LOG.debug("The JVM is already exiting", e);
        }
    }

    /** A merged site exits at its start. */
    private static List<NodeSpec> omitMergedSites(List<NodeSpec> sites) throws IOException {
        List<NodeSpec> remaining = new ArrayList<>();
        for (NodeSpec site : sites) {
            if (!RetiredDirectory.isMerged(site.dataDirectory())) {
                remaining.add(site);
            }
        }
        return remaining;
    }

    private void startNodes(List<NodeSpec> coordinatorSpecs, List<NodeSpec> siteSpecs, List<NodeSpec> mirrorSpecs)
            throws IOException, InterruptedException {
        List<NodeProcess> coordinators = new ArrayList<>();
        for (NodeSpec spec : coordinatorSpecs) {
            coordinators.add(startNode(spec));
        }
        List<NodeProcess> mirrors = startInWindows(mirrorSpecs);
        List<NodeProcess> sites = startInWindows(siteSpecs);
        if (!directory.isInitialized()) {
            waitUntil(STEP_TIMEOUT, () -> probe.initializeCluster(coordinatorSpecs.get(0)));
            directory.markInitialized();
        }
        for (NodeSpec coordinator : coordinatorSpecs) {
            waitUntil(STEP_TIMEOUT, () -> probe.checkAnswer(coordinator, siteSpecs, site -> true));
        }
        directory.markInitialized(); // This also stores the nodes' new arguments.
        waitUntilFresh(coordinatorSpecs.get(0), siteSpecs);
        manifest = new ClusterManifest(toManifestNodes(coordinators), toManifestNodes(sites), toManifestNodes(mirrors));
        synchronized (this) {
            if (!stopped) {
                directory.writeManifest(manifest);
            }
        }
    }

    /** Limits the JVMs that are starting at once, so that hundreds of them do not starve the coordinators of CPU. */
    private List<NodeProcess> startInWindows(List<NodeSpec> specs) throws IOException, InterruptedException {
        int windowSize = Math.max(2, Runtime.getRuntime().availableProcessors() * 3 / 4);
        List<NodeProcess> started = new ArrayList<>();
        for (int index = 0; index < specs.size(); index++) {
            while (started.size() < Math.min(index + windowSize, specs.size())) {
                started.add(startNode(specs.get(started.size())));
            }
            NodeSpec oldest = specs.get(index);
            waitUntil(STEP_TIMEOUT, () -> probe.checkPath(oldest, "/healthz"));
        }
        return started;
    }

    /** A site that has lost its log never gets ready, and its operator needs the cluster in order to reset it. */
    private void waitUntilFresh(NodeSpec coordinator, List<NodeSpec> sites) throws IOException, InterruptedException {
        IOException failure = pollCheck(FRESHNESS_TIMEOUT, () -> {
            probe.checkAnswer(coordinator, sites, site -> !site.stale() || site.state() == TopK.SiteState.RETIRED);
            for (NodeSpec site : sites) {
                probe.checkPath(site, "/readyz");
            }
        });
        if (failure != null) {
            LOG.warn("Not every site is ready: {}", failure.getMessage());
        }
    }

    private void waitUntil(Duration timeout, Check check) throws IOException, InterruptedException {
        IOException failure = pollCheck(timeout, check);
        if (failure != null) {
            throw new IOException("the cluster made no progress for " + timeout.toSeconds() + " s", failure);
        }
    }

    /**
     * Repeats {@code check} until it passes. Returns null then, or its last failure after {@code timeout}.
     *
     * @throws IOException if a node has exited
     */
    private @Nullable IOException pollCheck(Duration timeout, Check check) throws IOException, InterruptedException {
        long startNs = System.nanoTime();
        long nextLogNs = PROGRESS_LOG_INTERVAL.toNanos();
        while (true) {
            for (NodeProcess node : nodes) {
                if (!node.process().isAlive()) {
                    throw new IOException(stopped ? "the cluster was stopped" : node.describeExit());
                }
            }
            try {
                check.run();
                return null;
            } catch (IOException e) {
                long elapsedNs = System.nanoTime() - startNs;
                if (elapsedNs >= timeout.toNanos()) {
                    return e;
                } else if (elapsedNs >= nextLogNs) {
                    LOG.info("Waiting: {}", e.getMessage());
                    nextLogNs += PROGRESS_LOG_INTERVAL.toNanos();
                }
            }
            Thread.sleep(POLL_INTERVAL_MS);
        }
    }

    private synchronized void stopNodes() {
        if (stopped) {
            return;
        }
        stopped = true;
        NodeProcess.stopAll(nodes);
        try {
            directory.close();
        } catch (IOException e) {
            LOG.warn("Cannot release the data directory: {}", e.toString());
        }
    }

    private static List<ClusterManifest.Node> toManifestNodes(List<NodeProcess> processes) {
        return processes.stream().map(NodeProcess::toManifestNode).toList();
    }
}
