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
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.awaitility.core.ThrowingRunnable;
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
    private String properties = "";
    private String siteId = "s1";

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
    void holdsOnlyATopicThatTheSitesOwnLostLogCanHave() throws Exception {
        broker.createTopic("held", PARTITION_COUNT);
        broker.createTopic("unrelated", PARTITION_COUNT);
        produceRecords("held", "reported", "none");
        try (var cluster = new TestCluster(directory, 2, 1, 0)) {
            ProgramRun shipper = startShipper(cluster, "held");
            cluster.assertCounts(counts);
            stopAndRun(
                    shipper,
                    () -> broker.getAdmin()
                            .deleteConsumerGroups(List.of("held-s1"))
                            .all()
                            .get());
            produceRecords("unrelated", "unrelated", "none");
            cluster.killNode("s1");
            Files.move(cluster.getDataDirectory("s1"), directory.resolve("lost"));
            ProgramRun.runEdgetopk(
                    directory, "sites", "reset", "s1", "--yes", "--retry-timeout=2m", "--url", cluster.getUrl("c1"));
            cluster.restartNode("s1");
            ProgramRun held = startShipper(cluster, "held");
            awaitCondition().until(() -> held.readStderr().contains("held-0 is held"));

            siteId = "s2";
            startShipper(cluster, "unrelated");
            cluster.assertCounts(counts);

            Map<TopicPartition, OffsetAndMetadata> offsets = IntStream.range(0, PARTITION_COUNT)
                    .boxed()
                    .collect(Collectors.toMap(
                            index -> new TopicPartition("held", index),
                            index -> new OffsetAndMetadata(100 / PARTITION_COUNT)));
            stopAndRun(
                    held,
                    () -> broker.getAdmin()
                            .alterConsumerGroupOffsets("held-s1", offsets)
                            .all()
                            .get());
            produceRecords("held", "later", "none");
            siteId = "s1";
            startShipper(cluster, "held");
            cluster.assertCounts(counts);
        }
    }

    @Test
    void countsTheRecordsThatReuseTheOffsetsOfATruncation() throws Exception {
        broker.createTopic("truncated", PARTITION_COUNT);
        produceRecords("truncated", "synced", "none");
        long syncedSize = Files.size(broker.getSegment("truncated"));
        produceRecords("truncated", "unsynced", "none");
        try (var cluster = new TestCluster(directory, 1, 1, 0)) {
            ProgramRun shipper = startShipper(cluster, "truncated");
            cluster.assertCounts(counts);
            shipper.getProcess().destroy();
            shipper.waitForExit();

            broker.restartWithShorterSegment("truncated", syncedSize);
            produceRecords("truncated", "reused", "none");
            produceRecords("truncated", "later", "none");
            startShipper(cluster, "truncated");

            cluster.assertCounts(counts);
        }
    }

    @Test
    void lagsBehindAnOpenTransactionReadsAnAddedPartitionAndFlagsDeletedRecords() throws Exception {
        broker.createTopic("lag", 1);
        try (var cluster = new TestCluster(directory, 1, 1, 0);
                KafkaProducer<String, String> producer =
                        broker.createProducer(Map.of("transactional.id", "lag", "transaction.timeout.ms", 600_000))) {
            producer.initTransactions();
            producer.beginTransaction();
            producer.send(new ProducerRecord<>("lag", 0, null, "deleted")).get();
            properties = "request.timeout.ms=30000\nheartbeat.interval.ms=6000\n";
            ProgramRun shipper = startShipper(cluster, "lag");
            awaitCondition().until(() -> readSenders(cluster).path("senders").size() == 1);

            broker.getAdmin()
                    .createPartitions(Map.of("lag", NewPartitions.increaseTo(2)))
                    .all()
                    .get();
            broker.awaitPartitions("lag", 2);
            try (KafkaProducer<String, String> other =
                    broker.createProducer(Map.of("compression.type", "lz4", "max.request.size", 8 << 20))) {
                String key = "k".repeat(1000);
                other.send(new ProducerRecord<>("lag", 1, null, (key + "\n").repeat(5000)))
                        .get();
                counts.put(key, 5000);
            }
            cluster.assertCounts(counts);
            awaitLaggingSender(cluster, "kafka:lag-0");

            shipper.getProcess().destroy();
            shipper.waitForExit();
            producer.commitTransaction();
            broker.getAdmin()
                    .deleteRecords(Map.of(new TopicPartition("lag", 0), RecordsToDelete.beforeOffset(1)))
                    .all()
                    .get();
            ProgramRun next = startShipper(cluster, "lag");
            awaitCondition()
                    .until(() -> readSenders(cluster).findValues("lag_ms").stream()
                            .allMatch(lagMs -> lagMs.asLong() < 10_000));
            awaitLaggingSender(cluster, "kafka:lag-0");
            assertThat(next.readStderr()).contains("lag-0: Kafka has deleted the offsets 0 to 0");
        }
    }

    @Test
    void dryRunShowsKeysAndAMissingTopicIsAnError() throws Exception {
        broker.createTopic("sample", PARTITION_COUNT);
        try (KafkaProducer<String, String> producer = broker.createProducer(Map.of("transactional.id", "sample"))) {
            producer.initTransactions();
            producer.beginTransaction();
            for (int index = 0; index < 3000 * PARTITION_COUNT; index++) { // More than one fetch of each partition.
                var unused =
                        producer.send(new ProducerRecord<>("sample", index % PARTITION_COUNT, null, "x".repeat(1000)));
            }
            producer.flush();
            producer.abortTransaction();
        }
        produceRecords("sample", "/a", "none");
        Object[] arguments = {
            "ship", "--dry-run", "--format=keys", "--kafka-brokers", broker.getAddress(), "--kafka-topic=sample"
        };

        // The abort's markers are written asynchronously, and hide the later records until then.
        awaitCondition()
                .until(() -> broker.getAdmin()
                                .describeTransactions(List.of("sample"))
                                .description("sample")
                                .get()
                                .state()
                        == TransactionState.COMPLETE_ABORT);
        assertThat(ProgramRun.runEdgetopk(directory, arguments)).contains("key /a", "100 counted");

        arguments[arguments.length - 1] = "--kafka-topic=absent";
        try (ProgramRun run = ProgramRun.startEdgetopk(directory, arguments)) {
            assertThat(run.waitForError()).contains("topic absent", "does not exist");
        }
    }

    private ProgramRun startShipper(TestCluster cluster, String topic, String... options) throws IOException {
        Path config = Files.writeString(
                directory.resolve("kafka.properties"), "\uFEFFgroup.id=" + topic + "\r\n" + properties);
        Stream<Object> arguments = Stream.of(
                "ship",
                "--url",
                cluster.getUrl(siteId),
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

    /** Kafka refuses {@code groupChange} until the shipper has left the group. */
    private static void stopAndRun(ProgramRun shipper, ThrowingRunnable groupChange) throws Exception {
        shipper.getProcess().destroy();
        shipper.waitForExit();
        awaitCondition().ignoreExceptions().untilAsserted(groupChange);
    }

    private static void awaitProgress(TestCluster cluster) throws IOException {
        long watermark = cluster.getWatermark("s1");
        awaitCondition().until(() -> cluster.getWatermark("s1") > watermark + 200);
    }

    /** Waits until exactly one sender lags although it reports. */
    private static void awaitLaggingSender(TestCluster cluster, String namePrefix) {
        awaitCondition()
                .untilAsserted(() -> assertThat(readSenders(cluster).path("senders"))
                        .filteredOn(sender -> sender.path("lagging").asBoolean())
                        .singleElement()
                        .matches(sender -> sender.path("name").asText().startsWith(namePrefix)
                                && sender.path("silent_ms").asLong() < 5000));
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
