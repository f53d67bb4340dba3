package io.edgetopk.transport.http;

import static io.edgetopk.transport.http.PauseDetector.BACKLOG_NANOS;
import static io.edgetopk.transport.http.PauseDetector.MIN_PAUSE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PauseDetectorTest {
    private final PauseDetector detector = new PauseDetector();

    @Test
    void pauseShowsBeforeTheDetectorsThreadHasResumed() {
        detector.recordTick(0);

        assertThat(detector.mayHaveDelayed(0, MIN_PAUSE_NANOS - 1)).isFalse();
        assertThat(detector.mayHaveDelayed(MIN_PAUSE_NANOS, MIN_PAUSE_NANOS)).isTrue();
    }

    @Test
    void onlyRequestsThatWereReadBeforeTheEndOfTheBacklogAreDelayed() {
        detector.recordTick(0);
        long backlogEndNanos = MIN_PAUSE_NANOS + BACKLOG_NANOS;
        long nowNanos = 2 * backlogEndNanos;
        for (long tickNanos = MIN_PAUSE_NANOS; tickNanos <= nowNanos; tickNanos += MIN_PAUSE_NANOS / 2) {
            detector.recordTick(tickNanos);
        }

        assertThat(detector.mayHaveDelayed(0, nowNanos)).isTrue();
        assertThat(detector.mayHaveDelayed(backlogEndNanos - 1, nowNanos)).isTrue();
        assertThat(detector.mayHaveDelayed(backlogEndNanos, nowNanos)).isFalse();
    }
}
