package io.edgetopk.benchmarks.wan.baseline;

import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.codec.BitWriter;

/** Codes a ranking by itself, as release 0.2 does: a key is expected to lose the mean share of an expired pane. */
final class SeparateEncoding implements CountEncoding {
    /** The last count that a site sent for a key. */
    private record Anchor(Coverage coverage, long count, CountEstimate estimate) {}

    private final RankingCounts ranking;
    private final KeyEncoding keys;
    private final Anchor[][] anchors;

    SeparateEncoding(RankingCounts ranking) {
        this.ranking = ranking;
        keys = new KeyEncoding(ranking.keys, ranking.siteCount);
        anchors = new Anchor[ranking.siteCount][ranking.keyCount];
    }

    @Override
    public BitWriter startReport(int site) {
        var message = new BitWriter();
        CountEncoding.writeProgress(message, ranking, site);
        CountEstimate.writeMagnitude(message, ranking.getExpiredWeight(site));
        return message;
    }

    @Override
    public void writeKey(BitWriter message, int site, int key) {
        keys.writeKey(message, site, key);
    }

    @Override
    public void writeCount(BitWriter message, int site, int key) {
        long count = ranking.counts[site][key];
        Coverage coverage = ranking.getCoverage(site);
        Anchor anchor = anchors[site][key];
        if (anchor == null) {
            CountEstimate.writeMagnitude(message, count);
            double share = (double) count / Math.max(1, (double) coverage.total());
            anchors[site][key] = new Anchor(coverage, count, new CountEstimate(share, ranking.getEventWeight(key)));
            return;
        }
        anchor.estimate()
                .writeChange(
                        message,
                        count - anchor.count(),
                        coverage.progress() - anchor.coverage().progress(),
                        anchor.count(),
                        CountEncoding.getExpiredShare(anchor.coverage(), coverage));
        anchors[site][key] = new Anchor(coverage, count, anchor.estimate());
    }
}
