package io.edgetopk.cli.client;

import io.edgetopk.cli.process.ProgramRun;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.metadata.storage.Formatter;

/** Apache Kafka's own broker, from the test's class path, as a process on loopback. */
final class KafkaBroker implements AutoCloseable {
    private static final String CONFIG = """
            process.roles=broker,controller
            node.id=1
            controller.quorum.voters=1@%2$s
            listeners=PLAINTEXT://%1$s,CONTROLLER://%2$s
            advertised.listeners=PLAINTEXT://%1$s
            controller.listener.names=CONTROLLER
            log.dirs=%3$s
            offsets.topic.replication.factor=1
            offsets.topic.num.partitions=1
            transaction.state.log.replication.factor=1
            transaction.state.log.min.isr=1
            transaction.state.log.num.partitions=1
            group.initial.rebalance.delay.ms=0
            """;

    private final String address = "127.0.0.1:" + TestCluster.findFreePort();
    private final Path directory;
    private final Path config;
    private final Admin admin;
    private ProgramRun process;

    KafkaBroker(Path directory) throws Exception {
        this.directory = directory;
        Path data = directory.resolve("kafka");
        new Formatter()
                .setPrintStream(new PrintStream(OutputStream.nullOutputStream(), false, StandardCharsets.UTF_8))
                .setNodeId(1)
                .setClusterId(Uuid.randomUuid().toString())
                .setControllerListenerName("CONTROLLER")
                .setMetadataLogDirectory(data.toString())
                .addDirectory(data.toString())
                .run();
        config = Files.writeString(
                directory.resolve("server.properties"),
                CONFIG.formatted(address, "127.0.0.1:" + TestCluster.findFreePort(), data));
        process = startProcess();
        admin = Admin.create(
                Map.of("bootstrap.servers", address, "default.api.timeout.ms", (int) ProgramRun.TIMEOUT.toMillis()));
    }

    String getAddress() {
        return address;
    }

    Admin getAdmin() {
        return admin;
    }

    /** Returns once every partition serves requests. A producer whose first batch is refused can otherwise lose its sequence. */
    void createTopic(String name, int partitionCount) throws Exception {
        admin.createTopics(List.of(new NewTopic(name, partitionCount, (short) 1)))
                .all()
                .get();
        awaitPartitions(name, partitionCount);
    }

    void awaitPartitions(String name, int partitionCount) {
        Map<TopicPartition, OffsetSpec> partitions = IntStream.range(0, partitionCount)
                .boxed()
                .collect(Collectors.toMap(index -> new TopicPartition(name, index), index -> OffsetSpec.latest()));
        TestCluster.awaitCondition()
                .ignoreExceptions()
                .until(() -> admin.listOffsets(partitions).all().get().size() == partitionCount);
    }

    KafkaProducer<String, String> createProducer(Map<String, Object> properties) {
        Map<String, Object> all = new HashMap<>(properties);
        all.put("bootstrap.servers", address);
        return new KafkaProducer<>(all, new StringSerializer(), new StringSerializer());
    }

    /** Returns the file with the first records of the topic's partition 0. */
    Path getSegment(String topic) {
        return directory.resolve("kafka").resolve(topic + "-0").resolve("0".repeat(20) + ".log");
    }

    /** Acts like a power loss that leaves only {@code size} bytes of {@link #getSegment}. */
    void restartWithShorterSegment(String topic, long size) throws Exception {
        process.getProcess().destroyForcibly().waitFor();
        try (var segment = FileChannel.open(getSegment(topic), StandardOpenOption.WRITE)) {
            segment.truncate(size);
        }
        process = startProcess();
        awaitPartitions(topic, 1);
    }

    @Override
    public void close() {
        admin.close(Duration.ZERO);
        process.close();
    }

    private ProgramRun startProcess() throws IOException {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        return new ProgramRun(
                new ProcessBuilder(
                        java,
                        "-Xmx512m",
                        "-XX:TieredStopAtLevel=1",
                        "-cp",
                        System.getProperty("java.class.path"),
                        "kafka.Kafka",
                        config.toString()),
                directory);
    }
}
