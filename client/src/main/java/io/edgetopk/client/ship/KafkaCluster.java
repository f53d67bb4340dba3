package io.edgetopk.client.ship;

import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** The requests about one topic that a shipper sends to Kafka. Every future completes within a timeout. */
interface KafkaCluster {
    /** {@code topicId} is {@link Uuid#ZERO_UUID} for brokers before 2.8. */
    record Description(Uuid topicId, int partitionCount, Set<Integer> leaderlessPartitions) {}

    /**
     * The offsets that a partition has.
     *
     * @param endOffset the high watermark, which includes the records of open transactions
     * @param leaderEpoch that of the current leader
     */
    record Range(long startOffset, long endOffset, Optional<Integer> leaderEpoch) {
        KafkaPosition getEndPosition() {
            return KafkaPosition.ZERO.moveTo(leaderEpoch, endOffset);
        }
    }

    String getClusterId();

    String getTopicName();

    CompletableFuture<Description> describeTopic();

    /** A partition without a leader delays only its own future, but Kafka's client asks for its leader without a backoff until then. */
    Map<TopicPartition, CompletableFuture<Range>> requestRanges(Collection<TopicPartition> ids);

    /** The site holds the positions, so each site has a group of its own. A consumer without a site joins none. */
    Consumer<ByteBuffer, ByteBuffer> createConsumer(@Nullable String siteId);
}
