package io.edgetopk.client.ship;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;
import org.jspecify.annotations.Nullable;

/** One topic of a Kafka cluster: its identity, and its consumers. */
final class KafkaTopic implements AutoCloseable {
    private static final int START_TIMEOUT_MS = 15_000;
    private static final int CHECK_TIMEOUT_MS = 1000;

    private final KafkaSettings settings;
    private final Admin admin;
    private final String clusterId;
    private final TopicDescription description;

    /** Throws if no broker answers, or the topic does not exist. */
    KafkaTopic(KafkaSettings settings) throws IOException {
        this.settings = settings;
        admin = Admin.create(createProperties(
                Map.of("default.api.timeout.ms", START_TIMEOUT_MS, "request.timeout.ms", START_TIMEOUT_MS)));
        try {
            clusterId = admin.describeCluster().clusterId().get();
            description = describeTopic(START_TIMEOUT_MS);
        } catch (ExecutionException | InterruptedException e) {
            close();
            if (e.getCause() instanceof UnknownTopicOrPartitionException) {
                throw new IOException("the topic does not exist");
            } else if (e.getCause() instanceof TimeoutException) {
                throw new IOException("no broker has answered within " + START_TIMEOUT_MS / 1000
                        + " s; check the addresses, and security.protocol");
            }
            throw new IOException(e.getCause());
        }
    }

    String getName() {
        return settings.topic();
    }

    /** Returns the partitions that the topic had when it was opened. */
    List<TopicPartition> listPartitions() {
        return description.partitions().stream()
                .map(partition -> new TopicPartition(getName(), partition.partition()))
                .toList();
    }

    /** Returns the site's stream for {@code partition}. A topic that is created again has other streams. */
    String getStreamId(TopicPartition partition) {
        String identity = "kafka " + clusterId + " " + description.topicId() + " " + partition;
        return UUID.nameUUIDFromBytes(identity.getBytes(StandardCharsets.UTF_8)).toString();
    }

    /** Throws if the name now belongs to another topic, whose offsets the streams do not describe. A failed request passes. */
    void checkIdentity() throws IOException {
        try {
            if (!describeTopic(CHECK_TIMEOUT_MS).topicId().equals(description.topicId())) {
                throw new IOException("the topic was deleted and created again; start ship again to count the new one");
            }
        } catch (ExecutionException e) {
            return; // The consumer logs why the brokers or the topic are unavailable.
        } catch (InterruptedException e) {
            throw Shipper.convertFailure(e);
        }
    }

    /** The site holds the positions, so each site has a group of its own. A consumer without a site joins none. */
    KafkaConsumer<ByteBuffer, ByteBuffer> createConsumer(@Nullable String siteId) {
        Map<String, Object> defaults = new HashMap<>(Map.of(
                "isolation.level",
                "read_committed",
                "allow.auto.create.topics",
                false,
                // Fewer and larger fetches cost less CPU time, and delay a record by at most this wait.
                "fetch.min.bytes",
                1 << 20,
                "fetch.max.wait.ms",
                100,
                "fetch.max.bytes",
                8 << 20,
                "max.poll.records",
                5000,
                "receive.buffer.bytes",
                -1));
        if (!"consumer".equalsIgnoreCase(settings.properties().get("group.protocol"))) {
            // A killed shipper keeps its partitions this long. A false timeout counts nothing twice.
            defaults.putAll(Map.of("session.timeout.ms", 6000, "heartbeat.interval.ms", 1000));
        }
        Map<String, Object> properties = createProperties(defaults);
        properties.putAll(Map.of("enable.auto.commit", false, "auto.offset.reset", "none"));
        properties.compute(
                "group.id",
                (name, prefix) ->
                        siteId == null ? null : Objects.requireNonNullElse(prefix, "edgetopk") + "-" + siteId);
        return new KafkaConsumer<>(properties, new ByteBufferDeserializer(), new ByteBufferDeserializer());
    }

    @Override
    public void close() {
        admin.close(Duration.ZERO);
    }

    private TopicDescription describeTopic(int timeoutMs) throws ExecutionException, InterruptedException {
        return Objects.requireNonNull(
                admin.describeTopics(List.of(getName()), new DescribeTopicsOptions().timeoutMs(timeoutMs))
                        .allTopicNames()
                        .get()
                        .get(getName()));
    }

    private Map<String, Object> createProperties(Map<String, Object> defaults) {
        Map<String, Object> properties = new HashMap<>(defaults);
        properties.putAll(Map.of("client.id", "edgetopk-ship", "enable.metrics.push", false, "metric.reporters", ""));
        properties.putAll(settings.properties());
        properties.put("bootstrap.servers", settings.brokers());
        return properties;
    }
}
