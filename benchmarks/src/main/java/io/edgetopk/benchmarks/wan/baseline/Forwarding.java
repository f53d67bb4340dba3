package io.edgetopk.benchmarks.wan.baseline;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.codec.KeyListCodec;
import io.edgetopk.protocol.codec.NameModel;
import java.util.Arrays;
import java.util.List;

/**
 * Each site sends the key of every counted event, compressed like the product's new keys, in one message a tick. It
 * pays only for the ranking whose keys take the most bytes, and the other fields are free.
 */
final class Forwarding {
    private final Links links;

    Forwarding(Links links) {
        this.links = links;
    }

    void runTick(List<RankingCounts> rankings) {
        long[] byteCounts = new long[rankings.get(0).siteCount];
        for (RankingCounts ranking : rankings) {
            List<Key> sample = Arrays.stream(ranking.getTrueRanking(ranking.k))
                    .mapToObj(ranking.keys::getKey)
                    .toList();
            var compressed = new BitWriter();
            compressed.writeUnsigned(sample.size());
            if (!sample.isEmpty()) {
                compressed.writeBytes(KeyListCodec.encodeKeys(sample, List.of(), new NameModel()));
            }
            long bytesPerKey = compressed.getByteCount() / Math.max(1, sample.size());
            Arrays.setAll(
                    byteCounts, site -> Math.max(byteCounts[site], bytesPerKey * ranking.getAddedEventCount(site)));
        }
        links.startRanking();
        for (int site = 0; site < byteCounts.length; site++) {
            links.sendUp(site, byteCounts[site]);
        }
    }
}
