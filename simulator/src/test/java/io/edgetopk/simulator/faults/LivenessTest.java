package io.edgetopk.simulator.faults;

import static io.edgetopk.simulator.core.Scheduler.SECOND_US;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.site.storage.SiteStore;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class LivenessTest {
    /** The deadlines after a merge would otherwise start while the stopped site can still block a ranking. */
    @Test
    void waitForAMergeDoesNotEndBecauseTheRankingsAreAtTheEntryLimit() {
        SimulationContext context = LongStream.rangeClosed(1, 300)
                .mapToObj(seed -> new SimulationContext(seed, SiteStore::open, null))
                .filter(LivenessTest::reachesEntryLimitWithoutFaults)
                .findFirst()
                .orElseThrow();

        context.removals.startMerge(context.getRunningSites().get(0));
        new Liveness(context).waitUntilMerged();

        assertThat(context.checker.getLiveRankings()).allMatch(context.removals::areMergesComplete);
    }

    private static boolean reachesEntryLimitWithoutFaults(SimulationContext context) {
        if (context.sites.size() < 2) {
            return false;
        }
        context.setSettings(new CoordinatorSettings(20, false, 10 * context.sites.size()));
        new Simulation(context, List.of()).startCluster();
        context.scheduler.runFor(12 * SECOND_US);
        return context.checker.getLiveRankings().stream()
                .allMatch(ranking -> ranking.getLatest()
                        .filter(answer -> answer.blockedReason() == Answer.BlockedReason.STATE_LIMIT)
                        .isPresent());
    }
}
