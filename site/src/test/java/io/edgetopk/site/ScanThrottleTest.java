package io.edgetopk.site;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class ScanThrottleTest {
    @Test
    void pausesOnlyAfterRepeatedScans() {
        var throttle = new ScanThrottle();
        throttle.recordStep(0, 1000, 1);
        assertThat(throttle.getResumeMs()).isEqualTo(1000);

        throttle.recordStep(1500, 2500, 2);
        assertThat(throttle.getResumeMs()).isEqualTo(5500);

        throttle.recordStep(5500, 6500, 2);
        assertThat(throttle.getResumeMs()).isEqualTo(5500);

        throttle.recordStep(60_000, 61_000, 3);
        assertThat(throttle.getResumeMs()).isEqualTo(61_000);
    }
}
