package io.edgetopk.protocol.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class RoundTripEstimatorTest {
    private final RoundTripEstimator estimator = new RoundTripEstimator();

    @Test
    void ignoresOneLateScheduleAndAsksForAnother() {
        assertThat(measureAfterSchedule(50)).isEqualTo(50);
        assertThat(measureAfterSchedule(90)).isEqualTo(50);
        assertThat(estimator.needsSchedule()).isTrue();
        assertThat(measureAfterSchedule(50)).isEqualTo(50);
        assertThat(estimator.needsSchedule()).isFalse();
    }

    @Test
    void adoptsARiseThatIsMeasuredTwiceAndAFallAtOnce() {
        measureAfterSchedule(50);
        measureAfterSchedule(200);
        assertThat(measureAfterSchedule(200)).isEqualTo(200);
        assertThat(measureAfterSchedule(60)).isEqualTo(60);
    }

    @Test
    void asksForAnotherScheduleAfterEachWindowThatMakesTheSiteStale() {
        for (int attempt = 0; attempt < 6; attempt++) {
            estimator.handleScheduleSent();
            for (int count = 0; count < 4; count++) {
                estimator.addSample(1500);
            }
            assertThat(estimator.needsSchedule()).isTrue();
        }
    }

    private long measureAfterSchedule(long reportAgeMs) {
        estimator.handleScheduleSent();
        for (int count = 0; count < 4; count++) {
            estimator.addSample(reportAgeMs);
        }
        return estimator.getEstimateMs().orElseThrow();
    }
}
