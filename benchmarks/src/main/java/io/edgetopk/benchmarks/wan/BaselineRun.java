package io.edgetopk.benchmarks.wan;

import io.edgetopk.benchmarks.wan.baseline.CostTotals;
import io.edgetopk.benchmarks.wan.baseline.Lockstep;
import io.edgetopk.benchmarks.wan.traffic.Traffic;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Runs the baselines on the traffic and rankings of one scenario. */
final class BaselineRun {
    /** As in the simulator, ticks are not aligned with panes. */
    private static final long START_EPOCH_MS = 1_800_000_000_300L;

    /** The product itself, with its coding, transport and faults, but no slack for the ranked keys. */
    static final String EXACT_COUNTS = "exact counts";

    /** The means per site and second after the warm-up, in both directions. */
    record Cost(double messages, double payloadBytes, double ipBytes) {}

    private BaselineRun() {}

    /**
     * Returns the costs by the name of the baseline. Those in lockstep take the tick of {@code product} and pay its
     * upkeep. The floor pays none.
     *
     * @param runsAll false to omit baselines that are not the best in any scenario of the {@link TargetTable}
     * @throws IllegalStateException on a wrong ranking
     */
    static Map<String, Cost> run(RunResult product, boolean runsAll) {
        Scenario scenario = product.scenario();
        Map<String, Cost> costs = new LinkedHashMap<>();
        double siteSeconds = (double) scenario.traffic.siteCount * scenario.durationSeconds;
        runInLockstep(scenario, product.seed(), product.getTickMs(), runsAll)
                .forEach((name, totals) -> costs.put(
                        name,
                        new Cost(
                                (double) totals.messages() / siteSeconds,
                                (double) totals.payloadBytes() / siteSeconds,
                                (double) totals.ipBytes() / siteSeconds
                                        + (name.equals(Lockstep.FLOOR) ? 0 : product.getUpkeepRate()))));
        RunResult exact = new ProtocolRun(scenario.withExactCounts(), product.seed(), line -> {}).run();
        costs.put(
                EXACT_COUNTS,
                new Cost(
                        exact.getSiteRate(Totals.MESSAGES),
                        exact.getPayloadRate(),
                        exact.getSiteRate(Totals.IP_BYTES)));
        return costs;
    }

    private static Map<String, CostTotals> runInLockstep(Scenario scenario, long seed, int tickMs, boolean runsAll) {
        long endEpochMs = START_EPOCH_MS + 1000L * scenario.getEndSecond();
        var traffic = new Traffic(scenario.traffic, seed, START_EPOCH_MS, scenario.getInitialRankings());
        traffic.reserveKeys(endEpochMs);
        var lockstep = new Lockstep(traffic, scenario.traffic, runsAll);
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
