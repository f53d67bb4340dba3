package io.edgetopk.protocol.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.coordinator.TickSettings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TickScheduleTest {
    private final TickSchedule schedule = new TickSchedule(TickSettings.DEFAULT, 0);

    @ParameterizedTest
    @CsvSource({"300,1,1250", "300,100,1250", "300,101,1000", "300,300,1000", "100,1,1250", "500,1,1000"})
    void tickLeavesTimeForAFailover(int electionTimeoutMs, int roundTripMs, int expectedTickMs) {
        var adapted = new TickSchedule(new TickSettings(electionTimeoutMs, false), 0);
        for (int tick = 0; tick < 100; tick++) {
            adapted.adaptTo(roundTripMs);
        }
        assertThat(adapted.getTickMs()).isEqualTo(expectedTickMs);
    }

    @Test
    void tickIsLongerThanTheLatencyOfABacklogThatLastsForTwoTicks() {
        for (int expectedTickMs : new int[] {1000, 1500}) {
            schedule.addCommitSample(200, 1400);
            schedule.addCommitSample(15, 15);
            schedule.advance(schedule.getNextTickMs(), 0);
            schedule.adaptTo(100);
            assertThat(schedule.getTickMs()).isEqualTo(expectedTickMs);
        }
    }

    @Test
    void tickIsLongerThanTheDelayOfUnreadFramesBeforeAnyCommit() {
        for (int expectedTickMs : new int[] {1000, 2250}) {
            schedule.advance(schedule.getNextTickMs(), 2000);
            schedule.adaptToLoad();
            assertThat(schedule.getTickMs()).isEqualTo(expectedTickMs);
        }
    }

    @Test
    void longTickIgnoresTheRoundTrip() {
        var adapted = new TickSchedule(new TickSettings(300, true), 0);
        for (int tick = 0; tick < 100; tick++) {
            adapted.adaptTo(300);
        }
        assertThat(adapted.getTickMs()).isEqualTo(1250);
    }

    @Test
    void stallThatHasEndedDoesNotLengthenTheTick() {
        schedule.addCommitSample(3900, 3900);
        schedule.addCommitSample(15, 15);
        schedule.adaptTo(100);
        assertThat(schedule.getTickMs()).isEqualTo(1000);
    }

    @Test
    void tickIsLongerThanConsecutiveSlowCommitsUntilOneIsFast() {
        schedule.addCommitSample(2100, 2100);
        schedule.addCommitSample(2400, 2400);
        schedule.adaptTo(100);
        assertThat(schedule.getTickMs()).isEqualTo(2250);

        schedule.addCommitSample(15, 15);
        schedule.adaptTo(100);
        assertThat(schedule.getTickMs()).isLessThanOrEqualTo(1250);
    }
}
