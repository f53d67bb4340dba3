package io.edgetopk.client.ship;

import io.edgetopk.client.SiteClient;
import io.edgetopk.records.LogFormat;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;

/** The entry points to a Kafka topic. They turn the failures of Kafka's client into {@link IOException}s that name the topic. */
final class KafkaSource {
    private static final int SAMPLE_RECORD_COUNT = 10_000;
    private static final Duration SAMPLE_TIMEOUT = Duration.ofSeconds(3);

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
        try (var topic = new KafkaTopic(kafka);
                var shipper = new KafkaShipper(site, topic, settings, statistics)) {
            backlogListener.accept(shipper::getBacklogSize);
            shipper.shipRecords(isStopped);
        } catch (IOException | KafkaException e) {
            throw new IOException("cannot ship topic " + kafka.topic() + " of " + kafka.brokers(), e);
        }
    }

    /** Returns the values of some of the topic's first records, as lines. It joins no group. */
    static InputStream readSample(KafkaSettings kafka, LogFormat format) throws IOException {
        checkFormat(format);
        try (var topic = new KafkaTopic(kafka);
                KafkaConsumer<ByteBuffer, ByteBuffer> consumer = topic.createConsumer(null)) {
            consumer.assign(topic.listPartitions());
            consumer.seekToBeginning(topic.listPartitions());
            var lines = new ByteArrayOutputStream();
            for (int recordCount = 0; recordCount < SAMPLE_RECORD_COUNT; ) {
                ConsumerRecords<ByteBuffer, ByteBuffer> records = consumer.poll(SAMPLE_TIMEOUT);
                recordCount += records.isEmpty() ? SAMPLE_RECORD_COUNT : records.count();
                for (ConsumerRecord<ByteBuffer, ByteBuffer> record : records) {
                    if (record.value() != null) {
                        Channels.newChannel(lines).write(record.value());
                        lines.write('\n');
                    }
                }
            }
            return new ByteArrayInputStream(lines.toByteArray());
        } catch (IOException | KafkaException e) {
            throw new IOException("cannot read topic " + kafka.topic() + " of " + kafka.brokers(), e);
        }
    }

    /** The site would take the first record of every batch for the header. */
    private static void checkFormat(LogFormat format) {
        if (format.hasHeader() && format.getContext() == null) {
            throw new IllegalArgumentException("a topic has no first line, so this format needs --header");
        }
    }
}
