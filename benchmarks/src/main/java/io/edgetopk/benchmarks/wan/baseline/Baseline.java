package io.edgetopk.benchmarks.wan.baseline;

import io.edgetopk.benchmarks.wan.traffic.Traffic;
import java.util.List;

/**
 * Another way to get the exact, ordered top-k in every tick. Each runs in lockstep, without delays, faults or a limit
 * on bandwidth, and pays for its messages like the product.
 */
public interface Baseline {
    static List<Baseline> createAll(Traffic traffic) {
        return List.of(
                new Forwarding(traffic),
                new TickDeltas(traffic),
                new Tput(traffic),
                new TextbookOffsets(traffic),
                new ZeroSlack(traffic));
    }

    String getName();

    /** Exchanges the messages of one tick on the current counts, and returns the ranking as key indexes. */
    int[] runTick();

    /** Adds what the product's links cost for {@code seconds}, whatever the method: heartbeats and idle connections. */
    void addUpkeep(double seconds);

    CostTotals getCostTotals();
}
