package io.edgetopk.protocol.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CoordinatorSettingsTest {
    @ParameterizedTest
    @CsvSource({"1536, 12500000, 12600000", "6144, 48000000, 48000000", "65536, 48000000, 48000000"})
    void defaultEntryLimitFollowsTheHeapUpToItsMaximum(long heapMib, int minLimit, int maxLimit) {
        assertThat(CoordinatorSettings.computeDefaultEntryLimit(heapMib << 20)).isBetween(minLimit, maxLimit);
    }
}
