package io.edgetopk.benchmarks.wan;

import java.util.List;

/**
 * What the production protocol did in one scenario with one seed.
 *
 * @param totalsBySecond from second 0 of the run to its end
 * @param rankings those that exist at the end
 */
record RunResult(Scenario scenario, long seed, List<Totals> totalsBySecond, List<RankingMonitor.Result> rankings) {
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
