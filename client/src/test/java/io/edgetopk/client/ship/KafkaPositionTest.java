package io.edgetopk.client.ship;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KafkaPositionTest {
    @ParameterizedTest
    @CsvSource({
        ",0,",
        ",7,",
        "0,0,0",
        "3,9999999999999,3",
        "48998,9999999999999,48998",
        "48999,5,",
        "2147483647,5,",
        "3,10000000000000,"
    })
    void keepsEveryOffsetAndTheEpochsThatFit(Integer epoch, long offset, Integer expectedEpoch) {
        KafkaPosition position = KafkaPosition.ZERO.moveTo(Optional.ofNullable(epoch), offset);

        for (KafkaPosition variant : List.of(position, position.enterRecord())) {
            assertThat(variant.getOffset()).isEqualTo(offset);
            assertThat(variant.getEpoch()).isEqualTo(Optional.ofNullable(expectedEpoch));
            assertThat(variant.isInsideRecord()).isEqualTo(!variant.equals(position));
            assertThat(Long.toString(variant.value())).hasSizeLessThanOrEqualTo(18);
        }
    }

    @Test
    void advancesThroughAnUpgradeATruncationAndAnOverflow() {
        var legacy = new KafkaPosition(5001);
        KafkaPosition first = legacy.moveTo(Optional.of(0), 5002);
        KafkaPosition truncated = first.moveTo(Optional.of(2), 1001);
        KafkaPosition withoutEpoch = truncated.moveTo(Optional.empty(), 1002);
        KafkaPosition overflowed = withoutEpoch.moveTo(Optional.of(100_000), 1003);
        KafkaPosition last = overflowed.moveTo(Optional.of(3), 1004);

        assertThat(legacy.getOffset()).isEqualTo(5001);
        assertThat(legacy.isInsideRecord()).isFalse();
        assertThat(List.of(legacy, first, first.enterRecord(), truncated, withoutEpoch, overflowed, last))
                .map(KafkaPosition::value)
                .isSorted()
                .doesNotHaveDuplicates();
    }
}
