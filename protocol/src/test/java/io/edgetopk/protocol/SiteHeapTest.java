package io.edgetopk.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.Commands;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.ranking.RankingDefinition;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The coordinators have room for a million entries, and each site's heap for 3,000. */
class SiteHeapTest {
    private static final int MAX_SITE_UNITS = 3000;
    private static final List<String> FLOODED_NAMES = List.of("first", "second", "third");

    private final TestCluster cluster = new TestCluster(2, new CoordinatorSettings(1, false, 1_000_000));

    /** One key is far ahead and all others are tied, so every ranking with a k above 1 needs all keys. */
    @BeforeEach
    void floodRankings() {
        cluster.checksRestoredReplica = false;
        for (TestSite site : cluster.sites) {
            site.heapBytes = 1024L * MAX_SITE_UNITS;
            site.linkBytesPerSecond = 10_000_000;
            cluster.restart(site);
        }
        FLOODED_NAMES.forEach(name -> assertThat(cluster.commit(
                        Commands.putRanking(name, RankingDefinition.fromFields(Map.of("window", "1m", "k", 5)))))
                .isEmpty());
        cluster.runFor(2000);
        for (TestSite site : cluster.sites) {
            site.add("frequent", 100_000);
            IntStream.range(0, 2500).forEach(index -> site.add(site.id + "-" + index, 1));
        }
        cluster.runFor(10_000);
    }

    @Test
    void floodedRankingsShareTheHeapAndBlockOnlyThemselves() {
        assertThat(FLOODED_NAMES.stream().mapToInt(this::countUnits).sum() + countUnits("default"))
                .isBetween(MAX_SITE_UNITS * 3 / 4, MAX_SITE_UNITS);
        for (String name : FLOODED_NAMES) {
            assertThat(countUnits(name)).isGreaterThan(MAX_SITE_UNITS / 5);
            assertThat(getAnswer(name).blockedReason()).isEqualTo(Answer.BlockedReason.STATE_LIMIT);
        }
        assertThat(cluster.getAnswer().status()).isEqualTo(Answer.Status.LIVE);

        cluster.sent.clear();
        cluster.runFor(10_000);
        assertThat(cluster.sent.stream().mapToInt(TestCluster.Sent::byteCount).sum())
                .as("the bytes at rest")
                .isLessThan(2000);
    }

    @Test
    void rankingsAreLiveAgainOnceTheTieIsDecided() {
        cluster.failOver();
        cluster.restart(cluster.sites.get(0));
        IntStream.range(0, 5).forEach(index -> cluster.sites.get(0).add("rising-" + index, 1000 + 100 * index));

        cluster.runFor(5000);

        FLOODED_NAMES.forEach(name -> assertThat(getAnswer(name).status()).isEqualTo(Answer.Status.LIVE));
    }

    private Answer getAnswer(String name) {
        cluster.commit(Commands.createBarrier());
        return Objects.requireNonNull(
                Objects.requireNonNull(cluster.coordinator.getRankings().get(name))
                        .answer());
    }

    private int countUnits(String name) {
        return cluster.coordinator.getCertificate(name, "s0").orElseThrow().getCapacityUnits();
    }
}
