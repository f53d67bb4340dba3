package io.edgetopk.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.Commands;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.ranking.RankingDefinition;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SlowTickTest {
    private static final int RANKING_COUNT = 40;
    private static final int DURATION_S = 10;

    /** The certificates take 400 ms in all, so they need three frames that each wait 150 ms. */
    @Test
    void certificatesThatFinishOneAfterTheOtherShareFrames() {
        var cluster = new TestCluster(1, new CoordinatorSettings(1, false, 1_000_000));
        cluster.checksRestoredReplica = false;
        TestSite site = cluster.sites.get(0);
        for (int index = 1; index < RANKING_COUNT; index++) {
            assertThat(cluster.commit(Commands.putRanking("r" + index, RankingDefinition.fromFields(Map.of("k", 1)))))
                    .isEmpty();
        }
        cluster.runFor(3000);
        site.add("first", 1_000_000);
        site.add("second", 1000);
        cluster.runFor(10_000);
        site.readDelayPerRankingMs = 10;
        cluster.sent.clear();

        for (int second = 0; second < DURATION_S; second++) {
            site.add("first", 1);
            cluster.runFor(1000);
        }

        assertThat(cluster.sent.stream().filter(TestCluster.Sent::isFromSite).count())
                .isBetween((long) DURATION_S, 4L * DURATION_S);
        assertThat(cluster.getAnswer().status()).isEqualTo(Answer.Status.LIVE);
    }
}
