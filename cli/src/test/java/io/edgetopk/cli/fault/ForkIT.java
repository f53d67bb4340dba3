package io.edgetopk.cli.fault;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.edgetopk.cli.cluster.ClusterSettings;
import io.edgetopk.cli.process.ProgramRun;
import io.edgetopk.client.ClientOptions;
import io.edgetopk.client.SiteClient;
import io.edgetopk.client.TopKReader;
import io.edgetopk.client.api.IngestAck;
import io.edgetopk.client.api.TopK;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A site acknowledges events while it is cut off, and a copy of its directory from before them takes over. */
@Tag("system")
class ForkIT {
    /** Each takes 2 MB in the log, so the snapshots replace its first segment. */
    private static final int LARGE_BATCH_COUNT = 20;

    private static final String LARGE_BATCH = IntStream.range(0, 1000)
            .mapToObj(index -> index + "\n")
            .collect(Collectors.joining())
            .repeat(1000);

    @TempDir
    Path directory;

    private FaultCluster cluster;

    @Test
    void mergeCountsTheEventsOfBothProcessesOnce() throws Exception {
        ClusterSettings settings = ClusterSettings.builder(directory.resolve("cluster"))
                .siteCount(1)
                .coordinatorCount(1)
                .basePort(0)
                .build();
        try (var started = new FaultCluster(settings, false, UnaryOperator.identity())) {
            cluster = started;
            sendBatch("retrying", 1, "shared\n".repeat(50_000));
            waitForTotal(50_000);
            cluster.killNodes(List.of("c1"));
            cluster.pauseNode("s1");
            Path backup = cluster.backUpData("s1");
            cluster.resumeNode("s1");
            sendBatch("retrying", 2, "retried\n".repeat(40_000));
            sendBatch("retrying", 3, "original\n".repeat(30_000));
            sendLargeBatches("large");
            cluster.killNodes(List.of("s1"));
            Path fork = cluster.restoreData("s1", backup);
            cluster.restartNodes(List.of("c1", "s1"));
            sendBatch("retrying", 2, "retried\n".repeat(40_000));
            assertThatThrownBy(() -> sendBatch("retrying", 4, "copy\n")).hasMessageContaining("leaves a gap");

            Object[] command = {"merge", "--url", cluster.getSpec("s1").url(), fork};
            assertThat(ProgramRun.runEdgetopk(directory, command)).contains("added 20030000 events", "had 40000");
            cluster.killNodes(List.of("s1"));
            cluster.restartNodes(List.of("s1"));
            assertThat(ProgramRun.runEdgetopk(directory, command)).contains("added 0 events");
            assertThat(sendBatch("retrying", 3, "original\n".repeat(30_000)).duplicate())
                    .isTrue();
            sendBatch("retrying", 4, "copy\n".repeat(25_000));

            TopK answer = waitForTotal(20_145_000);
            assertThat(answer.ranking().subList(0, 5))
                    .extracting(TopK.Entry::key)
                    .containsExactly("shared", "retried", "original", "copy", "0");
            assertThat(answer.sites().get(0).watermark()).isEqualTo(20_145_000);

            checkRetainedSegmentsAreDeletedOnceReported();
        }
    }

    private void checkRetainedSegmentsAreDeletedOnceReported() throws Exception {
        cluster.killNodes(List.of("c1"));
        sendLargeBatches("later");
        cluster.restartNodes(List.of("c1"));
        await().atMost(ProgramRun.TIMEOUT).until(() -> !hasRetainedSegment());
    }

    private void sendLargeBatches(String producerId) throws IOException {
        for (int sequence = 1; sequence <= LARGE_BATCH_COUNT; sequence++) {
            sendBatch(producerId, sequence, LARGE_BATCH);
        }
        await().atMost(ProgramRun.TIMEOUT).until(this::hasRetainedSegment);
    }

    private boolean hasRetainedSegment() throws IOException {
        try (Stream<Path> files = Files.list(cluster.getSpec("s1").dataDirectory())) {
            return files.anyMatch(file -> file.getFileName().toString().startsWith("retained-"));
        }
    }

    private IngestAck sendBatch(String producerId, long sequence, String lines) throws IOException {
        return new SiteClient(cluster.getSpec("s1").url(), ClientOptions.createDefault())
                .send(producerId, sequence, lines.getBytes(UTF_8));
    }

    private TopK waitForTotal(long total) {
        var reader = new TopKReader(cluster.getUrls(List.of("c1")), ClientOptions.createDefault());
        return await().atMost(ProgramRun.TIMEOUT)
                .ignoreExceptionsInstanceOf(IOException.class)
                .until(
                        reader::getTopK,
                        answer -> answer.status() == TopK.Status.LIVE
                                && Long.valueOf(total).equals(answer.total()));
    }
}
