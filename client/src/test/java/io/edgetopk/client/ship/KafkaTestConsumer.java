package io.edgetopk.client.ship;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.edgetopk.client.ship.KafkaTestLog.Entry;
import io.edgetopk.client.ship.KafkaTestLog.State;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.clients.consumer.OffsetCommitCallback;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InvalidCommitOffsetSizeException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;

/** A member of a {@link KafkaTestCluster}'s group, with {@code read_committed} and without a policy for resets. It follows the topic's name. */
final class KafkaTestConsumer extends MockConsumer<ByteBuffer, ByteBuffer> {
    private static final int MAX_COMMIT_SIZE = 1 << 20;
    private static final int MAX_FETCH_COUNT = 20;

    /** It is checked against the log again if the leader's epoch is no longer {@code checkedEpoch}. */
    private record Position(int offset, Optional<Integer> epoch, int checkedEpoch) {}

    private final KafkaTestCluster cluster;
    private final Map<TopicPartition, Position> positions = new LinkedHashMap<>();
    private final Set<TopicPartition> pausedIds = new HashSet<>();
    private ConsumerRebalanceListener listener;
    private int generation = -1;

    KafkaTestConsumer(KafkaTestCluster cluster) {
        super("none");
        this.cluster = cluster;
    }

    @Override
    public void subscribe(Collection<String> topics, ConsumerRebalanceListener listener) {
        this.listener = listener;
        joinGroup();
    }

    /** A consumer that the group has removed can go on for some polls before it notices. */
    @Override
    public synchronized ConsumerRecords<ByteBuffer, ByteBuffer> poll(Duration timeout) {
        cluster.requestListener.run();
        if (isFenced() && (positions.isEmpty() || cluster.random.nextBoolean())) {
            rebalanceGroup();
        }
        List<TopicPartition> ids = positions.keySet().stream()
                .filter(id -> !pausedIds.contains(id) && cluster.findLog(id).isPresent())
                .toList();
        ids.forEach(this::checkPosition);
        Map<TopicPartition, List<ConsumerRecord<ByteBuffer, ByteBuffer>>> records = new LinkedHashMap<>();
        Map<TopicPartition, OffsetAndMetadata> nextOffsets = new HashMap<>();
        for (TopicPartition id : ids) {
            KafkaTestLog log = cluster.logs.get(id.partition());
            int start = positions.get(id).offset();
            int end = Math.min(log.getStableOffset(), start + 1 + cluster.random.nextInt(MAX_FETCH_COUNT));
            for (int offset = start; offset < end; offset++) {
                Entry entry = log.entries.get(offset);
                if (entry.value != null && entry.state == State.COMMITTED) {
                    records.computeIfAbsent(id, key -> new ArrayList<>()).add(createRecord(id, offset, entry));
                }
                positions.put(id, new Position(offset + 1, Optional.of(entry.epoch), log.leaderEpoch));
                nextOffsets.put(id, new OffsetAndMetadata(offset + 1, Optional.of(entry.epoch), ""));
            }
        }
        return new ConsumerRecords<>(records, nextOffsets);
    }

    @Override
    public synchronized void seek(TopicPartition id, long offset) {
        seek(id, new OffsetAndMetadata(offset));
    }

    @Override
    public void seek(TopicPartition id, OffsetAndMetadata offset) {
        if (positions.replace(id, new Position((int) offset.offset(), offset.leaderEpoch(), -1)) == null) {
            throw new IllegalStateException("id=" + id + " is not assigned");
        }
    }

    @Override
    public synchronized long position(TopicPartition id, Duration timeout) {
        Position position = positions.get(id);
        if (position.epoch().isPresent()
                && cluster.findLog(id)
                        .filter(log -> log.leaderEpoch == position.checkedEpoch())
                        .isEmpty()) {
            throw new TimeoutException("the position of id=" + id + " is not checked yet");
        }
        return position.offset();
    }

    @Override
    public Map<TopicPartition, OffsetAndTimestamp> offsetsForTimes(
            Map<TopicPartition, Long> timesMs, Duration timeout) {
        Map<TopicPartition, OffsetAndTimestamp> offsets = new HashMap<>();
        timesMs.forEach((id, timeMs) -> {
            KafkaTestLog log = cluster.logs.get(id.partition());
            IntStream.range(log.startOffset, log.entries.size())
                    .filter(offset -> log.entries.get(offset).timeMs >= timeMs)
                    .findFirst()
                    .ifPresent(
                            offset -> offsets.put(id, new OffsetAndTimestamp(offset, log.entries.get(offset).timeMs)));
        });
        return offsets;
    }

