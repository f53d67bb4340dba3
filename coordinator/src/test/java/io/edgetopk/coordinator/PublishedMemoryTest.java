package io.edgetopk.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.edgetopk.coordinator.state.AppliedState;
import io.edgetopk.coordinator.state.PublishedRanking;
import io.edgetopk.coordinator.state.RecentStates;
import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.RankingStatus;
import io.edgetopk.protocol.coordinator.Stamp;
import io.edgetopk.protocol.ranking.EventCounts;
import io.edgetopk.protocol.ranking.RankingDefinition;
import java.lang.management.ManagementFactory;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The memory that successive versions of large rankings take. */
class PublishedMemoryTest {
    @Test
    void publishingAndListingAVersionCopiesNoKey() {
        int keyCount = 1_000;
        int keyBytes = 8_000;
        List<Answer.RankedKey> ranking = createRanking(keyCount, keyBytes);
        PublishedRanking published = publishVersion(1, ranking, null);
        published.createSummary();

        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        for (int version = 2; version <= 11; version++) {
            published = publishVersion(version, ranking, published);
            assertThat(published.createSummary().version()).isEqualTo(version);
        }
        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
                .as("bytes allocated for ten versions")
                .isLessThan((long) keyCount * keyBytes);
    }

    @Test
    void fewerStatesAreKeptOfManyLargeRankings() {
        PublishedRanking published = publishVersion(1, createRanking(10_000, 8), null);
        assertThat(countKeptStates(published, 1)).isEqualTo(16);
        assertThat(countKeptStates(published, 64)).isEqualTo(4);
    }

    private static int countKeptStates(PublishedRanking published, int rankingCount) {
        var rankings = new TreeMap<String, PublishedRanking>();
        for (int index = 0; index < rankingCount; index++) {
            rankings.put("r" + index, published);
        }
        var sequence = new StateSequence();
        var states = new RecentStates();
        for (int index = 0; index < 20; index++) {
            sequence.applyEntry(index);
            AppliedState state = sequence.current;
            states.addState(new AppliedState(
                    state.logIndex(),
                    false,
                    rankings,
                    true,
                    false,
                    "",
                    "1",
                    state.statistics(),
                    state.expiry(),
                    state.sites(),
                    1,
                    state.periods(),
                    AppliedState.INITIAL.queries()));
        }
        int keptCount = 0;
        while (states.findState(19 - keptCount).isPresent()) {
            keptCount++;
        }
        return keptCount;
    }

    private static List<Answer.RankedKey> createRanking(int keyCount, int keyBytes) {
        var ranking = new ArrayList<Answer.RankedKey>();
        for (int index = 0; index < keyCount; index++) {
            ranking.add(new Answer.RankedKey(Key.of(("%0" + keyBytes + "d").formatted(index)), 1, 1));
        }
        return ranking;
    }

    private static PublishedRanking publishVersion(
            long version, List<Answer.RankedKey> ranking, @Nullable PublishedRanking previous) {
        var answer = new Answer(
                version,
                ranking.size(),
                Answer.Status.LIVE,
                version,
                List.of(),
                null,
                ranking,
                List.of(StateSequence.createSite("s1", Answer.SiteState.ACTIVE, 0)),
                List.of(),
                BigInteger.valueOf(ranking.size()),
                Answer.Scope.ALL);
        var status = new RankingStatus(
                1, RankingDefinition.fromFields(Map.of()), 0, answer, answer, answer, answer, EventCounts.ZERO, true);
        return PublishedRanking.capture("r", status, previous, new Stamp(1, version, version));
    }
}
