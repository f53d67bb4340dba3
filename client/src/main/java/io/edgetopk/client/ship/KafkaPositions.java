package io.edgetopk.client.ship;

import io.edgetopk.client.ApiException;
import io.edgetopk.client.SiteClient;
import io.edgetopk.client.api.StreamPositions;
import io.edgetopk.client.ship.KafkaCluster.Range;
import io.edgetopk.client.ship.KafkaCommits.Commit;
import io.edgetopk.client.ship.KafkaCommits.Kind;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;

/** Has the paused partitions, and finds where they continue, from the site's streams and the group's {@link KafkaCheckpoints}. */
final class KafkaPositions {
    private final SiteClient site;
    private final KafkaTopic topic;
    private final KafkaStart start;
    private final KafkaCommits commits;
    private final KafkaRequests requests;
    private final ShipSettings settings;
    private final Set<TopicPartition> pausedIds = new LinkedHashSet<>();
    private final Set<TopicPartition> heldIds = new HashSet<>();

    /** The paused partitions for which no attempt has started since their pause, or since {@link #retryPartitions}. */
    private final Set<TopicPartition> dueIds = new LinkedHashSet<>();

    /** An attempt starts with this request, which a partition without a leader does not answer. */
    private final Map<TopicPartition, CompletableFuture<Range>> rangeRequests = new LinkedHashMap<>();

    /** Of the paused partitions that this process has shipped since their assignment. They can be newer than the committed ones. */
    private final Map<TopicPartition, KafkaCheckpoints> knownCheckpoints = new HashMap<>();

    /** The site's process and the topic's tag for which the start is known to be recorded. */
    private String recordedStartKey = "";

    KafkaPositions(
            SiteClient site,
            KafkaTopic topic,
            KafkaStart start,
            KafkaCommits commits,
            KafkaRequests requests,
            ShipSettings settings) {
        this.site = site;
        this.topic = topic;
        this.start = start;
        this.commits = commits;
        this.requests = requests;
        this.settings = settings;
    }

    void addPartition(TopicPartition id, Optional<KafkaCheckpoints> checkpoints) {
        pausedIds.add(id);
        dueIds.add(id);
        checkpoints.ifPresent(known -> knownCheckpoints.put(id, known));
    }

    void removePartition(TopicPartition id) {
        pausedIds.remove(id);
        heldIds.remove(id);
        dueIds.remove(id);
        rangeRequests.remove(id);
        knownCheckpoints.remove(id);
    }

    Set<TopicPartition> getPausedIds() {
        return Set.copyOf(pausedIds);
    }

    /** Returns whether the partition waits for an operator's decision. */
    boolean isHeld(TopicPartition id) {
        return heldIds.contains(id);
    }

    Optional<KafkaCheckpoints> findCheckpoints(TopicPartition id) {
        return Optional.ofNullable(knownCheckpoints.get(id));
    }

    /** Starts another attempt for each partition whose last one has failed. */
    void retryPartitions() {
        pausedIds.stream().filter(id -> !rangeRequests.containsKey(id)).forEach(dueIds::add);
    }

    /** Removes and returns the partitions that can continue. */
    List<KafkaPartition> openPartitions() throws IOException {
        Map<TopicPartition, Range> ranges = takeRanges();
        if (ranges.isEmpty() || !topic.checkIdentity()) {
            return List.of();
        }
        var state = new KafkaSiteState(site, topic, ranges.keySet());
        if (!createStartKey(state).equals(recordedStartKey)) {
            Set<TopicPartition> ids = new LinkedHashSet<>(topic.listPartitions());
            ids.addAll(ranges.keySet());
            state = new KafkaSiteState(site, topic, ids);
            try {
                if (!start.recordStart(state, commits, knownCheckpoints)) {
                    return List.of();
                }
            } catch (ApiException e) {
                checkIsStale(e);
                return List.of();
            }
            recordedStartKey = createStartKey(state);
        }
        return openPartitions(ranges, state);
    }

    private Map<TopicPartition, Range> takeRanges() throws IOException {
        rangeRequests.putAll(topic.requestRanges(dueIds, KafkaTopic.SHORT_TIMEOUT));
        dueIds.clear();
        Map<TopicPartition, Range> ranges = new LinkedHashMap<>();
        for (TopicPartition id : pausedIds) {
            CompletableFuture<Range> request = rangeRequests.get(id);
            if (request != null && request.isDone()) {
                KafkaTopic.findRange(rangeRequests.remove(id)).ifPresent(range -> ranges.put(id, range));
            }
        }
        return ranges;
    }

