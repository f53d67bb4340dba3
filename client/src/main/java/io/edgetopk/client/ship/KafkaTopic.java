package io.edgetopk.client.ship;

import io.edgetopk.client.ship.KafkaCluster.Description;
import io.edgetopk.client.ship.KafkaCluster.Range;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.jspecify.annotations.Nullable;

/** The identity of one topic, its partitions, and the names that derive from them. */
final class KafkaTopic {
    /** Limits a request without whose answer the shipper cannot continue. It is repeated afterwards. */
    static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

    /** Limits the wait for an answer that can also be used later. */
    static final Duration SHORT_TIMEOUT = Duration.ofMillis(200);

    private static final long NO_ID_TAG = computeTag(Uuid.ZERO_UUID);

    private final KafkaCluster cluster;
    private final Consumer<String> noticeListener;
    private Uuid topicId;
    private Description description;
    private boolean isAvailable = true;

    /** Throws if the topic does not exist. */
    KafkaTopic(KafkaCluster cluster, Consumer<String> noticeListener) throws IOException {
        this.cluster = cluster;
        this.noticeListener = noticeListener;
        try {
            description = cluster.describeTopic().get();
            topicId = description.topicId();
        } catch (ExecutionException | InterruptedException e) {
            throw e.getCause() instanceof UnknownTopicOrPartitionException
                    ? new IOException("the topic does not exist")
                    : new IOException(e.getCause());
        }
    }

    /** Returns the partitions that the topic had at the last {@link #checkIdentity}. */
    List<TopicPartition> listPartitions() {
        return IntStream.range(0, description.partitionCount())
                .mapToObj(index -> new TopicPartition(cluster.getTopicName(), index))
                .toList();
    }

    /** Returns the site's stream for {@code partition}. A topic that is created again has other streams, if it has an id. */
    String getStreamId(TopicPartition partition) {
        return hashName(topicId + " " + partition);
    }

    /** Returns the stream that {@code partition} has while its brokers give the topic no id. */
    String getStreamIdWithoutTopicId(TopicPartition partition) {
        return hashName(Uuid.ZERO_UUID + " " + partition);
    }

    /** Returns the stream for a value that all topics of this name share. */
    String getSharedStreamId(String valueName) {
        return hashName(cluster.getTopicName()) + "-" + valueName;
    }

    /** The site takes equal names for one sender, so it includes the cluster. */
    String getSenderName(TopicPartition partition) {
        return "kafka:" + partition + "@" + cluster.getClusterId();
    }

    boolean hasId() {
        return !topicId.equals(Uuid.ZERO_UUID);
    }

    /** Returns a positive hash of the topic's id, which fits the offset of a stream. */
    long getTag() {
        return computeTag(topicId);
    }

    /** Returns whether {@code tag} can be this topic's, before or after an upgrade of the brokers has given it an id. */
    boolean matchesTag(long tag) {
        return tag == getTag() || tag == NO_ID_TAG || !hasId();
    }

    /**
     * Kafka's consumer follows a topic's name. Call this after reading records or offsets, and use them only if it returns true.
     *
     * @throws IOException if the name now belongs to another topic, whose offsets the streams do not describe
     */
    boolean checkIdentity() throws IOException {
        try {
            description = cluster.describeTopic().get(REQUEST_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        } catch (ExecutionException | TimeoutException e) {
            Throwable cause = e.getCause();
            reportUnavailable(
                    cause == null ? "no reply within " + REQUEST_TIMEOUT.toSeconds() + " s" : cause.getMessage());
            return false;
        } catch (InterruptedException e) {
            throw Shipper.convertFailure(e);
        }
        if (!hasId()) {
            topicId = description.topicId();
        } else if (!description.topicId().equals(topicId)
                && !description.topicId().equals(Uuid.ZERO_UUID)) {
            throw new IOException("the topic was deleted and created again; start ship again to count the new one");
        }
        isAvailable = true;
        return true;
    }

    /** Reports only the first failure since the last successful {@link #checkIdentity}. */
    void reportUnavailable(@Nullable String cause) {
        if (isAvailable) {
            noticeListener.accept("Kafka does not answer, and is retried without limit: " + cause);
        }
        isAvailable = false;
    }

    /** Returns once all partitions have answered, or after {@code timeout}. It leaves out those that had no leader at the last {@link #checkIdentity}, and all if that has failed. */
    Map<TopicPartition, CompletableFuture<Range>> requestRanges(Collection<TopicPartition> ids, Duration timeout)
            throws IOException {
        Map<TopicPartition, CompletableFuture<Range>> ranges = cluster.requestRanges(ids.stream()
                .filter(id -> isAvailable && !description.leaderlessPartitions().contains(id.partition()))
                .toList());
        try {
            CompletableFuture.allOf(ranges.values().toArray(CompletableFuture[]::new))
                    .get(timeout.toMillis(), TimeUnit.MILLISECONDS);
        } catch (ExecutionException | TimeoutException e) {
            return ranges; // The other partitions have their answers.
        } catch (InterruptedException e) {
            throw Shipper.convertFailure(e);
        }
        return ranges;
    }

    /** Returns nothing if {@code request} is absent, pending or has failed. */
    static Optional<Range> findRange(@Nullable CompletableFuture<Range> request) {
        return request != null && request.isDone() && !request.isCompletedExceptionally()
                ? Optional.of(request.join())
                : Optional.empty();
    }

    private String hashName(String name) {
        String identity = "kafka " + cluster.getClusterId() + " " + name;
        return UUID.nameUUIDFromBytes(identity.getBytes(StandardCharsets.UTF_8)).toString();
    }

    private static long computeTag(Uuid id) {
        return ((id.getMostSignificantBits() ^ id.getLeastSignificantBits()) >>> 8) + 1;
    }
}
