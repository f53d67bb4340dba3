package io.edgetopk.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.message.Message.PlanUpdate;
import java.util.List;
import org.junit.jupiter.api.Test;

class FailoverTest {
    /** An urgent plan without limits, keys or rules. */
    private static final int REPORT_REQUEST_BYTES = 1;

    @Test
    void firstPlansOfANewLeaderChangeNoRule() {
        var cluster = new TestCluster(3, new CoordinatorSettings(5, false, 100_000));
        for (int tick = 0; tick < 20; tick++) {
            addEvents(cluster, tick);
            cluster.runFor(1000);
        }

        cluster.failOver();
        cluster.sent.clear();
        cluster.runFor(300);

        assertThat(cluster.getAnswer().status()).isEqualTo(Answer.Status.LIVE);
        for (TestSite site : cluster.sites) {
            List<PlanUpdate> updates = cluster.sent.stream()
                    .filter(sent -> sent.site() == site && sent.message() instanceof PlanUpdate)
                    .map(sent -> (PlanUpdate) sent.message())
                    .toList();
            assertThat(updates.get(0).plans().get(0).plan()).hasSize(REPORT_REQUEST_BYTES);
        }
    }

    /** The late site reports after the others have been committed. */
    @Test
    void newLeaderPlansOnlyAfterTheFirstReports() {
        var cluster = new TestCluster(3, new CoordinatorSettings(5, false, 100_000));
        addEvents(cluster, 0);
        cluster.runFor(8000);
        cluster.extraDelayMs = (site, message) -> site == cluster.sites.get(0) ? 700 : 0;

        cluster.failOver();
        cluster.sent.clear();
        cluster.runFor(650);

        assertThat(cluster.sent)
                .filteredOn(sent -> sent.site() == cluster.sites.get(1) && sent.message() instanceof PlanUpdate)
                .hasSize(1);
    }

    private static void addEvents(TestCluster cluster, int tick) {
        for (TestSite site : cluster.sites) {
            for (int rank = 1; rank <= 20; rank++) {
                site.add("key" + rank, 10_000 / rank + tick * rank % 7);
            }
        }
    }
}
