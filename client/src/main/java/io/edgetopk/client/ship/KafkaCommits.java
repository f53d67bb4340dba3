package io.edgetopk.client.ship;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;

/**
 * The group's committed offsets, which show the lag to Kafka's tools. Their metadata has what must outlast the site's disk, as {@code KIND TAG
 * CHECKPOINTS}. The tag identifies the topic, because Kafka also accepts a commit for a new topic of the same name.
 */
record KafkaCommits(Consumer<?, ?> consumer, KafkaTopic topic) {
    static final String GAP_REMEDY = "Answers are flagged until you stop ship and reset the consumer group's offsets";

    /** A broker writes a request as one batch, by default of at most 1 MiB. */
    private static final int MAX_REQUEST_SIZE = 512 << 10;

    /** Covers the group's name and the fixed fields of a partition's record in that batch. */
    private static final int ENTRY_OVERHEAD_SIZE = 300;

    private static final Pattern TEXT =
            Pattern.compile("(SHIPPED|START|START_AT_OLDEST|START_AT_END|UNDECIDED|HELD) ([0-9a-f]{1,15}) ?(.*)");

    enum Kind {
        /** The partition has been opened. */
        SHIPPED,
        /** The first run has chosen the floor of the checkpoints. */
        START,
        /** The first run has chosen the partition's end, but could not read it. */
        START_AT_END,
        /** The first run has chosen the partition's oldest record. */
        START_AT_OLDEST,
        /** A lost log that the cluster still counts can have the partition's records, if they are old enough. */
        UNDECIDED,
        /** They are old enough. The offset was the partition's first when the hold began. */
        HELD,
        /** It was written for an earlier topic of this name. */
        OTHER_TOPIC,
        /** Another program has written it, as in an operator's reset. */
        FOREIGN,
        ABSENT
    }

    record Commit(Kind kind, long offset, @Nullable KafkaCheckpoints checkpoints) {
        Commit(Kind kind) {
            this(kind, 0, null);
        }

        Commit(Kind kind, KafkaCheckpoints checkpoints) {
            this(kind, checkpoints.getResumePosition().getOffset(), checkpoints);
        }
    }

    /** Returns an entry for each of {@code ids}. */
    Map<TopicPartition, Commit> readCommits(Collection<TopicPartition> ids) {
        Map<TopicPartition, OffsetAndMetadata> offsets =
                consumer.committed(Set.copyOf(ids), KafkaTopic.REQUEST_TIMEOUT);
        Map<TopicPartition, Commit> commits = new HashMap<>();
        ids.forEach(id -> commits.put(id, parseCommit(offsets.get(id))));
        return commits;
    }

    /** Returns false if the group has not saved all of {@code commits}, as during a rebalance. */
    boolean writeAndWait(Map<TopicPartition, Commit> commits) {
        try {
            createRequests(commits).forEach(request -> consumer.commitSync(request, KafkaTopic.REQUEST_TIMEOUT));
            return true;
        } catch (CommitFailedException | RebalanceInProgressException | RetriableException e) {
            return false;
        }
    }

    /** A later call of the consumer adds the partitions of a failed request to {@code failedIds}. */
    void writeAsync(Map<TopicPartition, Commit> commits, Set<TopicPartition> failedIds) {
        for (Map<TopicPartition, OffsetAndMetadata> request : createRequests(commits)) {
            consumer.commitAsync(request, (ignored, failure) -> {
                if (failure != null) {
                    failedIds.addAll(request.keySet());
                }
            });
        }
    }

    private Commit parseCommit(@Nullable OffsetAndMetadata committed) {
        if (committed == null) {
            return new Commit(Kind.ABSENT);
        }
        Matcher text = TEXT.matcher(committed.metadata());
        if (text.matches() && !topic.matchesTag(Long.parseLong(text.group(2), 16))) {
            return new Commit(Kind.OTHER_TOPIC);
        }
        Kind kind = text.matches() ? Kind.valueOf(text.group(1)) : Kind.SHIPPED;
        if (kind != Kind.SHIPPED && kind != Kind.START) {
            return new Commit(kind, committed.offset(), null);
        }
        Optional<KafkaCheckpoints> checkpoints = text.matches()
                ? KafkaCheckpoints.parse(text.group(3))
                : KafkaCheckpoints.parseLegacy(committed.metadata());
        return checkpoints
                .map(parsed -> new Commit(kind, parsed))
                .orElse(new Commit(Kind.FOREIGN, committed.offset(), null));
    }

    /** The offsets have no leader epoch, which a consumer that reads them would also apply to a new topic of this name. */
    private List<Map<TopicPartition, OffsetAndMetadata>> createRequests(Map<TopicPartition, Commit> commits) {
        List<Map<TopicPartition, OffsetAndMetadata>> requests = new ArrayList<>();
        int requestSize = MAX_REQUEST_SIZE;
        for (Map.Entry<TopicPartition, Commit> entry : commits.entrySet()) {
            Commit commit = entry.getValue();
            String text = commit.kind() + " " + Long.toHexString(topic.getTag())
                    + (commit.checkpoints() == null
                            ? ""
                            : " " + commit.checkpoints().formatText());
            int entrySize = text.length() + entry.getKey().topic().length() + ENTRY_OVERHEAD_SIZE;
            if (requestSize + entrySize > MAX_REQUEST_SIZE) {
                requests.add(new HashMap<>());
                requestSize = 0;
            }
            requests.get(requests.size() - 1).put(entry.getKey(), new OffsetAndMetadata(commit.offset(), text));
            requestSize += entrySize;
        }
        return requests;
    }
}
