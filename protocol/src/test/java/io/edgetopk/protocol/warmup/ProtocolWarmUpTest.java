package io.edgetopk.protocol.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.CoordinatorProtocol;
import org.junit.jupiter.api.Test;

class ProtocolWarmUpTest {
    /** A cluster that stopped at an early error would leave the planner and the failover cold. */
    @Test
    void clusterIsLiveAndPlansAfterItsLastFailover() {
        CoordinatorProtocol coordinator = ProtocolWarmUp.run();

        assertThat(coordinator.getRankings().values())
                .hasSize(2)
                .allMatch(ranking -> ranking.answer().status() == Answer.Status.LIVE)
                .allMatch(ranking -> ranking.answer().ranking().size() == 20);
        assertThat(coordinator.getStatistics().plans()
                        + coordinator.getStatistics().rounds())
                .isPositive();
    }
}