    /** Before a log gets a batch, the group has checkpoints of that log, and the log has its floor. So either can be lost. */
    private List<KafkaPartition> openPartitions(Map<TopicPartition, Range> ranges, KafkaSiteState state)
            throws IOException {
        Map<TopicPartition, Commit> committed = commits.readCommits(ranges.keySet());
        List<KafkaPartition> partitions = new ArrayList<>();
        Map<TopicPartition, Commit> newCommits = new HashMap<>();
        ranges.forEach((id, range) -> {
            Commit commit = Objects.requireNonNull(committed.get(id));
            Optional<KafkaCheckpoints> checkpoints = resolveCheckpoints(id, commit, range, state);
            if (checkpoints.isPresent()) {
                partitions.add(new KafkaPartition(
                        id, state.getStreamId(id), state.getAnswer().processId(), checkpoints.get()));
                newCommits.put(id, new Commit(Kind.SHIPPED, checkpoints.get()));
            } else if (commit.kind() != Kind.HELD) {
                newCommits.put(id, new Commit(Kind.HELD, range.startOffset(), null));
            }
        });
        if (!commits.writeAndWait(newCommits)) {
            return List.of();
        }
        Map<KafkaPartition, ApiException> refusals = requests.runConcurrently(partitions, partition -> {
            Optional<KafkaPosition> floor = partition.checkpoints.getFloor();
            if (floor.isPresent()) {
                state.recordFloor(partition.id, floor.get());
            }
        });
        for (ApiException refusal : refusals.values()) {
            checkIsStale(refusal);
        }
        partitions.removeAll(refusals.keySet());
        for (KafkaPartition partition : partitions) {
            removePartition(partition.id);
            if (partition.getReadPosition().isLegacy()) {
                upgradePosition(partition, Objects.requireNonNull(ranges.get(partition.id)));
            }
        }
        return partitions;
    }

    /** Release 0.5 has often read beyond its position, so the offsets that Kafka has deleted since are not known to be a gap. */
    private void upgradePosition(KafkaPartition partition, Range range) {
        long offset = partition.getReadOffset();
        if (offset < range.startOffset()) {
            settings.reportNotice(partition.id + ": Kafka has deleted the offsets " + offset + " to "
                    + (range.startOffset() - 1) + ", which the earlier release of ship may not have shipped");
        }
        partition.setReadOffset(Optional.empty(), Math.max(offset, range.startOffset()));
    }

    /** Returns nothing for a held partition. */
    private Optional<KafkaCheckpoints> resolveCheckpoints(
            TopicPartition id, Commit commit, Range range, KafkaSiteState state) {
        StreamPositions answer = state.getAnswer();
        StreamPositions.Position position = state.getPosition(id);
        Optional<KafkaCheckpoints> saved = findCheckpoints(id).or(() -> Optional.ofNullable(commit.checkpoints()));
        if (saved.isEmpty() && position.offset() > 0) {
            saved = Optional.of(KafkaCheckpoints.fromPosition(answer.logId(), position));
        } else if (saved.isEmpty()) {
            saved = state.getFloor(id)
                    .or(() -> start.findFloor(id, commit, range, answer.keptBeforeMs(), commits.consumer()))
                    .map(floor -> new KafkaCheckpoints(answer.logId(), floor));
        }
        if (saved.isEmpty() && heldIds.add(id)) {
            settings.reportNotice(
                    id + " is held: the cluster counts a lost or merged log for the site, and the consumer group does"
                            + " not show which of these records it had. Stop ship and reset the group's offsets to where"
                            + " counting must start, or discard a lost log");
        }
        return saved.map(checkpoints -> {
            KafkaCheckpoints next = checkpoints.continueAt(
                    answer, position, state.getFloor(id), range, notice -> settings.reportNotice(id + ": " + notice));
            next.setIdleWatermark(state.getWatermark());
            return next;
        });
    }

    private String createStartKey(KafkaSiteState state) {
        return state.getAnswer().processId() + " " + topic.getTag();
    }

    /** A refusal because the site has restarted, or another shipper was first, only fails the attempt. */
    private static void checkIsStale(ApiException refusal) throws ApiException {
        if (!BatchSender.isPositionStale(refusal)) {
            throw refusal;
        }
    }
}
