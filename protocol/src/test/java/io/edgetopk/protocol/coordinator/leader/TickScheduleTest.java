package io.edgetopk.protocol.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TickScheduleTest {
    private final TickSchedule schedule = new TickSchedule(0);

    @Test
    void stallThatHasEndedDoesNotLengthenTheTick() {
        schedule.addCommitSample(3900);
        schedule.addCommitSample(15);
        schedule.adaptTo(100);
        assertThat(schedule.getTickMs()).isEqualTo(1000);
    }

    @Test
    void tickIsLongerThanConsecutiveSlowCommitsUntilOneIsFast() {
        schedule.addCommitSample(2100);
        schedule.addCommitSample(2400);
        schedule.adaptTo(100);
        assertThat(schedule.getTickMs()).isEqualTo(2250);

        schedule.addCommitSample(15);
        schedule.adaptTo(100);
        assertThat(schedule.getTickMs()).isLessThanOrEqualTo(1500);
    }
}
