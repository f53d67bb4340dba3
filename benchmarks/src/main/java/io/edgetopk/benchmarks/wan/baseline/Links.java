package io.edgetopk.benchmarks.wan.baseline;

import io.edgetopk.benchmarks.wan.traffic.KeyTable;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.simulator.network.WireCost;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * What one baseline sends on the links of all sites. As in the product, rankings share frames: the n-th message of each
 * ranking in one tick, to or from one site, travels in the same frame.
 */
final class Links {
    /** A message type, and the time of the tick. */
    private static final int FRAME_HEADER_BITS = 8;

    /** For each site, its uplink and then its downlink: the bits of each frame of this tick. */
    private final LongArrayList[] frames;

    private final int[] nextFrameIndexes;
    private final KeyTable keys;
    private final int siteCount;
    private final List<List<LinkEncoding>> encodings = new ArrayList<>();
    private CostTotals totals = CostTotals.ZERO;

    Links(KeyTable keys, int siteCount) {
        this.keys = keys;
        this.siteCount = siteCount;
        frames = Stream.generate(LongArrayList::new).limit(2L * siteCount).toArray(LongArrayList[]::new);
        nextFrameIndexes = new int[frames.length];
    }

    /** Returns a new encoding for each site, whose bytes are added to the site's first frame of each tick. */
    List<LinkEncoding> createEncodings() {
        List<LinkEncoding> created =
                Stream.generate(() -> new LinkEncoding(keys)).limit(siteCount).toList();
        encodings.add(created);
        return created;
    }

    /** Adds to the first frame that {@code site} has sent in this tick. */
    void extendReport(int site, long bitCount) {
        frames[2 * site].set(0, frames[2 * site].getLong(0) + bitCount);
    }

    /** Call before each ranking's messages of a tick. */
    void startRanking() {
        Arrays.fill(nextFrameIndexes, 0);
    }

    void sendUp(int site, long byteCount) {
        addToFrame(2 * site, Byte.SIZE * byteCount);
    }

    void sendUp(int site, BitWriter message) {
        addToFrame(2 * site, getBitCount(message));
    }

    void sendDown(int site, BitWriter message) {
        addToFrame(2 * site + 1, getBitCount(message));
    }

    /** Pays for the frames of this tick, each as a datagram if it fits in one. */
    void finishTick(long nowEpochMs) {
        for (List<LinkEncoding> siteEncodings : encodings) {
            for (int site = 0; site < siteCount; site++) {
                extendReport(site, (long) Byte.SIZE * siteEncodings.get(site).finishTick(nowEpochMs));
            }
        }
        for (LongArrayList lengths : frames) {
            for (int index = 0; index < lengths.size(); index++) {
                long length = (lengths.getLong(index) + Byte.SIZE - 1) / Byte.SIZE;
                totals = totals.add(new CostTotals(1, WireCost.getDatagramLinkBytes(length), length));
            }
            lengths.clear();
        }
    }

    CostTotals getTotals() {
        return totals;
    }

    private static long getBitCount(BitWriter message) {
        return (long) Byte.SIZE * message.getByteCount() - message.getPaddingWidth();
    }

    private void addToFrame(int link, long bitCount) {
        int index = nextFrameIndexes[link]++;
        if (index == frames[link].size()) {
            frames[link].add(FRAME_HEADER_BITS);
        }
        frames[link].set(index, frames[link].getLong(index) + bitCount);
    }
}
