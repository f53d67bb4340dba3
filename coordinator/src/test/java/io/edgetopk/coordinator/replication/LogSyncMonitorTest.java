package io.edgetopk.coordinator.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class LogSyncMonitorTest {
    private static final long LAST_INDEX = 100;

    private final LogSyncMonitor monitor = new LogSyncMonitor();
    private long nowMs;

    @Test
    void slowSyncsPausesAndIdleLogsAreNoStall() {
        runChecks(9, 1, true);
        runChecks(9, 2, true);
        runChecks(1, 3, true);
        nowMs += 100_000;
        runChecks(1, 3, true);
        assertThat(monitor.findStall()).isEmpty();
        runChecks(100, LAST_INDEX, true);
        runChecks(100, 4, false);
        assertThat(monitor.findStall()).isEmpty();
    }

    @Test
    void suspensionOutlastsTheLeadershipUntilASyncCompletes() {
        runChecks(11, 1, true);
        runChecks(30, 1, false);
        assertThat(monitor.findStall()).isPresent();
        runChecks(1, 2, false);
        assertThat(monitor.findStall()).isEmpty();
    }

    @Test
    void suspendedReplicaFailsAfterAMinute() {
        runChecks(11, 1, true);
        assertThatThrownBy(() -> runChecks(50, 1, false)).hasMessageContaining("flushIndex=1");
    }

    private void runChecks(int checkCount, long flushIndex, boolean canStepDown) {
        for (int count = 0; count < checkCount; count++, nowMs += 1_000) {
            monitor.checkProgress(flushIndex, LAST_INDEX, canStepDown, nowMs);
        }
    }
}
