package io.edgetopk.client.ship;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.security.oauthbearer.ClientJwtValidator;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;
import org.jspecify.annotations.Nullable;

/** A {@link KafkaCluster} of real brokers, and the settings of Kafka's clients. */
final class KafkaConnection implements KafkaCluster, AutoCloseable {
    /** An option of each call, because the client refuses some combinations with the timeouts in the user's properties. */
    static final int TIMEOUT_MS = 15_000;

    private final KafkaSettings settings;
    private final Admin admin;
    private final String clusterId;

    /** Throws if no broker answers. */
    KafkaConnection(KafkaSettings settings) throws IOException {
        this.settings = settings;
        admin = Admin.create(createProperties(settings, Map.of()));
        try {
            clusterId = admin.describeCluster(new DescribeClusterOptions().timeoutMs(TIMEOUT_MS))
                    .clusterId()
                    .get();
        } catch (ExecutionException | InterruptedException e) {
            close();
            if (e.getCause() instanceof TimeoutException) {
                throw new IOException("no broker has answered within " + TIMEOUT_MS / 1000
                        + " s; check the addresses, and security.protocol");
            }
            throw new IOException(e.getCause());
        }
    }

    @Override
    public String getClusterId() {
        return clusterId;
    }

    @Override
    public String getTopicName() {
        return settings.topic();
    }

    @Override
    public CompletableFuture<Description> describeTopic() {
        return Objects.requireNonNull(
                        admin.describeTopics(List.of(getTopicName()), new DescribeTopicsOptions().timeoutMs(TIMEOUT_MS))
                                .topicNameValues()
                                .get(getTopicName()))
                .toCompletionStage()
                .thenApply(topic -> new Description(
                        topic.topicId(),
                        topic.partitions().size(),
                        topic.partitions().stream()
                                .filter(partition -> partition.leader() == null
                                        || partition.leader().isEmpty())
                                .map(TopicPartitionInfo::partition)
                                .collect(Collectors.toSet())))
                .toCompletableFuture();
    }

    @Override
    public Map<TopicPartition, CompletableFuture<Range>> requestRanges(Collection<TopicPartition> ids) {
        if (ids.isEmpty()) {
            return Map.of();
        }
        ListOffsetsResult starts = listOffsets(ids, OffsetSpec.earliest());
        ListOffsetsResult ends = listOffsets(ids, OffsetSpec.latest());
        return ids.stream()
                .collect(Collectors.toMap(
                        id -> id,
                        id -> starts.partitionResult(id)
                                .toCompletionStage()
                                .thenCombine(
                                        ends.partitionResult(id).toCompletionStage(),
                                        (start, end) -> new Range(start.offset(), end.offset(), end.leaderEpoch()))
                                .toCompletableFuture()));
    }

    @Override
    public Consumer<ByteBuffer, ByteBuffer> createConsumer(@Nullable String siteId) {
        Map<String, Object> defaults = new HashMap<>(Map.of(
                "isolation.level",
                "read_committed",
                "allow.auto.create.topics",
                false,
                // The group assigns an added partition only after its consumers have refreshed their metadata.
                "metadata.max.age.ms",
                Shipper.REPORT_INTERVAL.toMillis(),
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
            String name = "heartbeat.interval.ms";
            int intervalMs = (Integer)
                    ConfigDef.parseType(name, settings.properties().getOrDefault(name, "1000"), ConfigDef.Type.INT);
            // A killed shipper keeps its partitions this long. A false timeout counts nothing twice.
            defaults.putAll(Map.of("session.timeout.ms", Math.max(6000, 3 * intervalMs), name, intervalMs));
        }
        Map<String, Object> properties = createProperties(settings, defaults);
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

    private ListOffsetsResult listOffsets(Collection<TopicPartition> ids, OffsetSpec spec) {
        return admin.listOffsets(
                ids.stream().collect(Collectors.toMap(id -> id, id -> spec)),
                new ListOffsetsOptions(IsolationLevel.READ_UNCOMMITTED)
                        .timeoutMs((int) KafkaTopic.REQUEST_TIMEOUT.toMillis()));
    }

    static Map<String, Object> createProperties(KafkaSettings settings, Map<String, Object> defaults) {
        Map<String, Object> properties = new HashMap<>(defaults);
        properties.putAll(Map.of("client.id", "edgetopk-ship", "enable.metrics.push", false, "metric.reporters", ""));
        // The default validator needs jose4j, with which only a broker verifies a token's signature.
        properties.put("sasl.oauthbearer.jwt.validator.class", ClientJwtValidator.class);
        properties.putAll(settings.properties());
        properties.put("bootstrap.servers", settings.brokers());
        return properties;
    }
}
