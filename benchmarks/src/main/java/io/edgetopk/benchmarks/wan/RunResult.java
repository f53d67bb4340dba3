package io.edgetopk.benchmarks.wan;

import io.edgetopk.benchmarks.wan.baseline.CostTotals;
import io.edgetopk.benchmarks.wan.baseline.Lockstep;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * What the production protocol did in one scenario with one seed.
 *
 * @param totalsBySecond from second 0 of the run to its end
 * @param rankings those that exist at the end
 * @param baselines their costs after the warm-up, by name; empty unless they were run
 */
record RunResult(
        Scenario scenario,
        long seed,
        List<Totals> totalsBySecond,
        List<RankingMonitor.Result> rankings,
        Map<String, CostTotals> baselines) {
    RunResult withBaselines(Map<String, CostTotals> newBaselines) {
        return new RunResult(scenario, seed, totalsBySecond, rankings, newBaselines);
    }

    /** Returns the mean length of a tick after the warm-up. */
    int getTickMs() {
        return (int) Math.round(
                1000.0 * scenario.durationSeconds / getMeasuredTotals().get(Totals.TICKS));
    }

    /** Returns a baseline's IP bytes per site and second. It pays the product's upkeep, but the floor pays none. */
    double getBaselineRate(String name) {
        return toBaselineRate(Objects.requireNonNull(baselines.get(name)).ipBytes())
                + (name.equals(Lockstep.FLOOR) ? 0 : getUpkeepRate());
    }

    /** Converts a total of a baseline, which loses no site, to one per site and second. */
    double toBaselineRate(long total) {
        return (double) total / scenario.traffic.siteCount / scenario.durationSeconds;
    }

    /** Returns what happened from {@code fromSecond} to {@code toSecond}. */
    Totals getTotals(int fromSecond, int toSecond) {
        return totalsBySecond.get(toSecond).subtract(totalsBySecond.get(fromSecond));
    }

    /** Returns what happened after the warm-up. */
    Totals getMeasuredTotals() {
        return getTotals(scenario.warmUpSeconds, scenario.getEndSecond());
    }

    /** Returns the bytes per site and second of retransmissions, acknowledgements, heartbeats and idle links. */
    double getUpkeepRate() {
        return getSiteRate(Totals.IP_BYTES)
                - getSiteRate(Totals.UP_BYTES)
                - getSiteRate(Totals.DOWN_BYTES)
                - getSiteRate(Totals.PACKET_HEADER_BYTES);
    }

    /** Returns the mean of a counter of {@link Totals} per site and second, after the warm-up. */
    double getSiteRate(String name) {
        return getMeasuredTotals().get(name) / scenario.getConnectedSiteCount() / scenario.durationSeconds;
    }
}
