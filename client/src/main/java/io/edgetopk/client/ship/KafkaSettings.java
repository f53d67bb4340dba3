package io.edgetopk.client.ship;

import java.util.List;
import java.util.Map;

/**
 * The topic that a {@link Shipper} consumes.
 *
 * @param brokers HOST:PORT of some brokers, separated by commas
 * @param properties further settings of Kafka's client, as for TLS and SASL. {@code group.id} is the prefix of the group's name.
 */
public record KafkaSettings(String brokers, String topic, Map<String, String> properties) {
    /** Another value of these would count a record twice or never, or conflict with {@code brokers}. */
    private static final List<String> FIXED_PROPERTIES = List.of(
            "bootstrap.servers", "enable.auto.commit", "auto.offset.reset", "key.deserializer", "value.deserializer");

    public KafkaSettings {
        properties = Map.copyOf(properties);
        if (!topic.matches("[A-Za-z0-9._-]{1,249}")) {
            throw new IllegalArgumentException(
                    "topic='" + topic + "' must be one name of 1 to 249 letters, digits, '.', '_' or '-'");
        }
        for (String name : FIXED_PROPERTIES) {
            if (properties.containsKey(name)) {
                throw new IllegalArgumentException("remove " + name + " from the Kafka settings, because ship sets it");
            }
        }
    }
}
