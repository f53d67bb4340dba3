package io.edgetopk.benchmarks.wan.baseline;

import io.edgetopk.benchmarks.wan.traffic.Traffic;
import io.edgetopk.protocol.codec.BitWriter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * Each site sends the exact count of every watched key in every tick.
 *
 * <p>Any other key is bounded by a share of the site's events: the common border, or a cap that the site announces when
 * the key passes it. A round adds the keys whose bounds reach rank k to the watch list, and evicts those far below it.
 */
final class ZeroSlack extends AbstractBaseline {
    private static final double BORDER_RATIO = 0.5;
    private static final double MAX_BORDER_RATIO = 0.8;
    private static final double EVICTION_RATIO = 0.85;
    private static final double CAP_HEADROOM = 1.1;

    private final CountEncoding encoding;
    private final BitSet watched = new BitSet();
    private final long[] totals;

    /** Zero for a key that the border covers. */
    private final double[][] capShares;

    private double borderShare;

    ZeroSlack(Traffic traffic) {
        super(traffic);
        encoding = new CountEncoding(traffic);
        totals = new long[keyCount];
        capShares = new double[siteCount][keyCount];
    }

    @Override
    public String getName() {
        return "zero slack";
    }

    @Override
    public int[] runTick() {
        if (watched.isEmpty()) {
            // The start is free: it belongs to the warm-up of any method.
            Arrays.stream(rankAllCounts()).forEach(watched::set);
        }
        Arrays.fill(totals, 0);
        var reports = new BitWriter[siteCount];
        Arrays.setAll(reports, site -> addCounts(site, watched));
        long kthTotal = findKthTotal();
        double kthShare = (double) kthTotal / Math.max(1, sumWatermarks());
        if (borderShare == 0) {
            borderShare = BORDER_RATIO * kthShare;
        }
        var bounds = new double[keyCount];
        for (int site = 0; site < siteCount; site++) {
            sendUp(updateCaps(reports[site], site, bounds));
        }
        if (borderShare > MAX_BORDER_RATIO * kthShare || borderShare < BORDER_RATIO * BORDER_RATIO * kthShare) {
            borderShare = BORDER_RATIO * kthShare;
            Arrays.fill(bounds, 0);
            for (int site = 0; site < siteCount; site++) {
                sendDown(createShareMessage());
                sendUp(updateCaps(new BitWriter(), site, bounds));
            }
        }
        var challengers = new BitSet();
        IntStream.range(0, keyCount)
                .filter(key -> !watched.get(key) && bounds[key] >= kthTotal)
                .forEach(challengers::set);
        if (!challengers.isEmpty()) {
            changeWatchList(challengers, kthTotal);
        }
        return rank(watched.stream(), totals);
    }

    /** Raises the caps that no longer hold, in {@code message}, and adds the site's bounds to {@code bounds}. */
    private BitWriter updateCaps(BitWriter message, int site, double[] bounds) {
        long[] counts = traffic.getCounts(site);
        double watermark = (double) traffic.getWatermark(site);
        double[] caps = capShares[site];
        for (int key = 0; key < keyCount; key++) {
            double bound = (caps[key] > borderShare ? caps[key] : borderShare) * watermark;
            boolean loose = caps[key] > borderShare && counts[key] * CAP_HEADROOM * CAP_HEADROOM < bound;
            if ((counts[key] > bound || loose) && !watched.get(key)) {
                caps[key] = CAP_HEADROOM * counts[key] / watermark;
                bound = Math.max(caps[key], borderShare) * watermark;
                encoding.writeKey(message, site, key);
                message.writeBits(0, SHARE_BITS);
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
                encoding.writeKey(request, site, key);
            }
            sendDown(request);
            sendUp(addCounts(site, challengers));
        }
        watched.or(challengers);
        Arrays.stream(evicted).forEach(watched::clear);
    }

    /** Returns the bound that the watched {@code key} would have after its eviction. */
    private double predictBound(int key) {
        return IntStream.range(0, siteCount)
                .mapToDouble(site ->
                        Math.max(CAP_HEADROOM * traffic.getCounts(site)[key], borderShare * traffic.getWatermark(site)))
                .sum();
    }

    /** Adds the counts of {@code keys} to the totals, and returns the message that holds them. */
    private BitWriter addCounts(int site, BitSet keys) {
        var message = new BitWriter();
        for (int key = keys.nextSetBit(0); key >= 0; key = keys.nextSetBit(key + 1)) {
            totals[key] += traffic.getCounts(site)[key];
            encoding.writeCount(message, site, key);
        }
        return message;
    }

    private long findKthTotal() {
        int[] ranking = rank(watched.stream(), totals);
        return ranking.length == k ? totals[ranking[k - 1]] : 0;
    }
}
