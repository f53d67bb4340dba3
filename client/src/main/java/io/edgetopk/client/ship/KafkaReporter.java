package io.edgetopk.client.ship;

import io.edgetopk.client.SiteClient;
import io.edgetopk.client.api.SenderReport;
import io.edgetopk.client.api.StreamPositions;
import java.io.IOException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Tells the site how current the topic is. Each partition is a sender of the site, so none is missed when it moves to another shipper. No partition
 * is reported as complete at a time at which the topic had another that the site does not know.
 */
final class KafkaReporter {
    private final SiteClient site;
    private final KafkaTopic topic;
    private final KafkaRequests requests;
    private final LongSupplier clockNs;
    private final String processName = UUID.randomUUID().toString();

    /** The partitions that the site's current process is known to have as senders, or that a shipper has opened. */
    private final Set<TopicPartition> registeredIds = new HashSet<>();

    private Set<TopicPartition> previousPausedIds = Set.of();
    private StreamPositions answer;
    private long topicTag;

    /** Waits for the site. */
    KafkaReporter(SiteClient site, KafkaTopic topic, KafkaRequests requests, LongSupplier clockNs) throws IOException {
        this.site = site;
        this.topic = topic;
        this.requests = requests;
        this.clockNs = clockNs;
        answer = SiteSession.queryPosition(site, processName);
        topicTag = topic.getTag();
    }

    String getSiteId() {
        return answer.site();
    }

    /**
     * Call it after a round. Returns false, without a report, if the partitions must be opened again: the site has restarted, possibly from a
     * backup, which an idle partition would not notice; or the topic has got an id.
     */
    boolean reportLag(
            Map<TopicPartition, KafkaPartition> partitions,
            KafkaPositions positions,
            Predicate<TopicPartition> isPositionValid)
            throws IOException {
        requestEnds(partitions, isPositionValid);
        boolean isAvailable = topic.checkIdentity();
        String previousProcessId = answer.processId();
        answer = SiteSession.queryPosition(site, processName);
        if (!answer.processId().equals(previousProcessId) || topic.getTag() != topicTag) {
            topicTag = topic.getTag();
            registeredIds.clear();
            previousPausedIds = Set.of();
            return false;
        }
        if (registerPartitions(partitions.keySet()) && isAvailable) {
            partitions.values().forEach(partition -> partition.lag.updateLag(partition.getReadOffset()));
        }
        Map<TopicPartition, SenderReport> reports = new LinkedHashMap<>();
        long nowNs = clockNs.getAsLong();
        partitions.forEach((id, partition) ->
                reports.put(id, createReport(id, partition.lag.getLagMs(nowNs), partition.checkpoints.hasGap())));
        Set<TopicPartition> pausedIds = positions.getPausedIds();
        for (TopicPartition id : pausedIds) {
            if (positions.isHeld(id)) {
                reports.put(id, createReport(id, 0L, true)); // As for a held file, no period waits for it.
            } else if (previousPausedIds.contains(id)) {
                boolean hasGap = positions
                        .findCheckpoints(id)
                        .filter(KafkaCheckpoints::hasGap)
                        .isPresent();
                reports.put(id, createReport(id, null, hasGap));
            }
        }
        previousPausedIds = pausedIds;
        var unused = sendReports(reports); // A later report replaces a failed one.
        return true;
    }

    private void requestEnds(Map<TopicPartition, KafkaPartition> partitions, Predicate<TopicPartition> isPositionValid)
            throws IOException {
        List<TopicPartition> ids = partitions.values().stream()
                .filter(partition -> !partition.lag.hasQuery())
                .map(partition -> partition.id)
                .filter(isPositionValid)
                .toList();
        long timeNs = clockNs.getAsLong();
        topic.requestRanges(ids, KafkaTopic.SHORT_TIMEOUT).forEach((id, range) -> {
            KafkaPartition partition = Objects.requireNonNull(partitions.get(id));
            partition.lag.setQuery(range, timeNs, partition.getReadOffset());
        });
    }

    /** Reports an unknown lag for each partition that no shipper has opened, such as an added one. Returns whether the site has those reports. */
    private boolean registerPartitions(Set<TopicPartition> openIds) throws IOException {
        registeredIds.addAll(openIds);
        List<TopicPartition> ids = topic.listPartitions().stream()
                .filter(id -> !registeredIds.contains(id))
                .toList();
        if (ids.isEmpty()) {
            return true;
        }
        var state = new KafkaSiteState(site, topic, ids);
        Map<TopicPartition, SenderReport> reports = new LinkedHashMap<>();
        ids.stream().filter(id -> !state.hasBegun(id)).forEach(id -> reports.put(id, createReport(id, null, false)));
        return sendReports(reports) && registeredIds.addAll(ids);
    }

    private SenderReport createReport(TopicPartition id, @Nullable Long lagMs, boolean isIncomplete) {
        return new SenderReport(
                topic.getSenderName(id), processName, lagMs, answer.clockMs(), isIncomplete ? true : null);
    }

    /** Returns false if a report has not reached the site. */
    private boolean sendReports(Map<TopicPartition, SenderReport> reports) {
        try {
            return requests.runConcurrently(
                            reports.entrySet(),
                            report -> site.reportSender(topic.getStreamId(report.getKey()), report.getValue()))
                    .isEmpty();
        } catch (IOException e) {
            return false;
        }
    }
}
