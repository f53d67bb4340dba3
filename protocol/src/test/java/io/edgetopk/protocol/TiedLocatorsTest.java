package io.edgetopk.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.Commands;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.ranking.RankingDefinition;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tied keys that the sites have sent as locators reach rank k of a window, when a larger key leaves it. */
class TiedLocatorsTest {
    private static final int STEP_MS = 250;
    private static final int MAX_ROUND_COUNT = 20;

    @ParameterizedTest
    @CsvSource({"2, 10, 100", "2, 10, 1500", "12, 3, 400", "3, 100, 600"})
    void roundsDoNotGrowWithTheTiedKeys(int siteCount, int k, int tiedKeyCount) {
        var cluster = new TestCluster(siteCount, new CoordinatorSettings(k, false, 1_000_000));
        cluster.checksRestoredReplica = false;
        cluster.sites.forEach(site -> site.delayMs = 100);
        cluster.commit(Commands.deleteRanking("default"));
        cluster.commit(Commands.putRanking("recent", RankingDefinition.fromFields(Map.of("k", k, "window", "20s"))));
        cluster.runFor(2000);
        var random = new Random(1);
        long firstRoundCount = 0;
        int blockedStepCount = 0;
        for (int step = 0; step < 140; step++) {
            for (TestSite site : cluster.sites) {
                site.add(createKey("other", random.nextLong()), random.nextInt(66, 100));
                for (int rank = 0; rank < k - 1 && step % 4 == 0; rank++) {
                    site.add(createKey("hot", rank), 32 + 2L * (k - rank));
                }
            }
            if (step == 12) {
                cluster.sites.get(0).add(createKey("large", 0), 150);
            }
            for (int index = 0; index < tiedKeyCount && step == 36; index++) {
                cluster.sites.get(index % siteCount).add(createKey("tied", index), 100);
            }
            if (step == 80) {
                firstRoundCount = cluster.coordinator.getStatistics().rounds();
            }
            cluster.runFor(STEP_MS);
            cluster.commit(Commands.createBarrier());
            Answer answer = cluster.coordinator.getRankings().get("recent").answer();
            blockedStepCount += step >= 80 && answer.status() == Answer.Status.BLOCKED ? 1 : 0;
        }

        assertThat(cluster.coordinator.getStatistics().rounds() - firstRoundCount)
                .isLessThan(MAX_ROUND_COUNT);
        assertThat(blockedStepCount * STEP_MS).isLessThan(3000);
    }

    private static String createKey(String kind, long index) {
        return "/objects/%s/%016x".formatted(kind, new Random(index).nextLong());
    }
}
