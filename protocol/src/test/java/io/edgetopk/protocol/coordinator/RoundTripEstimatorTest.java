package io.edgetopk.protocol.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RoundTripEstimatorTest {
    private final RoundTripEstimator estimator = new RoundTripEstimator();

    @Test
    void longRoundTripIsMeasuredAtGrowingIntervalsUntilItChanges() {
        assertThat(Stream.generate(() -> countSamplesUntilSchedule(400)).limit(4))
                .containsExactly(4, 12, 36, 108);
        for (int index = 0; index < 10; index++) {
            estimator.addSample(400);
        }
        assertThat(countSamplesUntilSchedule(130)).isEqualTo(1);
        // That schedule was delayed, and the reports are as old as before.
        assertThat(countSamplesUntilSchedule(400)).isEqualTo(4);
    }

    private int countSamplesUntilSchedule(long reportAgeMs) {
        int sampleCount = 0;
        for (; !estimator.needsSchedule(); sampleCount++) {
            estimator.addSample(reportAgeMs);
        }
        estimator.handleScheduleSent();
        return sampleCount;
    }
}
