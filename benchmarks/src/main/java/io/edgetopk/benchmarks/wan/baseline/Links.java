package io.edgetopk.benchmarks.wan.baseline;

import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.simulator.network.WireCost;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.stream.Stream;

/**
 * What one baseline sends on the links of all sites. As in the product, rankings share frames: the n-th message of each
 * ranking in one tick, to or from one site, travels in the same frame.
 */
final class Links {
    /** A message type, and the time of the tick. */
    private static final int FRAME_HEADER_BYTES = 1;

    /** For each site, its uplink and then its downlink: the payload of each frame of this tick. */
    private final LongArrayList[] frames;

    private final int[] nextFrameIndexes;
    private CostTotals totals = CostTotals.ZERO;

    Links(int siteCount) {
        frames = Stream.generate(LongArrayList::new).limit(2L * siteCount).toArray(LongArrayList[]::new);
        nextFrameIndexes = new int[frames.length];
    }

    /** Call before each ranking's messages of a tick. */
    void startRanking() {
        Arrays.fill(nextFrameIndexes, 0);
    }

    void sendUp(int site, long byteCount) {
        addToFrame(2 * site, byteCount);
    }

    void sendUp(int site, BitWriter message) {
        sendUp(site, message.getByteCount());
    }

    void sendDown(int site, BitWriter message) {
        addToFrame(2 * site + 1, message.getByteCount());
    }

    /** Pays for the frames of this tick, each as a datagram if it fits in one. */
    void finishTick() {
        for (LongArrayList lengths : frames) {
            for (int index = 0; index < lengths.size(); index++) {
                long length = lengths.getLong(index);
                totals = totals.add(new CostTotals(1, WireCost.getDatagramLinkBytes(length), length));
            }
            lengths.clear();
        }
    }

    CostTotals getTotals() {
        return totals;
    }

    private void addToFrame(int link, long byteCount) {
        int index = nextFrameIndexes[link]++;
        if (index == frames[link].size()) {
            frames[link].add(FRAME_HEADER_BYTES);
        }
        frames[link].set(index, frames[link].getLong(index) + byteCount);
    }
}
