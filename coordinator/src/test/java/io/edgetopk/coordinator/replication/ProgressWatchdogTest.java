package io.edgetopk.coordinator.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

class ProgressWatchdogTest {
    private static final long SLOW_LINK_BYTES_PER_SECOND = 62_500;
    private static final long TLS_RECORD_BYTES = 16 << 10;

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

    @Test
    void copiesOfASlowAppendDoNotEndTheFollower() {
        assertThat(findExitSecond(second -> 5, second -> Math.min(second, 300) * SLOW_LINK_BYTES_PER_SECOND))
                .isBetween(365, 370);
    }

    @Test
    void copiesThatArriveLessOftenThanTheChecksDoNotEndTheFollower() {
        assertThat(findExitSecond(second -> 5, second -> Math.min(second, 300) / 4 * TLS_RECORD_BYTES))
                .isBetween(365, 370);
    }

    @Test
    void endlessCopiesEndTheFollower() {
        assertThat(findExitSecond(second -> 5, second -> (long) second << 20)).isBetween(130, 135);
    }

    @Test
    void rareCopiesEndTheFollower() {
        assertThat(findExitSecond(second -> 5, second -> second / 30 * 5_000L)).isBetween(110, 130);
    }

    @Test
    void entriesThatAreAppendedAndNotAppliedEndTheFollower() {
        assertThat(findExitSecond(second -> 5 + second, second -> second * SLOW_LINK_BYTES_PER_SECOND))
                .isEqualTo(100);
    }

    /** Returns when the watchdog fails, or -1. The applied index is constant, and the largest append is what arrives in the first 40 s. */
    private int findExitSecond(IntToLongFunction logIndexAtSecond, IntToLongFunction totalBytesAtSecond) {
        for (int second = 0; second < 1_000; second++) {
            long totalBytes = totalBytesAtSecond.applyAsLong(second);
            long appendBytes = Math.min(totalBytes, totalBytesAtSecond.applyAsLong(40));
            watchdog.recordTraffic(logIndexAtSecond.applyAsLong(second), totalBytes, second * 1_000L);
            try {
                watchdog.checkProgress(5, appendBytes, 9, second * 1_000L);
            } catch (IllegalStateException e) {
                return second;
            }
        }
        return -1;
    }

    private void runChecks(int firstSecond, int endSecond, long appliedIndex, long leaderLastIndex) {
        for (long second = firstSecond; second < endSecond; second++) {
            watchdog.checkProgress(appliedIndex, /* snapshotBytes= */ 0, leaderLastIndex, second * 1_000);
        }
    }
}
