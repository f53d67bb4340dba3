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
        queryStreams(List.copyOf(ids)).forEach((id, answer) -> {
            StreamPositions.Position position = answer.positions().get(0);
            KafkaCheckpoints checkpoints = Optional.ofNullable(known.get(id))
                    .or(() -> Optional.ofNullable(committed.get(id))
                            .flatMap(offset -> KafkaCheckpoints.parse(offset.metadata())))
                    .orElseGet(() -> new KafkaCheckpoints(answer.logId(), position.offset()))
                    .continueAt(answer, position, notice -> settings.reportNotice(id + ": " + notice));
            partitions.add(
                    new KafkaPartition(id, topic.getStreamId(id), answer.processId(), position.offset(), checkpoints));
        });
        return partitions;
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
