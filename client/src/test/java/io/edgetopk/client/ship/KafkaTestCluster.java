package io.edgetopk.client.ship;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/** One topic and one consumer group in memory. {@code ShipKafkaIT} checks the same behaviour on a real broker. */
final class KafkaTestCluster implements KafkaCluster {
    static final String TOPIC = "access";

    final Random random;
    final List<KafkaTestLog> logs = new ArrayList<>();
    final Map<TopicPartition, OffsetAndMetadata> committed = new HashMap<>();
    final List<KafkaTestConsumer> members = new ArrayList<>();

    /** Runs before each request, and can throw to kill the shipper. */
    Runnable requestListener = () -> {};

    Uuid topicId;
    int generation;
    int leaderLookupCount;
    boolean refusesCommits;
    boolean hasMetadata = true;
    long timeMs = 1_000_000;

    KafkaTestCluster(long seed, int partitionCount) {
        random = new Random(seed);
        createTopic(partitionCount);
    }

    /** Replaces any earlier topic, with which Kafka deletes its committed offsets. */
    void createTopic(int partitionCount) {
        assignTopicId();
        logs.clear();
        committed.clear();
        while (logs.size() < partitionCount) {
            addPartition();
        }
    }

    void assignTopicId() {
        topicId = new Uuid(random.nextLong(), random.nextLong());
    }

    /** The group assigns it only with its next generation. */
    void addPartition() {
        logs.add(new KafkaTestLog(timeMs));
    }

    /** Acts like Kafka's tool, which needs a group without members. */
    void resetOffsets(long offset) {
        for (int index = 0; index < logs.size(); index++) {
            committed.put(new TopicPartition(TOPIC, index), new OffsetAndMetadata(offset));
        }
    }

    @Override
    public String getClusterId() {
        return "cluster";
    }

    @Override
    public String getTopicName() {
        return TOPIC;
    }

    @Override
    public CompletableFuture<Description> describeTopic() {
        requestListener.run();
        return hasMetadata
                ? CompletableFuture.completedFuture(new Description(
                        topicId,
                        logs.size(),
                        IntStream.range(0, logs.size())
                                .filter(index -> !logs.get(index).hasLeader)
                                .boxed()
                                .collect(Collectors.toSet())))
                : CompletableFuture.failedFuture(new TimeoutException("no metadata"));
    }

    @Override
    public Map<TopicPartition, CompletableFuture<Range>> requestRanges(Collection<TopicPartition> ids) {
        leaderLookupCount +=
                (int) ids.stream().filter(id -> findLog(id).isEmpty()).count();
        return ids.stream()
                .collect(Collectors.toMap(
                        id -> id,
                        id -> findLog(id)
                                .map(log ->
                                        new Range(log.startOffset, log.entries.size(), Optional.of(log.leaderEpoch)))
                                .map(CompletableFuture::completedFuture)
                                .orElseGet(() -> CompletableFuture.failedFuture(new TimeoutException("no leader")))));
    }

    @Override
    public Consumer<ByteBuffer, ByteBuffer> createConsumer(@Nullable String siteId) {
        return new KafkaTestConsumer(this);
    }

    /** Returns nothing for a partition without a leader. */
    Optional<KafkaTestLog> findLog(TopicPartition id) {
        return id.partition() < logs.size()
                ? Optional.of(logs.get(id.partition())).filter(log -> log.hasLeader)
                : Optional.empty();
    }
}
