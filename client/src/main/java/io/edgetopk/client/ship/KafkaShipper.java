package io.edgetopk.client.ship;

import io.edgetopk.client.ApiException;
import io.edgetopk.client.SiteClient;
import io.edgetopk.client.api.SenderReport;
import io.edgetopk.client.api.StreamPositions;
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
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;

/**
 * Sends the records of a topic to one site. The consumer group only divides the partitions among the shippers: what counts is decided by the
 * site's position in each {@link KafkaPartition}, so no crash, rebalance or paused process counts a record twice.
 *
 * <p>A partition is paused from its assignment, or from any doubt about its position, until the site has stated that position.
 */
final class KafkaShipper implements ConsumerRebalanceListener, AutoCloseable {
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(50);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(1);
    private static final long REPORT_INTERVAL_NS = Shipper.REPORT_INTERVAL.toNanos();
    private static final int MAX_REQUEST_COUNT = 8;
    private static final int MAX_BUFFERED_SIZE = 4 * LineReader.MAX_BATCH_SIZE;

    private final SiteClient site;
    private final KafkaTopic topic;
    private final ShipSettings settings;
    private final ShipStatistics statistics;
    private final KafkaConsumer<ByteBuffer, ByteBuffer> consumer;
    private final KafkaPositions positions;
    private final ExecutorService senders =
            Executors.newFixedThreadPool(MAX_REQUEST_COUNT, Follower::createDaemonThread);
    private final String processName = UUID.randomUUID().toString();
    private final Map<TopicPartition, KafkaPartition> partitions = new LinkedHashMap<>();
    private final Set<TopicPartition> pausedIds = new HashSet<>();

    /** Of the paused partitions that this process has shipped since their assignment. */
    private final Map<TopicPartition, KafkaCheckpoints> pausedCheckpoints = new HashMap<>();

    private final Set<TopicPartition> uncommittedIds = new HashSet<>();
    private @Nullable FormatCheck formatCheck;
    private String siteProcessId;
    private int maxBatchSize = LineReader.MAX_BATCH_SIZE;
    private int bufferedSize;
    private long readSize;
    private long readCount;
    private volatile long backlogSize;

    private interface PartitionTask {
        void run(KafkaPartition partition) throws IOException;
    }

    KafkaShipper(SiteClient site, KafkaTopic topic, ShipSettings settings, ShipStatistics statistics)
            throws IOException {
        this.site = site;
        this.topic = topic;
        this.settings = settings;
        this.statistics = statistics;
        StreamPositions answer = SiteSession.queryPosition(site, processName);
        siteProcessId = answer.processId();
        consumer = topic.createConsumer(answer.site());
        positions = new KafkaPositions(site, topic, consumer, settings);
    }

    /** Returns an estimate of the bytes that the assigned partitions have beyond the shipped ones. Thread-safe. */
    long getBacklogSize() {
        return backlogSize;
    }

