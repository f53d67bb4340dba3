package io.edgetopk.benchmarks.wan.baseline;

import io.edgetopk.benchmarks.wan.traffic.Catalogue;
import io.edgetopk.benchmarks.wan.traffic.Traffic;
import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.codec.KeyListCodec;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Writes keys and counts with the product's codes, and keeps the state that both ends of each link would.
 *
 * <p>A key crosses a link once, compressed against a dictionary of other keys, and is an index from then on. A count is
 * its Golomb-coded residual from a line whose slope follows the key's recent share of the site's events. The constants
 * are those of the product's estimator.
 */
final class CountEncoding {
    private static final double MIN_GAIN = 0.15;
    private static final double HALF_GAIN_SQUARED_RESIDUAL = 3;
    private static final double DIVISOR_DEVIATIONS = 1.4;
    private static final int DICTIONARY_KEY_COUNT = 64;

    /** The last count that a site sent for a key. */
    private record Anchor(long watermark, long count, double slope) {}

    private final Traffic traffic;
    private final List<Key> dictionary;
    private final BitSet[] knownKeys;
    private final Anchor[][] anchors;

    CountEncoding(Traffic traffic) {
        this.traffic = traffic;
        Catalogue catalogue = traffic.getCatalogue();
        dictionary = createDictionary(catalogue);
        knownKeys = new BitSet[traffic.getSpec().siteCount];
        Arrays.setAll(knownKeys, site -> new BitSet());
        anchors = new Anchor[knownKeys.length][catalogue.getKeyCount()];
    }

    /** Returns the most popular keys, which a link has seen by the end of the warm-up. */
    static List<Key> createDictionary(Catalogue catalogue) {
        return IntStream.range(0, Math.min(DICTIONARY_KEY_COUNT, catalogue.getKeyCount()))
                .mapToObj(catalogue::getKey)
                .toList();
    }

    /** Names {@code key} on the link of {@code site}, in either direction. */
    void writeKey(BitWriter message, int site, int key) {
        if (knownKeys[site].get(key)) {
            message.writeBits(0, Integer.SIZE - Integer.numberOfLeadingZeros(knownKeys[site].cardinality()));
        } else {
            knownKeys[site].set(key);
            KeyListCodec.writeKeys(message, List.of(traffic.getCatalogue().getKey(key)), dictionary);
        }
    }

    /** Writes the current count of {@code key} at {@code site}. */
    void writeCount(BitWriter message, int site, int key) {
        long count = traffic.getCounts(site)[key];
        long watermark = traffic.getWatermark(site);
        Anchor anchor = anchors[site][key];
        if (anchor == null) {
            message.writeUnsigned(count, Byte.SIZE);
            anchors[site][key] = new Anchor(watermark, count, count / Math.max(1.0, (double) watermark));
            return;
        }
        double eventCount = (double) (watermark - anchor.watermark());
        double expected = anchor.slope() * eventCount;
        double residual = count - anchor.count() - expected;
        message.writeResidual(Math.round(residual), Math.round(DIVISOR_DEVIATIONS * Math.sqrt(expected + 1)));
        if (eventCount > 0) {
            double squared = residual * residual;
            double gain = MIN_GAIN + (1 - MIN_GAIN) * squared / (squared + HALF_GAIN_SQUARED_RESIDUAL * (expected + 1));
            anchors[site][key] = new Anchor(watermark, count, (expected + gain * residual) / eventCount);
        }
    }
}
