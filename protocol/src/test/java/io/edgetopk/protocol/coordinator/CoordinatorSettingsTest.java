package io.edgetopk.protocol.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.coordinator.state.EntryShares;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CoordinatorSettingsTest {
    /** The heap is 60% of the memory. */
    @ParameterizedTest
    @CsvSource({"4, 4000, 6", "8, 400, 100"})
    void defaultEntryLimitHasTheReservesOfTheDocumentedSizes(long memoryGb, int siteCount, int rankingCount) {
        assertThat((long) CoordinatorSettings.computeMemoryUnits(memoryGb * 600_000_000))
                .isGreaterThanOrEqualTo(rankingCount * EntryShares.computeReserve(100, siteCount));
    }

    /** 4 million distinct keys of 127 bytes exhaust 4 GiB and fit in 6 GiB. */
    @ParameterizedTest
    @CsvSource({"1536, 1000000, 1010000", "3072, 2000000, 2020000", "6144, 4000000, 4030000"})
    void distinctKeysFollowTheHeap(long heapMib, int minCount, int maxCount) {
        int units = CoordinatorSettings.computeMemoryUnits(heapMib << 20);

        assertThat(new CoordinatorSettings(1, false, units, units).getMaxDistinctKeys())
                .isBetween(minCount, maxCount);
    }
}
