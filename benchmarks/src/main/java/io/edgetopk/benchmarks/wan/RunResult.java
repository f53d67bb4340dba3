package io.edgetopk.benchmarks.wan;

import io.edgetopk.simulator.network.WireCost;
import java.util.List;
import java.util.Map;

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
        Map<String, BaselineRun.Cost> baselines) {
    RunResult withBaselines(Map<String, BaselineRun.Cost> newBaselines) {
        return new RunResult(scenario, seed, totalsBySecond, rankings, newBaselines);
    }

    /** Returns the mean length of a tick after the warm-up. */
    int getTickMs() {
        return (int) Math.round(
                1000.0 * scenario.durationSeconds / getMeasuredTotals().get(Totals.TICKS));
    }

    /** Returns what happened from {@code fromSecond} to {@code toSecond}. */
    Totals getTotals(int fromSecond, int toSecond) {
        return totalsBySecond.get(toSecond).subtract(totalsBySecond.get(fromSecond));
    }

    /** Returns what happened after the warm-up. */
    Totals getMeasuredTotals() {
        return getTotals(scenario.warmUpSeconds, scenario.getEndSecond());
    }

    double getPayloadRate() {
        return getSiteRate(Totals.UP_BYTES) + getSiteRate(Totals.DOWN_BYTES);
    }

    /** Returns the bytes per site and second that a process would count on its sockets. */
    double getSocketRate() {
        double datagramRate = getSiteRate(Totals.DATAGRAMS);
        return getSiteRate(Totals.IP_BYTES)
                - WireCost.DATAGRAM_HEADER_BYTES * datagramRate
                - WireCost.PACKET_HEADER_BYTES * (getSiteRate(Totals.PACKETS) - datagramRate);
    }

    /** Returns the bytes per site and second of retransmissions, acknowledgements, heartbeats and idle links. */
    double getUpkeepRate() {
        return getSiteRate(Totals.IP_BYTES) - getPayloadRate() - getSiteRate(Totals.PACKET_HEADER_BYTES);
    }

    /** Returns the mean of a counter of {@link Totals} per site and second, after the warm-up. */
    double getSiteRate(String name) {
        return getMeasuredTotals().get(name) / scenario.getConnectedSiteCount() / scenario.durationSeconds;
    }
}