    @Override
    public synchronized void pause(Collection<TopicPartition> ids) {
        pausedIds.addAll(ids);
    }

    @Override
    public synchronized void resume(Collection<TopicPartition> ids) {
        ids.forEach(pausedIds::remove);
    }

    @Override
    public synchronized Map<TopicPartition, OffsetAndMetadata> committed(Set<TopicPartition> ids, Duration timeout) {
        cluster.requestListener.run();
        return new HashMap<>(cluster.committed);
    }

    @Override
    public void commitSync(Map<TopicPartition, OffsetAndMetadata> offsets, Duration timeout) {
        cluster.requestListener.run();
        if (cluster.refusesCommits || isFenced()) {
            throw new CommitFailedException();
        } else if (offsets.values().stream()
                        .mapToInt(offset -> offset.metadata().length() + 50)
                        .sum()
                > MAX_COMMIT_SIZE) {
            throw new InvalidCommitOffsetSizeException("the commit exceeds " + MAX_COMMIT_SIZE + " bytes");
        }
        cluster.committed.putAll(offsets);
    }

    @Override
    public synchronized void commitAsync(
            Map<TopicPartition, OffsetAndMetadata> offsets, OffsetCommitCallback callback) {
        try {
            commitSync(offsets, Duration.ZERO);
        } catch (CommitFailedException | InvalidCommitOffsetSizeException e) {
            callback.onComplete(offsets, e);
        }
    }

    @Override
    public void close(CloseOptions options) {
        listener.onPartitionsRevoked(List.copyOf(positions.keySet()));
        leaveGroup();
    }

    /** Returns whether the group refuses its commits. */
    boolean isFenced() {
        return generation != cluster.generation;
    }

    void leaveGroup() {
        cluster.members.remove(this);
        cluster.generation++;
    }

    private void joinGroup() {
        cluster.members.add(this);
        cluster.generation++;
    }

    private void rebalanceGroup() {
        if (cluster.members.contains(this)
                && cluster.members.stream().noneMatch(member -> member.generation > generation)) {
            generation = cluster.generation;
            listener.onPartitionsRevoked(List.copyOf(positions.keySet()));
        } else { // The group has gone on without it.
            listener.onPartitionsLost(List.copyOf(positions.keySet()));
        }
        if (!cluster.members.contains(this)) {
            joinGroup();
        }
        generation = cluster.generation;
        positions.clear();
        pausedIds.clear();
        IntStream.range(0, cluster.logs.size())
                .filter(index -> index % cluster.members.size() == cluster.members.indexOf(this))
                .forEach(index -> positions.put(
                        new TopicPartition(KafkaTestCluster.TOPIC, index), new Position(-1, Optional.empty(), -1)));
        listener.onPartitionsAssigned(List.copyOf(positions.keySet()));
    }

    private void checkPosition(TopicPartition id) {
        KafkaTestLog log = cluster.logs.get(id.partition());
        Position position = positions.get(id);
        Map<TopicPartition, Long> offsets = Map.of(id, (long) position.offset());
        if (position.epoch().isPresent() && position.checkedEpoch() != log.leaderEpoch) {
            int epoch = position.epoch().get();
            if (epoch > log.leaderEpoch) {
                throw new LogTruncationException(offsets, Map.of());
            } else if (log.findEpochEnd(epoch) < position.offset()) {
                throw new LogTruncationException(
                        offsets, Map.of(id, new OffsetAndMetadata(log.findEpochEnd(epoch), position.epoch(), "")));
            }
            positions.put(id, new Position(position.offset(), position.epoch(), log.leaderEpoch));
        }
        if (position.offset() < log.startOffset || position.offset() > log.entries.size()) {
            throw new OffsetOutOfRangeException(offsets);
        }
    }

    private static ConsumerRecord<ByteBuffer, ByteBuffer> createRecord(TopicPartition id, int offset, Entry entry) {
        return new ConsumerRecord<>(
                id.topic(),
                id.partition(),
                offset,
                entry.timeMs,
                TimestampType.CREATE_TIME,
                0,
                0,
                null,
                ByteBuffer.wrap(entry.value.getBytes(UTF_8)),
                new RecordHeaders(),
                Optional.of(entry.epoch));
    }
}
