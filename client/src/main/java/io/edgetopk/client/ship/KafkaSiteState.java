package io.edgetopk.client.ship;

import io.edgetopk.client.ApiException;
import io.edgetopk.client.SiteClient;
import io.edgetopk.client.api.StreamPositions;
import io.edgetopk.client.api.StreamPositions.Position;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/**
 * What one process of the site has recorded about some partitions of a topic. Besides each partition's stream, it uses streams without records as
 * values that can be written once:
 *
 * <ul>
 *   <li>For each partition, the floor: the position at which the site's log started, plus 1.
 *   <li>For the topic's name, that its start is recorded.
 *   <li>For the topic's name, the successor: the tag of the topic that continues the streams from the time when the brokers had no topic ids.
 * </ul>
 */
final class KafkaSiteState {
    private static final String FLOOR_SUFFIX = "-floor";

    /** No tag has this value. */
    private static final long NO_SUCCESSOR = 1L << 57;

    private final SiteClient site;
    private final KafkaTopic topic;
    private final String startedStreamId;
    private final String successorStreamId;
    private final Map<String, Position> positions = new HashMap<>();
    private final StreamPositions answer;

    /** Waits for the site. */
    KafkaSiteState(SiteClient site, KafkaTopic topic, Collection<TopicPartition> ids) throws IOException {
        this.site = site;
        this.topic = topic;
        startedStreamId = topic.getSharedStreamId("started");
        successorStreamId = topic.getSharedStreamId("successor");
        List<String> streamIds = new ArrayList<>(List.of(startedStreamId, successorStreamId));
        ids.stream()
                .flatMap(id -> Stream.of(topic.getStreamId(id), topic.getStreamIdWithoutTopicId(id)))
                .forEach(streamId -> streamIds.addAll(List.of(streamId, streamId + FLOOR_SUFFIX)));
        Optional<StreamPositions> lastAnswer = Optional.empty();
        while (lastAnswer.isEmpty()) {
            lastAnswer = queryStreams(streamIds);
        }
        answer = lastAnswer.get();
    }

    /** Returns the site's identity and kept logs. */
    StreamPositions getAnswer() {
        return answer;
    }

    /** Returns whether the cluster counts an earlier log that can have had this site's input. */
    boolean hasKeptLog() {
        return answer.keptBeforeMs() != null;
    }

    String getStreamId(TopicPartition id) {
        String streamId = topic.getStreamId(id);
        String earlierStreamId = topic.getStreamIdWithoutTopicId(id);
        boolean continuesEarlier =
                getOffset(successorStreamId) == topic.getTag() && getOffset(earlierStreamId) > 0 && !isUsed(streamId);
        return continuesEarlier ? earlierStreamId : streamId;
    }

    Position getPosition(TopicPartition id) {
        return Objects.requireNonNull(positions.get(getStreamId(id)));
    }

    Optional<KafkaPosition> getFloor(TopicPartition id) {
        long value = getOffset(getStreamId(id) + FLOOR_SUFFIX);
        return value == 0 ? Optional.empty() : Optional.of(new KafkaPosition(value - 1));
    }

    /** Returns whether any shipper has opened the partition in this log. */
    boolean hasBegun(TopicPartition id) {
        return isUsed(getStreamId(id));
    }

    boolean isStartRecorded() {
        return getOffset(startedStreamId) > 0;
    }

    /** Returns a watermark that the log had reached before any of the positions was read. */
    long getWatermark() {
        return answer.positions().stream().mapToLong(Position::watermark).max().orElse(0);
    }

    /** @throws ApiException as all methods that write do, if this state is outdated */
    void markStartRecorded() throws IOException {
        writeOnce(startedStreamId, 1);
    }

    /** The first topic with an id continues the streams without one, unless release 0.5 has shipped it anew. {@code ids} are all partitions. */
    void recordSuccessor(Collection<TopicPartition> ids) throws IOException {
        if (topic.hasId()
                && getOffset(successorStreamId) == 0
                && ids.stream().anyMatch(id -> getOffset(topic.getStreamIdWithoutTopicId(id)) > 0)) {
            writeOnce(successorStreamId, ids.stream().anyMatch(this::hasBegun) ? NO_SUCCESSOR : topic.getTag());
        }
    }

    /** Gives the log the partition's floor, and starts an unused stream there. Threads may call it for different partitions. */
    void recordFloor(TopicPartition id, KafkaPosition floor) throws IOException {
        String streamId = getStreamId(id);
        if (getFloor(id).isEmpty()) {
            sendValue(streamId + FLOOR_SUFFIX, floor.value() + 1);
        }
        if (getOffset(streamId) == 0 && floor.value() > 0) {
            sendValue(streamId, floor.value());
        }
    }

    /** Returns the answer to the first request, or nothing if the site has restarted between two requests. */
    private Optional<StreamPositions> queryStreams(List<String> streamIds) throws IOException {
        StreamPositions first = null;
        for (int start = 0; start < streamIds.size(); start += StreamPositions.MAX_STREAM_COUNT) {
            List<String> part =
                    streamIds.subList(start, Math.min(streamIds.size(), start + StreamPositions.MAX_STREAM_COUNT));
            StreamPositions next = site.getPositions(part);
            first = first == null ? next : first;
            if (!next.processId().equals(first.processId())) {
                return Optional.empty();
            }
            for (int index = 0; index < part.size(); index++) {
                positions.put(part.get(index), next.positions().get(index));
            }
        }
        return Optional.ofNullable(first);
    }

    private boolean isUsed(String streamId) {
        return getOffset(streamId) > 0 || getOffset(streamId + FLOOR_SUFFIX) > 0;
    }

    private long getOffset(String streamId) {
        return Objects.requireNonNull(positions.get(streamId)).offset();
    }

    private void writeOnce(String streamId, long value) throws IOException {
        sendValue(streamId, value);
        positions.put(streamId, new Position(value, 0));
    }

    private void sendValue(String streamId, long value) throws IOException {
        site.sendRange(answer.processId(), streamId, 0, value, SiteClient.KEYS_QUERY, ByteBuffer.allocate(0));
    }
}
