package io.edgetopk.client.ship;

import io.edgetopk.client.ship.KafkaCluster.Range;
import io.edgetopk.client.ship.KafkaCommits.Commit;
import io.edgetopk.client.ship.KafkaCommits.Kind;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Decides where the partitions of a topic start in a site's log that has nothing of them. The decision is committed to the group for all
 * partitions, and then marked at the site, before any partition is opened. So a later run, or another shipper, never decides again.
 */
final class KafkaStart {
    private final KafkaTopic topic;
    private final boolean startsAtEnd;
    private final int initialPartitionCount;

    /** With {@code startsAtEnd}, the partitions' ends at the start of this process. */
    private final Map<TopicPartition, CompletableFuture<Range>> initialRanges;

    /** Create it before any wait for the site, so that the records that arrive meanwhile count. */
    KafkaStart(KafkaTopic topic, boolean startsAtEnd) throws IOException {
        this.topic = topic;
        this.startsAtEnd = startsAtEnd;
        initialPartitionCount = topic.listPartitions().size();
        initialRanges =
                startsAtEnd ? topic.requestRanges(topic.listPartitions(), KafkaTopic.REQUEST_TIMEOUT) : Map.of();
    }

    /**
     * Returns false if it must be called again. Only a member of the group may call it, since the site's other topics share the group.
     *
     * @param state has all partitions
     * @param known checkpoints that can be newer than the committed ones
     */
    boolean recordStart(KafkaSiteState state, KafkaCommits commits, Map<TopicPartition, KafkaCheckpoints> known)
            throws IOException {
        List<TopicPartition> ids = topic.listPartitions();
        state.recordSuccessor(ids);
        if (state.isStartRecorded()) {
            return true;
        }
        Map<TopicPartition, Commit> committed = commits.readCommits(ids);
        known.forEach((id, checkpoints) -> committed.put(id, new Commit(Kind.SHIPPED, checkpoints)));
        List<Kind> kinds = committed.values().stream().map(Commit::kind).toList();
        boolean isHistoryKnown = ids.stream().anyMatch(state::hasBegun)
                || kinds.contains(Kind.SHIPPED)
                || kinds.contains(Kind.OTHER_TOPIC);
        boolean isFirstRun = !isHistoryKnown
                && Set.of(Kind.ABSENT, Kind.START, Kind.START_AT_END).containsAll(kinds);
        Map<TopicPartition, Commit> starts = new HashMap<>();
        for (TopicPartition id : ids) {
            Kind kind = Objects.requireNonNull(committed.get(id)).kind();
            if (state.hasBegun(id) || (kind != Kind.ABSENT && kind != Kind.FOREIGN)) {
                continue;
            }
            if (startsAtEnd && isFirstRun) {
                starts.put(id, createEndCommit(id, state.getAnswer().logId()));
            } else if (state.hasKeptLog()) {
                starts.put(id, new Commit(Kind.UNDECIDED));
            } else if (kind == Kind.FOREIGN || !(kinds.contains(Kind.SHIPPED) || kinds.contains(Kind.OTHER_TOPIC))) {
                starts.put(id, new Commit(Kind.START_AT_OLDEST));
            }
        }
        if (!commits.writeAndWait(starts)) {
            return false;
        }
        state.markStartRecorded();
        return true;
    }

    /**
     * Returns the floor of a partition that has neither checkpoints nor a stream, or nothing while an operator must decide. Since {@link
     * #recordStart} has replaced any earlier commit of another program, such a commit is that decision.
     */
    Optional<KafkaPosition> findFloor(
            TopicPartition id, Commit commit, Range range, @Nullable Long keptBeforeMs, Consumer<?, ?> consumer) {
        boolean isUndecided = commit.kind() == Kind.UNDECIDED || commit.kind() == Kind.HELD;
        if (isUndecided && keptBeforeMs != null && hasRecordBefore(id, range, keptBeforeMs, consumer)) {
            return Optional.empty();
        }
        return Optional.of(
                switch (commit.kind()) {
                    case START_AT_END ->
                        KafkaTopic.findRange(initialRanges.get(id))
                                .orElse(range)
                                .getEndPosition();
                    case HELD -> KafkaPosition.ofOffset(commit.offset());
                    case FOREIGN ->
                        KafkaPosition.ofOffset(
                                keptBeforeMs == null
                                        ? range.startOffset()
                                        : Math.max(range.startOffset(), Math.min(commit.offset(), range.endOffset())));
                    case ABSENT, OTHER_TOPIC ->
                        KafkaPosition.ofOffset(0); // The partition is newer than the recorded start.
                    default -> KafkaPosition.ofOffset(range.startOffset());
                });
    }

    /** All records were appended after the first, so only its timestamp matters. */
    private static boolean hasRecordBefore(TopicPartition id, Range range, long timeMs, Consumer<?, ?> consumer) {
        OffsetAndTimestamp later = consumer.offsetsForTimes(Map.of(id, timeMs), KafkaTopic.REQUEST_TIMEOUT)
                .get(id);
        return range.startOffset() < (later == null ? range.endOffset() : later.offset());
    }

    private Commit createEndCommit(TopicPartition id, String logId) {
        if (id.partition() >= initialPartitionCount) { // It was added since.
            return new Commit(Kind.START, new KafkaCheckpoints(logId, KafkaPosition.ofOffset(0)));
        }
        return KafkaTopic.findRange(initialRanges.get(id))
                .map(range -> new Commit(Kind.START, new KafkaCheckpoints(logId, range.getEndPosition())))
                .orElse(new Commit(Kind.START_AT_END));
    }
}
