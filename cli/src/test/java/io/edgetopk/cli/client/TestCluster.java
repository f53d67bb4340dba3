package io.edgetopk.cli.client;

import static io.edgetopk.cli.process.ProgramRun.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.edgetopk.cli.cluster.ClusterSettings;
import io.edgetopk.cli.cluster.LocalCluster;
import io.edgetopk.cli.cluster.NodeProcess;
import io.edgetopk.cli.cluster.NodeSpec;
import io.edgetopk.client.ClientOptions;
import io.edgetopk.client.Producer;
import io.edgetopk.client.SiteClient;
import io.edgetopk.client.TopKReader;
import io.edgetopk.client.api.TopK;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.awaitility.core.ConditionFactory;

/** A small cluster of real processes with exact counts, as its clients see it. */
final class TestCluster implements AutoCloseable {
    private static final ClientOptions OPTIONS =
            ClientOptions.builder().retryTimeout(TIMEOUT).build();

    private final LocalCluster cluster;

    TestCluster(Path directory, int siteCount, int coordinatorCount, int mirrorCount)
            throws IOException, InterruptedException {
        cluster = LocalCluster.start(ClusterSettings.builder(directory.resolve("cluster"))
                .siteCount(siteCount)
                .coordinatorCount(coordinatorCount)
                .mirrorCount(mirrorCount)
                .coordinatorArguments(List.of("--exact-counts"))
                .basePort(0)
                .build());
    }

    static ConditionFactory awaitCondition() {
        return await().atMost(TIMEOUT).pollInterval(Duration.ofMillis(100));
    }

    static int findFreePort() throws IOException {
        try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return socket.getLocalPort();
        }
    }

    URI getUrl(String id) {
        return getNodes(id).get(0).spec().url();
    }

    Path getCaFile() {
        List<String> command = getNodes("c1").get(0).spec().command();
        return Path.of(command.get(command.indexOf("--tls-dir") + 1), "ca.crt");
    }

    Path getDataDirectory(String id) {
        List<String> command = getNodes(id).get(0).spec().command();
        return Path.of(command.get(command.indexOf("--data-dir") + 1));
    }

    void killNode(String id) {
        getNodes(id).forEach(node -> node.process().destroyForcibly().onExit().join());
    }

    /** Starts a killed node with its original command and {@code arguments}. */
    void restartNode(String id, String... arguments) throws IOException {
        NodeSpec spec = getNodes(id).get(0).spec();
        cluster.startNode(spec.withCommand(
                Stream.concat(spec.command().stream(), Stream.of(arguments)).toList()));
    }

    void addEvents(String siteId, Map<String, Integer> counts) throws IOException {
        try (var producer = new Producer(getUrl(siteId), OPTIONS)) {
            for (Map.Entry<String, Integer> count : counts.entrySet()) {
                for (int i = 0; i < count.getValue(); i++) {
                    producer.add(count.getKey());
                }
            }
        }
    }

    long getWatermark(String siteId) throws IOException {
        return new SiteClient(getUrl(siteId), OPTIONS).getStatus().watermark();
    }

    /** Waits for an answer with at least the sum of {@code expected}, and compares its counts. */
    void assertCounts(Map<String, Integer> expected) {
        long eventCount =
                expected.values().stream().mapToLong(Integer::longValue).sum();
        Callable<TopK> read = new TopKReader(List.of(getUrl("c1")), OPTIONS)::getTopK;
        TopK answer = awaitCondition()
                .until(
                        read,
                        next -> next.sites().stream()
                                        .mapToLong(TopK.Site::watermark)
                                        .sum()
                                >= eventCount);
        assertThat(answer.ranking().stream()
                        .collect(Collectors.toMap(TopK.Entry::key, entry -> (int) entry.countMax())))
                .isEqualTo(expected);
    }

    @Override
    public void close() {
        cluster.close();
    }

    private List<NodeProcess> getNodes(String id) {
        return cluster.getNodes().stream()
                .filter(node -> node.spec().id().equals(id))
                .toList();
    }
}
