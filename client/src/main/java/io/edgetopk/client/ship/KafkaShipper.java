package io.edgetopk.client.ship;

import io.edgetopk.client.ApiException;
import io.edgetopk.client.SiteClient;
import io.edgetopk.client.ship.KafkaCommits.Commit;
import io.edgetopk.client.ship.KafkaCommits.Kind;
import io.edgetopk.client.ship.LineReader.Batch;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Sends the records of a topic to one site. The consumer group only divides the partitions among the shippers: what counts is decided by the
 * site's position in each {@link KafkaPartition}, so no crash, rebalance or paused process counts a record twice.
 *
 * <p>A partition is paused from its assignment, or from any doubt about its position, until the site has stated that position.
 */
final class KafkaShipper implements ConsumerRebalanceListener, AutoCloseable {
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(50);
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(1);
    private static final long REPORT_INTERVAL_NS = Shipper.REPORT_INTERVAL.toNanos();
    private static final int MAX_BUFFERED_SIZE = 4 * LineReader.MAX_BATCH_SIZE;

    private final SiteClient site;
    private final KafkaTopic topic;
    private final ShipSettings settings;
    private final ShipStatistics statistics;
    private final KafkaRequests requests;
    private final LongSupplier clockNs;
    private final KafkaReporter reporter;
    private final Consumer<ByteBuffer, ByteBuffer> consumer;
    private final KafkaCommits commits;
    private final KafkaPositions positions;
    private final KafkaRecovery recovery;
    private final Map<TopicPartition, KafkaPartition> partitions = new LinkedHashMap<>();
    private final Set<TopicPartition> uncommittedIds = new HashSet<>();
    private @Nullable FormatCheck formatCheck;
    private int maxBatchSize = LineReader.MAX_BATCH_SIZE;
    private int bufferedSize;
    private long readSize;
    private long readCount;
    private long roundStartNs;
    private long reportedAtNs;
    private volatile long backlogSize;

    /** Waits for the site, and subscribes to the topic. */
    KafkaShipper(
            SiteClient site,
            KafkaCluster cluster,
            ShipSettings settings,
            ShipStatistics statistics,
            KafkaRequests requests,
            LongSupplier clockNs)
            throws IOException {
        this.site = site;
        this.settings = settings;
        this.statistics = statistics;
        this.requests = requests;
        this.clockNs = clockNs;
        topic = new KafkaTopic(cluster, settings.noticeListener());
        var start = new KafkaStart(topic, settings.startsAtEnd());
        reporter = new KafkaReporter(site, topic, requests, clockNs);
        consumer = cluster.createConsumer(reporter.getSiteId());
        commits = new KafkaCommits(consumer, topic);
        positions = new KafkaPositions(site, topic, start, commits, requests, settings);
        recovery = new KafkaRecovery(topic, commits, settings);
        roundStartNs = clockNs.getAsLong();
        reportedAtNs = roundStartNs - REPORT_INTERVAL_NS;
        consumer.subscribe(List.of(cluster.getTopicName()), this);
    }

    /** Returns an estimate of the bytes that the assigned partitions have beyond the shipped ones. Thread-safe. */
    long getBacklogSize() {
        return backlogSize;
    }

