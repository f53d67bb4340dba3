package io.edgetopk.simulator.faults;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.edgetopk.simulator.check.PromiseViolation;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Asserts the symptoms of open bugs in {@code docs/known-issues.md}, each in one seed above those of {@link SimulationTest}. */
@Tag("system")
final class KnownSeedFailuresTest {
    @Test
    void knownBugScheduleDelayAddsToErrorOfLeadersClock() {
        assertSeedFails(6004, "has no stale flag for Event[keyId=114, timeMs=1799999985671, trueTimeMs=1799999987231");
    }

    private static void assertSeedFails(long seed, String expectedMessage) {
        assertThatThrownBy(() -> new Simulation(seed, null).run())
                .isInstanceOf(PromiseViolation.class)
                .hasMessageContaining(expectedMessage);
    }
}
