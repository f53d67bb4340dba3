package io.edgetopk.cli.client;

import static io.edgetopk.cli.client.TestCluster.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.edgetopk.cli.process.ProgramRun;
import io.edgetopk.client.AdminClient;
import io.edgetopk.client.ClientOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code ship} between a real broker and a real cluster. */
@Tag("system")
class ShipKafkaIT {
    private static final int PARTITION_COUNT = 4;

    private static KafkaBroker broker;

    private final Map<String, Integer> counts = new ConcurrentHashMap<>();
    private final List<ProgramRun> shippers = new ArrayList<>();

    private List<String> javaOptions = List.of();

    @TempDir
    private Path directory;

    @BeforeAll
    static void startBroker(@TempDir Path brokerDirectory) throws Exception {
        broker = new KafkaBroker(brokerDirectory);
    }

    @AfterAll
    static void stopBroker() {
        broker.close();
    }

    @AfterEach
    void stopShippers() {
        shippers.forEach(ProgramRun::close);
    }

    @Test
    void countsEachRecordOnceThroughCrashesRebalancesAndAPausedShipper() throws Exception {
        broker.createTopic("faults", PARTITION_COUNT);
        var isProducing = new AtomicBoolean(true);
        try (var cluster = new TestCluster(directory, 1, 1, 0)) {
            CompletableFuture<Void> producing =
                    CompletableFuture.runAsync(() -> produceTransactions("faults", isProducing));
            try {
                ProgramRun first = startShipper(cluster, "faults");
                awaitProgress(cluster);
                ProgramRun second = startShipper(cluster, "faults");
                awaitMembers(2);

                sendSignal(first, "STOP"); // It continues with records that the second has shipped meanwhile.
                awaitMembers(1);
                awaitProgress(cluster);
                sendSignal(first, "CONT");
                awaitMembers(2);

                cluster.killNode("s1");
                second.close();
                cluster.restartNode("s1");
                awaitProgress(cluster);
            } finally {
                isProducing.set(false);
            }
            producing.get();

            cluster.assertCounts(counts);
            awaitCondition()
                    .untilAsserted(() -> assertThat(readSenders(cluster).findValuesAsText("lagging"))
                            .hasSize(PARTITION_COUNT)
                            .containsOnly("false"));
            cluster.assertCounts(counts);
        }
    }

    @Test
    void startsAtTheEndOnceAndGivesAResetSiteOnlyTheRecordsThatTheClusterLacks() throws Exception {
        broker.createTopic("reset", PARTITION_COUNT);
        produceRecords("reset", "skipped", "none");
        counts.clear();
        try (var cluster = new TestCluster(directory, 1, 1, 0)) {
            ProgramRun shipper = startShipper(cluster, "reset", "--from-end");
            awaitCondition().until(() -> readSenders(cluster).path("senders").size() == PARTITION_COUNT);
            produceRecords("reset", "reported", "snappy");
            cluster.assertCounts(counts);

            cluster.killNode("c1");
            produceRecords("reset", "unreported", "zstd");
            awaitCondition().until(() -> cluster.getWatermark("s1") == 200);
            shipper.getProcess().destroy();
            shipper.waitForExit();
            cluster.killNode("s1");
            Files.move(cluster.getDataDirectory("s1"), directory.resolve("lost"));
            produceRecords("reset", "later", "gzip");
            cluster.restartNode("c1");
            ProgramRun.runEdgetopk(
                    directory, "sites", "reset", "s1", "--yes", "--retry-timeout=2m", "--url", cluster.getUrl("c1"));
            cluster.restartNode("s1");
            startShipper(cluster, "reset", "--from-end");

            cluster.assertCounts(counts);
        }
    }

    /** The partitions have more bytes together than the heap. */
    @Test
    void shipsABacklogOfManyPartitionsInASmallHeap() throws Exception {
        int partitionCount = 100;
        int recordCount = 1000;
        String key = "k".repeat(1000);
        broker.createTopic("backlog", partitionCount);
        try (KafkaProducer<String, String> producer =
                broker.createProducer(Map.of("compression.type", "lz4", "batch.size", 1 << 17))) {
            for (int index = 0; index < partitionCount * recordCount; index++) {
                var unused = producer.send(new ProducerRecord<>("backlog", index / recordCount, null, key));
            }
        }
        try (var cluster = new TestCluster(directory, 1, 1, 0)) {
            javaOptions = List.of("-Xmx96m", "-XX:+UseSerialGC", "-XX:+ExitOnOutOfMemoryError");
            ProgramRun shipper = startShipper(cluster, "backlog");

            awaitCondition()
                    .until(() -> !shipper.getProcess().isAlive()
                            || cluster.getWatermark("s1") == (long) partitionCount * recordCount);
            assertThat(shipper.getProcess().isAlive()).as(shipper.readStdout()).isTrue();
        }
    }

