package io.edgetopk.benchmarks.wan.baseline;

import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.codec.BitWriter;

/** Writes the coverage, keys and counts of one ranking, and keeps the state that both ends of each link would. */
interface CountEncoding {
    /** A share of a site's total, or a bound derived from one, to a precision of 0.1%. */
    int SHARE_BITS = 14;

    /** Returns the site's first message of a tick, which says what the tick covers. */
    BitWriter startReport(int site);

    /** Names {@code key} on the link of {@code site}, in either direction. */
    void writeKey(BitWriter message, int site, int key);

    /** Writes the current count of {@code key} at {@code site}. */
    void writeCount(BitWriter message, int site, int key);

    /** Returns a message that holds a share or a threshold. */
    static BitWriter createShareMessage() {
        var message = new BitWriter();
        message.writeBits(0, SHARE_BITS);
        return message;
    }

    /** Writes the weight that the site has added, and its number of events if that differs, against their usual values. */
    static void writeProgress(BitWriter message, RankingCounts ranking, int site) {
        long eventCount = ranking.getCoverage(site).watermark()
                - ranking.getPreviousCoverage(site).watermark();
        CountEstimate.writeMagnitude(message, ranking.getAddedWeight(site) >> 4);
        if (eventCount != ranking.getAddedWeight(site)) {
            CountEstimate.writeMagnitude(message, eventCount >> 5);
        }
    }

    /** Returns the share of the total at {@code earlier} that has expired at {@code later}. */
    static double getExpiredShare(Coverage earlier, Coverage later) {
        long expired = (later.progress() - earlier.progress()) - (later.total() - earlier.total());
        return Math.min(1, (double) expired / Math.max(1, (double) earlier.total()));
    }
}