    void shipRecords(BooleanSupplier isStopped) throws IOException {
        if (settings.startsAtEnd()) {
            positions.skipToEnd();
        }
        consumer.subscribe(List.of(topic.getName()), this);
        boolean isUnavailable = false;
        long roundStartNs = System.nanoTime();
        long reportedAtNs = roundStartNs - REPORT_INTERVAL_NS;
        while (!isStopped.getAsBoolean()) {
            try {
                pollRecords();
                if (System.nanoTime() - roundStartNs >= Shipper.MIN_BATCH_INTERVAL_NS) {
                    roundStartNs = System.nanoTime();
                    sendRound();
                    if (roundStartNs - reportedAtNs >= REPORT_INTERVAL_NS && !partitions.isEmpty()) {
                        reportedAtNs = roundStartNs;
                        reportLag();
                        isUnavailable = false;
                    }
                }
                resumePartitions();
            } catch (RetriableException e) {
                if (!isUnavailable) {
                    settings.reportNotice("Kafka does not answer, and is retried without limit: " + e.getMessage());
                }
                isUnavailable = true;
            }
        }
    }

    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> ids) {
        ids.forEach(id -> consumer.seek(id, 0)); // The poll would fail without a position.
        consumer.pause(ids);
        pausedIds.addAll(ids);
    }

    /** The records that are not sent yet are left to the partition's next consumer. */
    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> ids) {
        for (TopicPartition id : ids) {
            partitions.remove(id);
            pausedIds.remove(id);
            pausedCheckpoints.remove(id);
        }
        backlogSize = 0;
    }

    @Override
    public void close() {
        senders.shutdownNow();
        consumer.close(CloseOptions.timeout(REQUEST_TIMEOUT));
    }

    private void resumePartitions() throws IOException {
        if (!pausedIds.isEmpty()) {
            topic.checkIdentity();
            for (KafkaPartition partition : positions.openPartitions(pausedIds, pausedCheckpoints)) {
                partitions.put(partition.id, partition);
                consumer.seek(partition.id, partition.getReadOffset());
            }
            consumer.resume(pausedIds);
            uncommittedIds.addAll(pausedIds);
            pausedIds.clear();
            pausedCheckpoints.clear();
        }
    }

    private void pausePartition(KafkaPartition partition) {
        consumer.pause(List.of(partition.id));
        partitions.remove(partition.id);
        pausedIds.add(partition.id);
        pausedCheckpoints.put(partition.id, partition.checkpoints);
    }

    private void pollRecords() throws IOException {
        ConsumerRecords<ByteBuffer, ByteBuffer> records;
        try {
            records = consumer.poll(POLL_TIMEOUT);
        } catch (OffsetOutOfRangeException e) {
            seekIntoRange(e.offsetOutOfRangePartitions());
            return;
        }
        for (TopicPartition id : records.partitions()) {
            addRecords(id, records.records(id));
        }
    }

    /** A round in between can pause the partition, whose remaining records are then read again. */
    private void addRecords(TopicPartition id, List<ConsumerRecord<ByteBuffer, ByteBuffer>> records)
            throws IOException {
        KafkaPartition partition = partitions.get(id);
        for (int index = 0; partition != null && index < records.size(); index++) {
            ConsumerRecord<ByteBuffer, ByteBuffer> record = records.get(index);
            ByteBuffer value = record.value();
            if (value == null || record.offset() < partition.getReadOffset()) {
                continue;
            } else if (!partition.hasRoom(value.remaining(), maxBatchSize) || bufferedSize >= MAX_BUFFERED_SIZE) {
                sendRound();
                partition = partitions.get(id);
            }
            if (partition != null && !partition.hasRoom(value.remaining(), maxBatchSize)) {
                statistics.addRejectedRecord(
                        id + ":" + record.offset(), "the record is larger than a request to the site may be");
            } else if (partition != null) {
                partition.addRecord(record.offset(), value);
                bufferedSize += value.remaining();
                readSize += value.remaining();
                readCount++;
            }
        }
    }

    private void seekIntoRange(Map<TopicPartition, Long> offsets) throws IOException {
        topic.checkIdentity();
        consumer.beginningOffsets(offsets.keySet()).forEach((id, firstOffset) -> {
            long offset = Objects.requireNonNull(offsets.get(id));
            if (offset >= firstOffset) {
                settings.reportNotice(id + ": Kafka has lost records before offset " + offset
                        + ". New records with their offsets are not counted");
                consumer.seekToEnd(List.of(id));
                return;
            } else if (offset > 0) {
                settings.reportNotice(id + ": Kafka has deleted the offsets " + offset + " to " + (firstOffset - 1)
                        + " before they were shipped");
            }
            consumer.seek(id, firstOffset);
        });
    }

    /** Sends the records of all partitions, and waits for the site. */
    private void sendRound() throws IOException {
        partitions.values().forEach(KafkaPartition::trimBuffer);
        List<KafkaPartition> due = partitions.values().stream()
                .filter(partition -> partition.getSize() > 0)
                .toList();
        for (KafkaPartition partition : settings.allowsMismatches() ? List.<KafkaPartition>of() : due) {
            checkFirstRecords(partition);
        }
        Map<KafkaPartition, ApiException> refusals =
                runConcurrently(due, partition -> partition.sendRecords(site, settings.format(), statistics));
        bufferedSize = 0;
        due.forEach(partition -> uncommittedIds.add(partition.id));
        for (Map.Entry<KafkaPartition, ApiException> refusal : refusals.entrySet()) {
            int size = refusal.getKey().getSize();
            if (refusal.getValue().getStatusCode() == 413 && size >= 2 * BatchSender.MIN_BATCH_SIZE) {
                maxBatchSize = Math.min(maxBatchSize, size / 2);
                settings.reportNotice(
                        "HTTP 413 for a batch of " + size + " bytes; continuing with at most " + maxBatchSize);
            } else if (!BatchSender.isPositionStale(refusal.getValue())) {
                throw refusal.getValue();
            }
            pausePartition(refusal.getKey());
        }
        commitOffsets();
    }

    /** As for a file, only new options can stop the run because of a ranking. */
    private void checkFirstRecords(KafkaPartition partition) throws IOException {
        Batch batch = partition.createBatch(settings.format());
        boolean isFirst = formatCheck == null;
        boolean hasNewOptions = isFirst
                && partitions.values().stream().noneMatch(other -> other.checkpoints.hasFormat(settings.format()));
        formatCheck = formatCheck == null ? new FormatCheck(hasNewOptions) : formatCheck;
        formatCheck.checkBatch(batch);
        if (hasNewOptions) {
            RankingCheck.checkBatch(site, batch);
        }
    }

    /** The commit carries the checkpoints, and shows the lag to Kafka's tools. A failed one is repeated with the next round. */
    private void commitOffsets() {
        Map<TopicPartition, OffsetAndMetadata> offsets = uncommittedIds.stream()
                .flatMap(id -> Stream.ofNullable(partitions.get(id)))
                .collect(Collectors.toMap(
                        partition -> partition.id,
                        partition -> new OffsetAndMetadata(
                                partition.checkpoints.getResumeOffset(), partition.checkpoints.formatText())));
        uncommittedIds.clear();
        if (!offsets.isEmpty()) {
            consumer.commitAsync(offsets, (ignored, failure) -> {
                if (failure != null) {
                    uncommittedIds.addAll(offsets.keySet());
                }
            });
        }
    }

    /** Call it after a round. Each partition is a sender of the site, so none is missed when it moves to another shipper. */
    private void reportLag() throws IOException {
        topic.checkIdentity();
        StreamPositions answer = SiteSession.queryPosition(site, processName);
        if (!answer.processId()
                .equals(siteProcessId)) { // It may have started from a backup, and an idle partition would not notice.
            siteProcessId = answer.processId();
            List.copyOf(partitions.values()).forEach(this::pausePartition);
        }
        long askedAtNs = System.nanoTime();
        Map<TopicPartition, Long> endOffsets = consumer.endOffsets(partitions.keySet(), REQUEST_TIMEOUT);
        long backlogCount = 0;
        for (KafkaPartition partition : partitions.values()) {
            long shippedOffset = consumer.position(partition.id, REQUEST_TIMEOUT);
            long endOffset = endOffsets.getOrDefault(partition.id, Long.MAX_VALUE);
            partition.updateLag(shippedOffset, endOffset, askedAtNs);
            backlogCount += Math.max(0, endOffset - shippedOffset);
        }
        backlogSize = backlogCount * (readSize / Math.max(1, readCount));
        var unused = runConcurrently(List.copyOf(partitions.values()), partition -> {
            try {
                site.reportSender(
                        partition.streamId,
                        new SenderReport(
                                "kafka:" + partition.id, processName, partition.getLagMs(), answer.clockMs(), null));
            } catch (IOException e) {
                return; // A later report replaces it.
            }
        });
    }

    /** Returns the refusals of the site, once every task has ended. Any other failure is thrown. */
    private Map<KafkaPartition, ApiException> runConcurrently(List<KafkaPartition> targets, PartitionTask task)
            throws IOException {
        Map<KafkaPartition, ApiException> refusals = new ConcurrentHashMap<>();
        List<Callable<Boolean>> calls = targets.stream()
                .<Callable<Boolean>>map(partition -> () -> {
                    try {
                        task.run(partition);
                    } catch (ApiException e) {
                        refusals.put(partition, e);
                    }
                    return true;
                })
                .toList();
        try {
            for (Future<Boolean> call : senders.invokeAll(calls)) {
                call.get();
            }
        } catch (ExecutionException | InterruptedException e) {
            throw Shipper.convertFailure(e);
        }
        return refusals;
    }
}
