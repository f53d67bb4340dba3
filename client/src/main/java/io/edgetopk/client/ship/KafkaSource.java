package io.edgetopk.client.ship;

import io.edgetopk.client.SiteClient;
import io.edgetopk.records.LogFormat;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/** The entry points to a Kafka topic. They turn the failures of Kafka's client into {@link IOException}s that name the topic. */
final class KafkaSource {
    private static final int SAMPLE_RECORD_COUNT = 10_000;
    private static final int MAX_REQUEST_COUNT = 8;

    private KafkaSource() {}

    /** {@code backlogListener} receives the source of {@link Shipper#getBacklogSize}. */
    static void shipTopic(
            SiteClient site,
            KafkaSettings kafka,
            ShipSettings settings,
            ShipStatistics statistics,
            Consumer<LongSupplier> backlogListener,
            BooleanSupplier isStopped)
            throws IOException {
        checkFormat(settings.format());
        ExecutorService executor = Executors.newFixedThreadPool(MAX_REQUEST_COUNT, Follower::createDaemonThread);
        try (var connection = new KafkaConnection(kafka);
                var shipper = new KafkaShipper(
                        site, connection, settings, statistics, new KafkaRequests(executor), System::nanoTime)) {
            backlogListener.accept(shipper::getBacklogSize);
            while (!isStopped.getAsBoolean()) {
                shipper.shipRecords();
            }
        } catch (IOException | KafkaException | UnsatisfiedLinkError e) {
            throw explainFailure("ship", kafka, e);
        } finally {
            executor.shutdownNow();
        }
    }

    /** Returns the values of some of the topic's first records, as lines. It joins no group. */
    static InputStream readSample(KafkaSettings kafka, LogFormat format) throws IOException {
        checkFormat(format);
        try (var connection = new KafkaConnection(kafka);
                var consumer = connection.createConsumer(null)) {
            List<TopicPartition> ids = new KafkaTopic(connection, notice -> {}).listPartitions();
            consumer.assign(ids);
            consumer.seekToBeginning(ids);
            var lines = new ByteArrayOutputStream();
            long advancedAtNs = System.nanoTime();
            int recordCount = 0;
            while (recordCount < SAMPLE_RECORD_COUNT
                    && System.nanoTime() - advancedAtNs < TimeUnit.MILLISECONDS.toNanos(KafkaConnection.TIMEOUT_MS)
                    && ids.stream().anyMatch(id -> consumer.currentLag(id).orElse(1) > 0)) {
                // A poll without records can have advanced past aborted ones.
                ConsumerRecords<ByteBuffer, ByteBuffer> records = consumer.poll(KafkaTopic.SHORT_TIMEOUT);
                advancedAtNs = records.nextOffsets().isEmpty() ? advancedAtNs : System.nanoTime();
                recordCount += records.count();
                for (ConsumerRecord<ByteBuffer, ByteBuffer> record : records) {
                    if (record.value() != null) {
                        Channels.newChannel(lines).write(record.value());
                        lines.write('\n');
                    }
                }
            }
            return new ByteArrayInputStream(lines.toByteArray());
        } catch (IOException | KafkaException | UnsatisfiedLinkError e) {
            throw explainFailure("read", kafka, e);
        }
    }

    private static IOException explainFailure(String verb, KafkaSettings kafka, Throwable failure) {
        return new IOException(
                "cannot " + verb + " topic " + kafka.topic() + " of " + kafka.brokers(),
                failure instanceof UnsatisfiedLinkError
                        ? new IOException("cannot load the library that decompresses its records; add"
                                + " -Djava.io.tmpdir=DIR to EDGETOPK_JAVA_OPTS, with a DIR that is not noexec")
                        : failure);
    }

    /** The site would take the first record of every batch for the header. */
    private static void checkFormat(LogFormat format) {
        if (format.hasHeader() && format.getContext() == null) {
            throw new IllegalArgumentException("a topic has no first line, so this format needs --header");
        }
    }
}
