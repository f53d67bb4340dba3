package io.edgetopk.cli.fault;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.edgetopk.cli.cluster.ClusterSettings;
import io.edgetopk.cli.process.ProgramRun;
import io.edgetopk.client.ClientOptions;
import io.edgetopk.client.SiteClient;
import io.edgetopk.client.TopKReader;
import io.edgetopk.client.api.TopK;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("system")
class MergeIT {
    private static final int COLD_KEY_COUNT = 200_000;

    @TempDir
    Path directory;

    private FaultCluster cluster;
    private long nextSequence;

    @Test
    void retiredSiteCountsOnceAndNoLongerBlocksANearTie() throws Exception {
        ClusterSettings settings = ClusterSettings.builder(directory.resolve("cluster"))
                .siteCount(2)
                .coordinatorCount(1)
                .mirrorCount(1)
                .k(3)
                .basePort(0)
                .build();
        try (var started = new FaultCluster(settings, false, UnaryOperator.identity())) {
            cluster = started;
            sendKeys("s1", "a\n".repeat(3000) + "b\n".repeat(2000) + "c\n".repeat(1000));
            waitForAnswer(answer -> answer.ranking().size() == 3);
            sendKeys(
                    "s1",
                    IntStream.range(0, COLD_KEY_COUNT)
                            .mapToObj(index -> "cold" + index + "\n")
                            .collect(Collectors.joining()));
            waitForAnswer(answer -> answer.sites().get(0).watermark() == 6000 + COLD_KEY_COUNT);
            cluster.killNodes(List.of("s1"));
            waitForAnswer(answer -> !answer.sites().get(0).reachable());
            cluster.runAdminCommand("c1", "sites", "retire", "s1");
            // Only the one event of cold7 at s1 lifts it above the key that wins their tie.
            sendKeys("s2", "cold7\n".repeat(5000) + "an\n".repeat(5000));
            waitForAnswer(answer -> answer.status() == TopK.Status.BLOCKED);

            Object[] command = {
                "merge",
                "--url",
                cluster.getSpec("s2").url(),
                cluster.getSpec("s1").dataDirectory()
            };
            try (ProgramRun interrupted = ProgramRun.startEdgetopk(directory, command)) {
                await().atMost(ProgramRun.TIMEOUT)
                        .pollInterval(Duration.ofMillis(5))
                        .until(() -> countStagedBytes() > 300_000);
                cluster.killNodes(List.of("s2"));
                interrupted.getProcess().destroyForcibly().waitFor();
            }
            cluster.restartNodes(List.of("s2"));
            assertThat(ProgramRun.runEdgetopk(directory, command)).contains("counts the 206000 events");
            // The mirror must have the merge too.
            cluster.killNodes(List.of("s2"));
            cluster.removeData("s2");
            cluster.restartNodes(List.of("s2"));
            assertThat(ProgramRun.runEdgetopk(directory, command)).contains("already counts");
            sendKeys("s2", "b\n");

            TopK answer = waitForAnswer(latest ->
                    latest.status() == TopK.Status.LIVE && latest.sites().get(1).watermark() == 10_001);
            assertThat(answer.ranking()).extracting(TopK.Entry::key).containsExactly("cold7", "an", "a");
            assertThat(3000L)
                    .isBetween(
                            answer.ranking().get(2).countMin(),
                            answer.ranking().get(2).countMax());
            assertThat(answer.sites().get(0).mergedInto()).isEqualTo("s2");
            assertThat(answer.sites().get(0).watermark()).isEqualTo(6000 + COLD_KEY_COUNT);

            checkMergedSiteCannotReturnFromItsMirror();
        }
    }

    private void checkMergedSiteCannotReturnFromItsMirror() throws IOException {
        cluster.removeData("s1");
        cluster.restartNodes(List.of("s1"));
        await().atMost(ProgramRun.TIMEOUT)
                .ignoreExceptionsInstanceOf(IOException.class)
                .untilAsserted(() -> assertThat(cluster.fetchResource("s1", "/v1/status", Map.class)
                                .get("not_ready_reason"))
                        .asString()
                        .contains("is merged into another site"));
        sendKeys("s2", "b\n");
        waitForAnswer(latest ->
                latest.status() == TopK.Status.LIVE && latest.sites().get(1).watermark() == 10_002);
    }

    /** The log is preallocated by at most 256 KiB. */
    private long countStagedBytes() {
        return cluster.getSpec("s2")
                .dataDirectory()
                .resolve("log-0000000000000000")
                .toFile()
                .length();
    }

    private void sendKeys(String siteId, String lines) throws IOException {
        new SiteClient(cluster.getSpec(siteId).url(), ClientOptions.createDefault())
                .send("test-" + nextSequence++, 1, lines.getBytes(UTF_8));
    }

    private TopK waitForAnswer(Predicate<TopK> condition) {
        var reader = new TopKReader(cluster.getUrls(List.of("c1")), ClientOptions.createDefault());
        return await().atMost(ProgramRun.TIMEOUT)
                .ignoreExceptionsInstanceOf(IOException.class)
                .until(reader::getTopK, condition);
    }
}
