package io.edgetopk.coordinator.replication;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class ProgressWatchdogTest {
    private final ProgressWatchdog watchdog = new ProgressWatchdog();

    @Test
    void failsOnlyAfterAnUninterruptedStallBehindTheLeader() {
        runChecks(0, 100, 5, 5);
        runChecks(100, 200, 5, -1);
        runChecks(200, 250, 5, 9);
        runChecks(250, 300, 6, 9);
        runChecks(1_000, 1_005, 6, 9); // After a pause of the process.
        assertThatThrownBy(() -> runChecks(1_005, 1_015, 6, 9)).hasMessageContaining("appliedIndex=6");
    }

    @Test
    void snapshotTransferIsProgressUnlessItOnlyStartsAgain() {
        for (long second = 0; second < 200; second++) {
            watchdog.checkProgress(-1, /* snapshotBytes= */ second, 9, second * 1_000);
        }
        assertThatThrownBy(() -> {
                    for (long second = 200; second < 265; second++) {
                        watchdog.checkProgress(-1, /* snapshotBytes= */ second % 50, 9, second * 1_000);
                    }
                })
                .hasMessageContaining("appliedIndex=-1");
    }

    private void runChecks(int firstSecond, int endSecond, long appliedIndex, long leaderLastIndex) {
        for (long second = firstSecond; second < endSecond; second++) {
            watchdog.checkProgress(appliedIndex, /* snapshotBytes= */ 0, leaderLastIndex, second * 1_000);
        }
    }
}
