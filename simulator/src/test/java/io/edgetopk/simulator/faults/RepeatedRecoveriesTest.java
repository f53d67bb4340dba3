package io.edgetopk.simulator.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.site.storage.SiteStore;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RepeatedRecoveriesTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void everySiteRegainsItsStateWithoutAnOperator(long seed) {
        var context = new SimulationContext(seed, SiteStore::open, null);

        assertThat(new Simulation(context, List.of(), true).run().features()).contains(Feature.RESTORE_AFTER_COMMANDS);
    }
}
