package io.edgetopk.protocol.ranking;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.edgetopk.protocol.Key;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyFieldsTest {
    @Test
    void networksSurviveTheBinaryAndTheJsonForm() {
        List<String> texts = List.of("host", "client/24", "peer/16/56");
        RankingDefinition definition =
                RankingDefinition.fromFields(Map.of("key", texts, "ttl", "1h", "backfill", "1m"));
        var match = new KeyMatch(definition.projection().key(), Key.of("k"));
        RankingDefinition query = definition.withWindow(new Window.Past(1, 2, List.of(match)));

        assertThat(definition.listFieldNames()).containsExactly("host", "client", "peer");
        assertThat(definition.projection().key().networks())
                .containsExactly(new KeyFields.Network(1, 24, 64), new KeyFields.Network(2, 16, 56));
        assertThat(definition.toFields()).containsEntry("key", texts);
        assertThat(RankingDefinition.fromBytes(query.toBytes())).isEqualTo(query);
    }

    /** Release 0.4 took each of these for a name. */
    @ParameterizedTest
    @ValueSource(strings = {"client/24", "a/1/2", "a/1/2/3", "a\\/24", "bytes/999", "a/b", "/24"})
    void storedNameStaysAName(String name) {
        var stored =
                new RankingDefinition(new RecordProjection(List.of(name), "", List.of(), null), Window.ALL, 1, false);

        assertThat(RankingDefinition.fromBytes(stored.toBytes())).isEqualTo(stored);
        assertThat(RankingDefinition.fromFields(stored.toFields())).isEqualTo(stored);
    }

    @ParameterizedTest
    @ValueSource(strings = {"client/33", "client/24/129", "client/64"})
    void refusesMoreBitsThanAnAddressHas(String text) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> KeyFields.parse(List.of(text), ""))
                .withMessageStartingWith("key has a network");
    }
}
