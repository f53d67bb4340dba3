package io.edgetopk.benchmarks.wan.baseline;

import io.edgetopk.benchmarks.wan.traffic.Traffic;
import io.edgetopk.simulator.network.WireCost;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The sizes of keys and counts in a compact byte-aligned encoding, with the state that both ends of each link keep.
 *
 * <p>A key crosses a link once, and is a handle from then on. A count is a varint of its distance from the prediction
 * that the key has kept its share of the site's events.
 */
final class CountEncoding {
    private static final int HANDLE_BYTES = 2;

    private final Traffic traffic;
    private final BitSet[] knownKeys;
    private final double[][] shares;

    CountEncoding(Traffic traffic) {
        this.traffic = traffic;
        knownKeys = new BitSet[traffic.getSpec().siteCount];
        Arrays.setAll(knownKeys, site -> new BitSet());
        shares = new double[knownKeys.length][traffic.getCatalogue().getKeyCount()];
    }

    /** Returns the bytes that name {@code key} on the link of {@code site}, in either direction. */
    int encodeKey(int site, int key) {
        if (knownKeys[site].get(key)) {
            return HANDLE_BYTES;
        }
        knownKeys[site].set(key);
        return 1 + traffic.getCatalogue().getKey(key).getLength();
    }

    /** Returns the bytes of the current count of {@code key} at {@code site}. */
    int encodeCount(int site, int key) {
        long count = traffic.getCounts(site)[key];
        double watermark = (double) Math.max(1, traffic.getWatermark(site));
        long residual = count - (long) (shares[site][key] * watermark);
        shares[site][key] = count / watermark;
        return getSignedLength(residual);
    }

    /** Returns the length of a zigzag varint. */
    static int getSignedLength(long value) {
        return WireCost.getVarintLength((value << 1) ^ (value >> 63));
    }
}
