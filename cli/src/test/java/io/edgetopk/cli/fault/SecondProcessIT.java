package io.edgetopk.cli.fault;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.edgetopk.cli.cluster.NodeSpec;
import io.edgetopk.cli.cluster.Ports;
import io.edgetopk.cli.process.ProgramRun;
import io.edgetopk.client.ClientOptions;
import io.edgetopk.client.SiteClient;
import io.edgetopk.client.api.TopK;
import io.edgetopk.workload.stream.WorkloadKind;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A second process of site s1 starts on a copy of its data directory, while the first keeps reporting. */
@Tag("system")
class SecondProcessIT extends FaultTestBase {
    private static final ClientOptions SHORT_RETRY =
            ClientOptions.builder().retryTimeout(Duration.ofSeconds(5)).build();

    SecondProcessIT() {
        super(WorkloadKind.ZIPF, 3, /* usesProxies= */ false);
    }

    @Test
    void copyAcknowledgesNothingAndTheAnswerShowsAFork() throws Exception {
        cluster.killNodes(List.of("s1"));
        Path directory = cluster.backUpData("s1");
        cluster.restartNodes(List.of("s1"));
        load.waitUntilLive();
        String address = Ports.HOST + ":" + Ports.reserveFreeRange(1);
        NodeSpec original = cluster.getSpec("s1");
        List<String> command = replaceOption(
                replaceOption(original.command(), "--data-dir", directory.toString()), "--listen", address);
        var copy = new NodeSpec(
                "copy", URI.create("http://" + address), directory, directory.resolveSibling("copy.log"), command);

        cluster.startNode(copy);
        waitForRefusal();
        assertThatThrownBy(() -> sendBatch(copy, SHORT_RETRY)).hasMessageContaining("another process of site s1");
        killAndRestartLeader();
        assertThatThrownBy(() -> sendBatch(copy, SHORT_RETRY)).hasMessageContaining("another process of site s1");

        cluster.stopNode("copy");
        cluster.startNode(copy.withCommand(
                replaceOption(command, "--coordinators", Ports.HOST + ":" + Ports.reserveFreeRange(1))));
        await("the start of the copy")
                .atMost(ProgramRun.TIMEOUT)
                .ignoreExceptionsInstanceOf(IOException.class)
                .until(() -> cluster.fetchResource("copy", "/v1/status", Map.class) != null);
        assertThatThrownBy(() -> sendBatch(copy, SHORT_RETRY)).hasMessageContaining("has not confirmed its log");
        cluster.stopNode("copy");

        cluster.startNode(copy.withCommand(
                replaceOption(command, "--data-dir", createFork().toString())));
        TopK forked = load.waitForAnswer(
                "forked",
                answer -> Boolean.TRUE.equals(CheckedLoad.getSite(answer, "s1").forked()));
        assertThat(forked.status()).isEqualTo(TopK.Status.DEGRADED);

        cluster.stopNode("copy");
        restartLoad(
                () -> cluster.runAdminCommand(cluster.waitForLeader(), "sites", "reset", "s1", "--yes"),
                cluster.getSiteIds());
    }

    /** Returns a directory with an event that s1 has acknowledged during an outage, and lacks afterwards. */
    private Path createFork() throws Exception {
        List<String> siteIds = cluster.getSiteIds();
        restartLoad(() -> {}, siteIds.subList(1, siteIds.size()));
        cluster.killNodes(cluster.getCoordinatorIds());
        cluster.pauseNode("s1");
        Path backup = cluster.backUpData("s1");
        cluster.resumeNode("s1");
        sendBatch(cluster.getSpec("s1"), ClientOptions.createDefault());
        cluster.killNodes(List.of("s1"));
        Path fork = cluster.restoreData("s1", backup);
        cluster.restartNodes(cluster.getCoordinatorIds());
        cluster.restartNodes(List.of("s1"));
        await("the session of s1")
                .atMost(ProgramRun.TIMEOUT)
                .ignoreExceptionsInstanceOf(IOException.class)
                .until(() -> cluster.fetchResource("s1", "/v1/status", Map.class)
                        .get("ready")
                        .equals(true));
        load.waitUntilLive();
        return fork;
    }

    private void waitForRefusal() {
        await("the refusal of the copy")
                .atMost(ProgramRun.TIMEOUT)
                .ignoreExceptionsInstanceOf(IOException.class)
                .until(() ->
                        cluster.fetchResource("copy", "/v1/status", Map.class).containsKey("coordinator_refusal"));
    }

    private static void sendBatch(NodeSpec site, ClientOptions options) throws IOException {
        new SiteClient(site.url(), options).send("test", 1, "only-on-the-copy\n".getBytes(UTF_8));
    }

    private static List<String> replaceOption(List<String> command, String option, String value) {
        List<String> replaced = new ArrayList<>(command);
        replaced.set(command.indexOf(option) + 1, value);
        return replaced;
    }
}
