package io.edgetopk.client.ship;

import io.edgetopk.client.ApiException;
import io.edgetopk.client.SiteClient;
import io.edgetopk.client.api.StreamPositions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/** Finds where the partitions continue, from the site's streams and the group's {@link KafkaCheckpoints}. */
record KafkaPositions(SiteClient site, KafkaTopic topic, KafkaConsumer<?, ?> consumer, ShipSettings settings) {
    /** Moves every stream to the end of its partition, unless the site or the group has begun with any. */
    void skipToEnd() throws IOException {
        List<TopicPartition> ids = topic.listPartitions();
        Map<TopicPartition, StreamPositions> answers = queryStreams(ids);
        if (answers.values().stream()
                        .allMatch(answer -> answer.positions().get(0).offset() == 0)
                && consumer.committed(Set.copyOf(ids)).values().stream().allMatch(Objects::isNull)) {
            for (Map.Entry<TopicPartition, Long> end : consumer.endOffsets(ids).entrySet()) {
                skipRecords(
                        Objects.requireNonNull(answers.get(end.getKey())).processId(),
                        topic.getStreamId(end.getKey()),
                        end.getValue());
            }
        }
    }

    /** {@code known} has checkpoints that can be newer than the committed ones. */
    List<KafkaPartition> openPartitions(Set<TopicPartition> ids, Map<TopicPartition, KafkaCheckpoints> known)
            throws IOException {
        Map<TopicPartition, OffsetAndMetadata> committed = consumer.committed(ids);
        List<KafkaPartition> partitions = new ArrayList<>();
        for (Map.Entry<TopicPartition, StreamPositions> answer :
                queryStreams(List.copyOf(ids)).entrySet()) {
            TopicPartition id = answer.getKey();
            Optional<KafkaCheckpoints> saved = Optional.ofNullable(known.get(id))
                    .or(() -> Optional.ofNullable(committed.get(id))
                            .flatMap(offset -> KafkaCheckpoints.parse(offset.metadata())));
            partitions.add(openPartition(id, answer.getValue(), saved));
        }
        return partitions;
    }

    /** A new log is given the offset at which it resumes at once, because the group's offsets can be reset or expire. */
    private KafkaPartition openPartition(TopicPartition id, StreamPositions answer, Optional<KafkaCheckpoints> saved)
            throws IOException {
        StreamPositions.Position position = answer.positions().get(0);
        if (saved.isEmpty()
                && position.offset() == 0
                && answer.keptLogs().values().stream().anyMatch(watermark -> watermark > 0)) {
            settings.reportNotice(
                    id
                            + ": the site was reset, and the group has no offset. Records that were shipped before the reset count again");
        }
        KafkaCheckpoints checkpoints = saved.orElseGet(() -> new KafkaCheckpoints(answer.logId(), position.offset()))
                .continueAt(
                        answer,
                        position,
                        () -> Objects.requireNonNull(
                                consumer.endOffsets(List.of(id)).get(id)),
                        notice -> settings.reportNotice(id + ": " + notice));
        String streamId = topic.getStreamId(id);
        if (position.offset() == 0) {
            try {
                skipRecords(answer.processId(), streamId, checkpoints.getResumeOffset());
            } catch (ApiException e) {
                if (!BatchSender.isPositionStale(
                        e)) { // Otherwise the next report of the lag opens the partition again.
                    throw e;
                }
            }
        }
        return new KafkaPartition(id, streamId, answer.processId(), checkpoints.getResumeOffset(), checkpoints);
    }

    /** Returns for each partition an answer with only its position. */
    private Map<TopicPartition, StreamPositions> queryStreams(List<TopicPartition> ids) throws IOException {
        Map<TopicPartition, StreamPositions> answers = new HashMap<>();
        for (int start = 0; start < ids.size(); start += StreamPositions.MAX_STREAM_COUNT) {
            List<TopicPartition> part =
                    ids.subList(start, Math.min(ids.size(), start + StreamPositions.MAX_STREAM_COUNT));
            StreamPositions all =
                    site.getPositions(part.stream().map(topic::getStreamId).toList());
            for (int index = 0; index < part.size(); index++) {
                answers.put(
                        part.get(index),
                        new StreamPositions(
                                all.site(),
                                all.logId(),
                                all.processId(),
                                all.clockMs(),
                                all.keptLogs(),
                                List.of(all.positions().get(index))));
            }
        }
        return answers;
    }

    private void skipRecords(String processId, String streamId, long endOffset) throws IOException {
        try {
            if (endOffset > 0) {
                site.sendRange(processId, streamId, 0, endOffset, SiteClient.KEYS_QUERY, ByteBuffer.allocate(0));
            }
        } catch (ApiException e) {
            if (!e.getErrorCode().equals("position_mismatch")) { // Otherwise another shipper has moved it.
                throw e;
            }
        }
    }
}
