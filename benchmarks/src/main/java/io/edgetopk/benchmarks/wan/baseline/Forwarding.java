package io.edgetopk.benchmarks.wan.baseline;

import io.edgetopk.benchmarks.wan.traffic.Traffic;

/** Each site sends the key of every event, in one message a tick. */
final class Forwarding extends AbstractBaseline {
    private final long[] sentWatermarks;

    Forwarding(Traffic traffic) {
        super(traffic);
        sentWatermarks = new long[siteCount];
    }

    @Override
    public String getName() {
        return "forwarding";
    }

    @Override
    public int[] runTick() {
        for (int site = 0; site < siteCount; site++) {
            sendUp((traffic.getWatermark(site) - sentWatermarks[site]) * (traffic.getSpec().keyLength + 1));
            sentWatermarks[site] = traffic.getWatermark(site);
        }
        return rankAllCounts();
    }
}
