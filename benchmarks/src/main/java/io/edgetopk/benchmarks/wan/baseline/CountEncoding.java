package io.edgetopk.benchmarks.wan.baseline;

import io.edgetopk.protocol.codec.BitWriter;
import java.util.List;
import java.util.stream.Stream;

/** Sends the exact counts of one ranking. */
interface CountEncoding {
    /** A share of a site's total, or a bound derived from one, to a precision of 0.1%. */
    int SHARE_BITS = 14;

    /** Sends the current count of {@code key} at {@code site}. It is paid for at the end of the tick. */
    void sendCount(int site, int key);

    /** Returns the product's encoding, which states the ranking's coverage in every tick. {@code links} is by site. */
    static CountEncoding create(RankingCounts ranking, List<LinkEncoding> links) {
        List<CountStream> streams = Stream.generate(() -> new CountStream(ranking.keys))
                .limit(links.size())
                .toList();
        for (int index = 0; index < links.size(); index++) {
            int site = index;
            links.get(site)
                    .addReporter(() -> streams.get(site)
                            .createReport(ranking.getCoverage(site), key -> ranking.counts[site][key]));
        }
        return (site, key) -> streams.get(site).addKey(key);
    }

    /** Returns a message that holds a share or a threshold. */
    static BitWriter createShareMessage() {
        var message = new BitWriter();
        message.writeBits(0, SHARE_BITS);
        return message;
    }
}
