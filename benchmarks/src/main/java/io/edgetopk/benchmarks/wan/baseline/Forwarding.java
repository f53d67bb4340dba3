package io.edgetopk.benchmarks.wan.baseline;

import io.edgetopk.benchmarks.wan.traffic.Traffic;
import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.codec.KeyListCodec;
import java.util.List;
import java.util.stream.IntStream;

/** Each site sends the key of every event, compressed like the product's new keys, in one message a tick. */
final class Forwarding extends AbstractBaseline {
    private static final int SAMPLE_KEY_COUNT = 1_000;

    private final long bytesPerKey;
    private final long[] sentWatermarks;

    Forwarding(Traffic traffic) {
        super(traffic);
        List<Key> sample = IntStream.range(0, Math.min(SAMPLE_KEY_COUNT, keyCount))
                .mapToObj(catalogue::getKey)
                .toList();
        var compressed = new BitWriter();
        KeyListCodec.writeKeys(compressed, sample, CountEncoding.createDictionary(catalogue));
        bytesPerKey = compressed.getByteCount() / sample.size();
        sentWatermarks = new long[siteCount];
    }

    @Override
    public String getName() {
        return "forwarding";
    }

    @Override
    public int[] runTick() {
        for (int site = 0; site < siteCount; site++) {
            sendUp((traffic.getWatermark(site) - sentWatermarks[site]) * bytesPerKey);
            sentWatermarks[site] = traffic.getWatermark(site);
        }
        return rankAllCounts();
    }
}
