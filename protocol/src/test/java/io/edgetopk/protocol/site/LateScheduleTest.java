package io.edgetopk.protocol.site;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** A wall clock that has stepped back by 2.5 s agrees with a schedule that is read 0.9 s late. */
class LateScheduleTest {
    private static final long START_MS = 1_800_000_000_000L;

    @Test
    void timelyScheduleUndoesTheAgreementAndFlagsItsTimes() {
        var wallClockMs = new AtomicLong(START_MS);
        var clock = new EventClock(wallClockMs::get, 0);
        clock.compareWithLeader(START_MS, 0);
        assertThat(clock.takeCorrection()).isPresent();

        wallClockMs.set(START_MS + 10_000 - 2500);
        clock.compareWithLeader(START_MS + 10_000 - 900, 10_000);
        long wrongTimeMs = clock.readTimeMs(10_100);
        assertThat(wrongTimeMs).isEqualTo(START_MS + 7600);

        clock.reviewAgreement(START_MS + 10_200, 10_200);
        assertThat(clock.readTimeMs(11_000)).isEqualTo(START_MS + 11_000);
        ClockCorrection correction = clock.takeCorrection().orElseThrow();
        assertThat(correction.fromMs()).isLessThanOrEqualTo(wrongTimeMs);
        assertThat(correction.untilMs()).isGreaterThanOrEqualTo(START_MS + 10_100);
    }

    /** An open bug: a first agreement has no earlier offset that could show which clock is wrong. The test asserts the symptom. */
    @Test
    void knownBugFirstAgreementWithALateScheduleFlagsNoTimes() {
        var clock = new EventClock(() -> START_MS - 2500, 0);
        clock.compareWithLeader(START_MS - 900, 0);
        clock.reviewAgreement(START_MS + 200, 200);

        assertThat(clock.readTimeMs(1000)).isEqualTo(START_MS + 1000 - 2500);
        assertThat(clock.takeCorrection().orElseThrow().untilMs()).isZero();
    }

    /** An open bug: a site with a wrong clock takes the leader's error and the schedule's delay together. The test asserts the symptom. */
    @Test
    void knownBugScheduleDelayAddsToTheErrorOfTheLeadersClock() {
        var wallClockMs = new AtomicLong(START_MS - 3_600_000);
        var clock = new EventClock(wallClockMs::get, 0);
        long leaderErrorMs = -950;
        long scheduleDelayMs = 610;
        clock.compareWithLeader(START_MS + leaderErrorMs - scheduleDelayMs, 0);
        assertThat(clock.readTimeMs(1000)).isEqualTo(START_MS + 1000 - 1560);

        wallClockMs.set(START_MS + 5000);
        clock.compareWithLeader(START_MS + 5000, 5000);

        assertThat(clock.takeCorrection().orElseThrow().untilMs()).isZero();
    }
}
