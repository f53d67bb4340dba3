package io.edgetopk.protocol.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CoordinatorSettingsTest {
    /** 4 million distinct keys of 127 bytes exhaust 4 GiB and fit in 6 GiB. */
    @ParameterizedTest
    @CsvSource({"1536, 1000000, 1010000", "3072, 2000000, 2020000", "6144, 4000000, 4000000", "65536, 4000000, 4000000"
    })
    void defaultEntryLimitFollowsTheHeapUpToItsMaximum(long heapMib, int minLimit, int maxLimit) {
        assertThat(CoordinatorSettings.computeDefaultEntryLimit(heapMib << 20)).isBetween(minLimit, maxLimit);
    }
}