    /** Polls Kafka once, and sends the records and reports that are due. */
    void shipRecords() throws IOException {
        try {
            pollRecords();
            if (clockNs.getAsLong() - roundStartNs >= Shipper.MIN_BATCH_INTERVAL_NS) {
                roundStartNs = clockNs.getAsLong();
                sendRound();
                boolean hasAssignment =
                        !partitions.isEmpty() || !positions.getPausedIds().isEmpty();
                if (roundStartNs - reportedAtNs >= REPORT_INTERVAL_NS && hasAssignment) {
                    reportLag();
                    reportedAtNs = roundStartNs;
                }
            }
            resumePartitions();
        } catch (OffsetOutOfRangeException e) {
            recoverPositions(e);
        } catch (RetriableException e) {
            topic.reportUnavailable(e.getMessage());
        }
    }

    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> ids) {
        ids.forEach(id -> pausePartition(id, Optional.empty()));
    }

    /** The next consumer needs the checkpoints of all acknowledgements. The records that are not sent yet are left to it. */
    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> ids) {
        var unused = commits.writeAndWait(
                createCommits(ids.stream().filter(uncommittedIds::contains).toList()));
        onPartitionsLost(ids);
    }

    @Override
    public void onPartitionsLost(Collection<TopicPartition> ids) {
        for (TopicPartition id : ids) {
            partitions.remove(id);
            positions.removePartition(id);
        }
        backlogSize = 0;
    }

    @Override
    public void close() {
        consumer.close(CloseOptions.timeout(CLOSE_TIMEOUT));
    }

    private void resumePartitions() throws IOException {
        for (KafkaPartition partition : positions.openPartitions()) {
            partitions.put(partition.id, partition);
            consumer.seek(partition.id, partition.getReadPosition().toOffsetAndEpoch());
            consumer.resume(List.of(partition.id));
        }
    }

    private void pausePartition(KafkaPartition partition) {
        partitions.remove(partition.id);
        pausePartition(partition.id, Optional.of(partition.checkpoints));
    }

    private void pausePartition(TopicPartition id, Optional<KafkaCheckpoints> checkpoints) {
        consumer.seek(id, 0); // A poll fails without a position, and checks one with an epoch although it is paused.
        consumer.pause(List.of(id));
        positions.addPartition(id, checkpoints);
    }

    private void pollRecords() throws IOException {
        ConsumerRecords<ByteBuffer, ByteBuffer> records = consumer.poll(POLL_TIMEOUT);
        for (TopicPartition id : records.partitions()) {
            addRecords(id, records.records(id));
        }
        records.nextOffsets()
                .forEach((id, next) -> Optional.ofNullable(partitions.get(id))
                        .ifPresent(partition -> partition.setReadOffset(next.leaderEpoch(), next.offset())));
    }

    /** A round in between can pause the partition, whose remaining records are then read again. */
    private void addRecords(TopicPartition id, List<ConsumerRecord<ByteBuffer, ByteBuffer>> records)
            throws IOException {
        KafkaPartition partition = partitions.get(id);
        for (int index = 0; partition != null && index < records.size(); index++) {
            ConsumerRecord<ByteBuffer, ByteBuffer> record = records.get(index);
            ByteBuffer value = record.value();
            if (value != null && !addRecord(partition, record, value)) {
                return;
            }
        }
    }

    /** Returns false if it has paused the partition. */
    private boolean addRecord(KafkaPartition partition, ConsumerRecord<ByteBuffer, ByteBuffer> record, ByteBuffer value)
            throws IOException {
        KafkaPosition position = partition.getReadPosition();
        KafkaPosition end = position.moveTo(record.leaderEpoch(), record.offset() + 1);
        if (!end.isAfter(position)) {
            String notice = "Kafka has reused the offsets before " + position.getOffset()
                    + " without a later leader epoch, so their new records do not count";
            if (partition.checkpoints.hasGap() || recovery.recordGap(partition, notice)) {
                return true;
            }
            pausePartition(partition);
            return false;
        }
        readSize += value.remaining();
        readCount++;
        boolean canAdd = !position.isInsideRecord();
        if (!canAdd || bufferedSize >= MAX_BUFFERED_SIZE || !partition.addRecord(end, value, maxBatchSize)) {
            sendRound();
            if (!partitions.containsKey(partition.id)) {
                return false;
            } else if (!canAdd || !partition.addRecord(end, value, maxBatchSize)) {
                KafkaPosition start = position.moveTo(record.leaderEpoch(), record.offset());
                sendLargeRecord(new KafkaLargeRecord(partition, start.enterRecord(), end, value));
                return partitions.containsKey(partition.id);
            }
        }
        bufferedSize += value.remaining();
        return true;
    }

    private void recoverPositions(OffsetOutOfRangeException failure) throws IOException {
        sendRound();
        List<KafkaPartition> affected = partitions.values().stream()
                .filter(partition -> failure.offsetOutOfRangePartitions().getOrDefault(partition.id, -1L)
                        == partition.getReadOffset())
                .toList();
        var ranges = topic.requestRanges(
                affected.stream().map(partition -> partition.id).toList(), KafkaTopic.REQUEST_TIMEOUT);
        boolean isAvailable = topic.checkIdentity();
        for (KafkaPartition partition : affected) {
            KafkaTopic.findRange(ranges.get(partition.id))
                    .filter(range -> isAvailable)
                    .flatMap(range -> recovery.recoverPosition(partition, range, failure))
                    .ifPresentOrElse(offset -> consumer.seek(partition.id, offset), () -> pausePartition(partition));
        }
    }

    /** Sends the records of all partitions, and waits for the site. */
    private void sendRound() throws IOException {
        partitions.values().forEach(KafkaPartition::trimBuffer);
        bufferedSize = 0;
        List<KafkaPartition> due =
                partitions.values().stream().filter(KafkaPartition::isDue).toList();
        sendPartitions(due, partition -> partition.sendRecords(site, settings.format(), statistics));
        commitOffsets();
    }

    private void sendLargeRecord(KafkaLargeRecord record) throws IOException {
        sendPartitions(
                List.of(record.partition()),
                partition ->
                        record.sendParts(site, settings.format(), maxBatchSize, statistics, this::checkFirstLines));
    }

    private void sendPartitions(List<KafkaPartition> due, KafkaRequests.Task<KafkaPartition> task) throws IOException {
        if (due.isEmpty()) {
            return;
        } else if (!topic.checkIdentity()) {
            due.forEach(this::pausePartition);
            return;
        }
        for (KafkaPartition partition : due) {
            checkFirstLines(partition.createBatch(settings.format()));
        }
        Map<KafkaPartition, ApiException> refusals = requests.runConcurrently(due, task);
        for (KafkaPartition partition : due) {
            uncommittedIds.add(partition.id);
            ApiException refusal = refusals.get(partition);
            if (refusal != null) {
                handleRefusal(partition, refusal);
            }
        }
        long watermark =
                due.stream().mapToLong(KafkaPartition::getWatermark).max().orElse(0);
        partitions.values().forEach(partition -> partition.checkpoints.setIdleWatermark(watermark));
    }

    private void handleRefusal(KafkaPartition partition, ApiException refusal) throws ApiException {
        int size = partition.getRequestSize();
        if (refusal.getStatusCode() == 413 && size >= 2 * BatchSender.MIN_BATCH_SIZE) {
            maxBatchSize = Math.min(maxBatchSize, size / 2);
            settings.reportNotice(
                    "HTTP 413 for a batch of " + size + " bytes; continuing with at most " + maxBatchSize);
        } else if (!BatchSender.isPositionStale(refusal)) {
            throw refusal;
        }
        pausePartition(partition);
    }

    /** As for a file, only new options can stop the run because of a ranking. */
    private void checkFirstLines(Batch batch) throws IOException {
        if (settings.allowsMismatches() || batch.getSize() == 0) {
            return;
        }
        boolean hasNewOptions = formatCheck == null
                && partitions.values().stream().noneMatch(other -> other.checkpoints.hasFormat(settings.format()));
        formatCheck = formatCheck == null ? new FormatCheck(hasNewOptions) : formatCheck;
        formatCheck.checkBatch(batch);
        if (hasNewOptions) {
            RankingCheck.checkBatch(site, batch);
        }
    }

    /** A failed commit is repeated with the next round. */
    private void commitOffsets() {
        Map<TopicPartition, Commit> due = createCommits(uncommittedIds);
        uncommittedIds.clear();
        commits.writeAsync(due, uncommittedIds);
    }

    private Map<TopicPartition, Commit> createCommits(Collection<TopicPartition> ids) {
        Map<TopicPartition, Commit> result = new HashMap<>();
        for (TopicPartition id : ids) {
            Optional.ofNullable(partitions.get(id))
                    .map(partition -> partition.checkpoints)
                    .or(() -> positions.findCheckpoints(id))
                    .ifPresent(checkpoints -> result.put(id, new Commit(Kind.SHIPPED, checkpoints)));
        }
        return result;
    }

    /** Returns false while the consumer checks the partition for a truncation. */
    private boolean isPositionValid(TopicPartition id) {
        try {
            return consumer.position(id, Duration.ZERO) >= 0;
        } catch (TimeoutException e) {
            return false;
        }
    }

    private void reportLag() throws IOException {
        if (!reporter.reportLag(partitions, positions, this::isPositionValid)) {
            List.copyOf(partitions.values()).forEach(this::pausePartition);
        }
        positions.retryPartitions();
        long backlogCount = partitions.values().stream()
                .mapToLong(partition -> partition.lag.getBacklogCount())
                .sum();
        backlogSize = backlogCount * (readSize / Math.max(1, readCount));
    }
}
