package io.edgetopk.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.Commands;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.message.Message;
import io.edgetopk.protocol.ranking.RankingDefinition;
import java.util.Map;
import org.junit.jupiter.api.Test;

class IdleWindowRestartTest {
    private final TestCluster cluster = new TestCluster(1, new CoordinatorSettings(2, false, 100_000));
    private final TestSite site = cluster.sites.get(0);

    /** The first certificates of two streams, one committed and one only in the journal, differ only in their window. */
    @Test
    void restoredCertificateOfAnotherStreamIsNotTakenForTheCommittedOne() {
        cluster.commit(
                Commands.putRanking("recent", RankingDefinition.fromFields(Map.of("window", "10s", "step", "1s"))));
        runUntilReported();
        cluster.runFor(site.delayMs + 30);
        cluster.disconnect(site);
        cluster.runFor(3000);

        site.journal.clear();
        cluster.restart(site);
        runUntilReported();
        cluster.restart(site); // The report is lost.
        cluster.runFor(3000);

        Answer answer = cluster.coordinator.getRankings().get("recent").answer();
        long ageMs = TestCluster.START_EPOCH_MS
                + cluster.getNowMs()
                - answer.sites().get(0).windowStartMs();
        assertThat(ageMs).isBetween(10_000L, 12_500L);
    }

    private void runUntilReported() {
        cluster.sent.clear();
        while (cluster.sent.stream()
                .noneMatch(sent -> sent.message() instanceof Message.Report report
                        && report.rankings().size() == 2)) {
            cluster.runFor(1);
        }
    }
}
