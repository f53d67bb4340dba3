package io.edgetopk.cli;

import io.edgetopk.client.ship.KafkaSettings;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The options with which {@code ship} reads a Kafka topic instead of files. */
final class KafkaOptions {
    @Spec(Spec.Target.MIXEE)
    private CommandSpec spec;

    @Option(
            names = "--kafka-brokers",
            paramLabel = "HOST:PORT",
            description = "Read a Kafka topic until stopped, from these brokers, separated by commas.")
    private @Nullable String brokers;

    @Option(
            names = "--kafka-topic",
            paramLabel = "NAME",
            description = "The topic. Each record's value is a line of --format.")
    private @Nullable String topic;

    @Option(
            names = "--kafka-config",
            paramLabel = "FILE",
            description = "Properties of Kafka's consumer, as for TLS and SASL.")
    private @Nullable Path configFile;

    /** Returns nothing without these options. */
    Optional<KafkaSettings> createSettings() throws IOException {
        if (brokers == null && topic == null && configFile == null) {
            return Optional.empty();
        } else if (brokers == null || topic == null) {
            throw new ParameterException(spec.commandLine(), "a topic needs both --kafka-brokers and --kafka-topic");
        }
        var properties = new Properties();
        if (configFile != null) {
            try {
                properties.load(new StringReader(TextFiles.readText(configFile)));
            } catch (IllegalArgumentException e) {
                throw new IOException(configFile + " has an invalid escape sequence; write each backslash twice", e);
            }
        }
        Map<String, String> values = properties.stringPropertyNames().stream()
                .collect(Collectors.toMap(name -> name, properties::getProperty));
        try {
            return Optional.of(new KafkaSettings(brokers, topic, values));
        } catch (IllegalArgumentException e) {
            throw new ParameterException(spec.commandLine(), e.getMessage(), e);
        }
    }
}
