package io.edgetopk.coordinator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SilenceDetectorTest {
    private final SilenceDetector detector = new SilenceDetector(300);
    private long nowMs;

    @Test
    void suspectsOnceAfterOneAndAHalfHeartbeats() {
        assertThat(runSilence(100)).isEmpty();
        assertThat(runSilence(300)).containsExactly(150L);
    }

    @Test
    void electionDoesNotDelayTheNextSuspicion() {
        runSilence(300);
        assertThat(runSilence(300)).containsExactly(150L);
    }

    @Test
    void regularPausesCauseOneFalseAlarmAndAreForgotten() {
        assertThat(runSilence(200)).containsExactly(150L);
        assertThat(runSilence(200)).isEmpty();
        assertThat(runSilence(300)).containsExactly(220L);
        while (nowMs < 125_000) {
            runSilence(100);
        }
        assertThat(runSilence(300)).containsExactly(150L);
    }

    /** Returns the silences at which a suspicion began. */
    private List<Long> runSilence(long durationMs) {
        List<Long> suspicionsMs = new ArrayList<>();
        for (long silenceMs = 0; silenceMs <= durationMs; silenceMs += 10, nowMs += 10) {
            if (detector.addSample(silenceMs, nowMs)) {
                suspicionsMs.add(silenceMs);
            }
        }
        return suspicionsMs;
    }
}
