package io.edgetopk.benchmarks.wan.baseline;

import io.edgetopk.protocol.codec.BitWriter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Each site sends the exact count of every watched key in every tick.
 *
 * <p>Any other key is bounded by a share of the site's total: the common border, or a cap that the site announces when
 * the key passes it. A round adds the keys whose bounds reach rank k to the watch list, and evicts those far below it.
 */
final class ZeroSlack implements Baseline {
    private static final double BORDER_RATIO = 0.5;
    private static final double MAX_BORDER_RATIO = 0.8;
    private static final double EVICTION_RATIO = 0.85;
    private static final double CAP_HEADROOM = 1.1;

    private final RankingCounts counts;
    private final Links links;
    private final int siteCount;
    private final int keyCount;
    private final int k;
    private final List<LinkEncoding> linkEncodings;
    private final CountEncoding encoding;
    private final BitSet watched = new BitSet();
    private final long[] totals;

    /** Zero for a key that the border covers. */
    private final double[][] capShares;

    private double borderShare;

    ZeroSlack(RankingCounts counts, Links links, List<LinkEncoding> linkEncodings) {
        this(counts, links, linkEncodings, CountEncoding.create(counts, linkEncodings));
    }

    ZeroSlack(RankingCounts counts, Links links, List<LinkEncoding> linkEncodings, CountEncoding encoding) {
        this.linkEncodings = linkEncodings;
        this.counts = counts;
        this.links = links;
        siteCount = counts.siteCount;
        keyCount = counts.keyCount;
        k = counts.k;
        this.encoding = encoding;
        totals = new long[keyCount];
        capShares = new double[siteCount][keyCount];
    }

    @Override
    public int[] runTick() {
        if (watched.isEmpty()) {
            // The start is free: it belongs to the warm-up of any method.
            Arrays.stream(counts.getTrueRanking(k)).forEach(watched::set);
        }
        Arrays.fill(totals, 0);
        IntStream.range(0, siteCount).forEach(site -> sendCounts(site, watched));
        long kthTotal = findKthTotal();
        double kthShare = (double) kthTotal / Math.max(1, counts.sumTotals());
        if (borderShare == 0) {
            borderShare = BORDER_RATIO * kthShare;
        }
        var bounds = new double[keyCount];
        for (int site = 0; site < siteCount; site++) {
            links.sendUp(site, updateCaps(new BitWriter(), site, bounds));
        }
        if (borderShare > MAX_BORDER_RATIO * kthShare || borderShare < BORDER_RATIO * BORDER_RATIO * kthShare) {
            borderShare = BORDER_RATIO * kthShare;
            Arrays.fill(bounds, 0);
            for (int site = 0; site < siteCount; site++) {
                links.sendDown(site, CountEncoding.createShareMessage());
                links.sendUp(site, updateCaps(new BitWriter(), site, bounds));
            }
        }
        var challengers = new BitSet();
        IntStream.range(0, keyCount)
                .filter(key -> !watched.get(key) && bounds[key] >= Math.max(1, kthTotal) && counts.keys.hasKey(key))
                .forEach(challengers::set);
        if (!challengers.isEmpty()) {
            changeWatchList(challengers, kthTotal);
        }
        return counts.rank(watched.stream(), totals);
    }

    /** Raises the caps that no longer hold, in {@code message}, and adds the site's bounds to {@code bounds}. */
    private BitWriter updateCaps(BitWriter message, int site, double[] bounds) {
        long[] siteCounts = counts.counts[site];
        double total = Math.max(1, (double) counts.getTotal(site));
        double[] caps = capShares[site];
        for (int key = 0; key < keyCount; key++) {
            double bound = (caps[key] > borderShare ? caps[key] : borderShare) * total;
            boolean loose = caps[key] > borderShare && siteCounts[key] * CAP_HEADROOM * CAP_HEADROOM < bound;
            if ((siteCounts[key] > bound || loose) && !watched.get(key)) {
                caps[key] = CAP_HEADROOM * siteCounts[key] / total;
                bound = Math.max(caps[key], borderShare) * total;
                linkEncodings.get(site).writeKey(message, key);
                message.writeBits(0, CountEncoding.SHARE_BITS);
            }
            bounds[key] += bound;
        }
        return message;
    }

    private void changeWatchList(BitSet challengers, long kthTotal) {
        int[] evicted = watched.stream()
                .filter(key -> predictBound(key) < EVICTION_RATIO * kthTotal)
                .toArray();
        for (int site = 0; site < siteCount; site++) {
            var request = new BitWriter();
            for (int key : IntStream.concat(challengers.stream(), Arrays.stream(evicted))
                    .toArray()) {
                linkEncodings.get(site).writeKey(request, key);
            }
            links.sendDown(site, request);
            links.sendUp(site, 0);
            sendCounts(site, challengers);
        }
        watched.or(challengers);
        Arrays.stream(evicted).forEach(watched::clear);
    }

    /** Returns the bound that the watched {@code key} would have after its eviction. */
    private double predictBound(int key) {
        return IntStream.range(0, siteCount)
                .mapToDouble(
                        site -> Math.max(CAP_HEADROOM * counts.counts[site][key], borderShare * counts.getTotal(site)))
                .sum();
    }

    /** Sends the counts of {@code keys}, and adds them to the totals. */
    private void sendCounts(int site, BitSet keys) {
        for (int key = keys.nextSetBit(0); key >= 0; key = keys.nextSetBit(key + 1)) {
            totals[key] += counts.counts[site][key];
            encoding.sendCount(site, key);
        }
    }

    private long findKthTotal() {
        int[] ranking = counts.rank(watched.stream(), totals);
        return ranking.length == k ? totals[ranking[k - 1]] : 0;
    }
}
