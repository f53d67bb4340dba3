package io.edgetopk.benchmarks.wan;

import io.edgetopk.benchmarks.wan.baseline.CostTotals;
import io.edgetopk.benchmarks.wan.baseline.Lockstep;
import io.edgetopk.benchmarks.wan.traffic.Traffic;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Runs the baselines on the traffic and rankings of one scenario. They meet none of its faults. */
final class BaselineRun {
    /** As in the simulator, ticks are not aligned with panes. */
    private static final long START_EPOCH_MS = 1_800_000_000_300L;

    private BaselineRun() {}

    /**
     * Returns the costs after the warm-up by the name of the baseline, for a run of whole ticks.
     *
     * @throws IllegalStateException on a wrong ranking
     */
    static Map<String, CostTotals> run(Scenario scenario, long seed, int tickMs) {
        long endEpochMs = START_EPOCH_MS + 1000L * scenario.getEndSecond();
        var traffic = new Traffic(scenario.traffic, seed, START_EPOCH_MS, scenario.getInitialRankings());
        traffic.reserveKeys(endEpochMs);
        var lockstep = new Lockstep(traffic, scenario.traffic);
        List<Scenario.Ranking> pending = new ArrayList<>(scenario.rankings);
        for (long epochMs = START_EPOCH_MS; epochMs + tickMs <= endEpochMs; epochMs += tickMs) {
            double seconds = traffic.toRunSeconds(epochMs);
            if (seconds <= scenario.warmUpSeconds) {
                lockstep.startMeasurement();
            }
            for (Scenario.Ranking ranking : List.copyOf(pending)) {
                if (ranking.createdAtSeconds() <= seconds) {
                    pending.remove(ranking);
                    lockstep.addRanking(ranking.name(), scenario.parseDefinition(ranking.fields()), epochMs);
                }
            }
            lockstep.runTick(epochMs + tickMs);
        }
        return lockstep.getTotals();
    }
}