    @Test
    void idlePartitionsOfAResetSiteDoNotDependOnTheGroupsOffsets() throws Exception {
        broker.createTopic("idle", PARTITION_COUNT);
        produceRecords("idle", "reported", "none");
        try (var cluster = new TestCluster(directory, 1, 1, 0)) {
            ProgramRun shipper = startShipper(cluster, "idle");
            cluster.assertCounts(counts);

            cluster.killNode("s1");
            Files.move(cluster.getDataDirectory("s1"), directory.resolve("lost"));
            ProgramRun.runEdgetopk(
                    directory, "sites", "reset", "s1", "--yes", "--retry-timeout=2m", "--url", cluster.getUrl("c1"));
            cluster.restartNode("s1");
            awaitCondition()
                    .ignoreExceptions()
                    .until(() -> readSenders(cluster).path("senders").size() == PARTITION_COUNT);
            shipper.getProcess().destroy();
            shipper.waitForExit();
            awaitCondition()
                    .ignoreExceptions()
                    .untilAsserted(() -> broker.getAdmin()
                            .deleteConsumerGroups(List.of("idle-s1"))
                            .all()
                            .get());
            produceRecords("idle", "later", "none");
            startShipper(cluster, "idle");

            cluster.assertCounts(counts);
        }
    }

    @Test
    void dryRunShowsKeysAndAMissingTopicIsAnError() throws Exception {
        broker.createTopic("sample", PARTITION_COUNT);
        produceRecords("sample", "/a", "none");
        Object[] arguments = {
            "ship", "--dry-run", "--format=keys", "--kafka-brokers", broker.getAddress(), "--kafka-topic=sample"
        };

        assertThat(ProgramRun.runEdgetopk(directory, arguments)).contains("key /a", "100 counted");

        arguments[arguments.length - 1] = "--kafka-topic=absent";
        try (ProgramRun run = ProgramRun.startEdgetopk(directory, arguments)) {
            assertThat(run.waitForError()).contains("topic absent", "does not exist");
        }
    }

    private ProgramRun startShipper(TestCluster cluster, String topic, String... options) throws IOException {
        Path config = Files.writeString(directory.resolve("kafka.properties"), "\uFEFFgroup.id=" + topic + "\r\n");
        Stream<Object> arguments = Stream.of(
                "ship",
                "--url",
                cluster.getUrl("s1"),
                "--format=keys",
                "--kafka-brokers",
                broker.getAddress(),
                "--kafka-topic",
                topic,
                "--kafka-config",
                config);
        ProcessBuilder command = ProgramRun.createEdgetopkCommand(
                Stream.concat(arguments, Stream.of(options)).toArray());
        command.command().addAll(1, javaOptions);
        shippers.add(new ProgramRun(command, directory));
        return shippers.get(shippers.size() - 1);
    }

    private void produceRecords(String topic, String key, String compression) {
        try (KafkaProducer<String, String> producer = broker.createProducer(Map.of("compression.type", compression))) {
            for (int index = 0; index < 100; index++) {
                var unused = producer.send(new ProducerRecord<>(topic, index % PARTITION_COUNT, null, key));
            }
        }
        counts.put(key, 100);
    }

    /** Every third transaction is aborted, and each has a tombstone, so the offsets have gaps. */
    private void produceTransactions(String topic, AtomicBoolean isProducing) {
        try (KafkaProducer<String, String> producer =
                broker.createProducer(Map.of("transactional.id", topic, "compression.type", "lz4"))) {
            producer.initTransactions();
            for (int round = 0; isProducing.get(); round++) {
                boolean isAborted = round % 3 == 0;
                producer.beginTransaction();
                for (int index = 0; index < 40; index++) {
                    String key = "/" + (round + index) % 37;
                    var unused = producer.send(
                            new ProducerRecord<>(topic, index % PARTITION_COUNT, null, index == 0 ? null : key));
                    if (index > 0 && !isAborted) {
                        counts.merge(key, 1, Integer::sum);
                    }
                }
                producer.flush();
                if (isAborted) {
                    producer.abortTransaction();
                } else {
                    producer.commitTransaction();
                }
            }
        }
    }

    private static void awaitProgress(TestCluster cluster) throws IOException {
        long watermark = cluster.getWatermark("s1");
        awaitCondition().until(() -> cluster.getWatermark("s1") > watermark + 200);
    }

    private static void awaitMembers(int memberCount) {
        awaitCondition().ignoreExceptions().until(() -> {
            var members = broker.getAdmin()
                    .describeConsumerGroups(List.of("faults-s1"))
                    .all()
                    .get()
                    .get("faults-s1")
                    .members();
            return members.size() == memberCount
                    && members.stream()
                            .noneMatch(member ->
                                    member.assignment().topicPartitions().isEmpty());
        });
    }

    private static JsonNode readSenders(TestCluster cluster) throws IOException {
        return new AdminClient(List.of(cluster.getUrl("s1")), ClientOptions.createDefault())
                .get("/v1/senders", JsonNode.class);
    }

    private static void sendSignal(ProgramRun run, String signal) throws IOException, InterruptedException {
        assertThat(new ProcessBuilder(
                                "kill",
                                "-" + signal,
                                Long.toString(run.getProcess().pid()))
                        .start()
                        .waitFor())
                .isZero();
    }
}
