package io.edgetopk.benchmarks.wan.baseline;

import io.edgetopk.protocol.codec.BitWriter;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Babcock and Olston's algorithm with constant offsets, extended to the order, with violations batched per tick.
 *
 * <p>A site whose adjusted counts leave the order reports the top k and its violators. The coordinator tries to repair
 * each report from its own reserve (the paper's phase 2), and otherwise polls all sites once (phase 3). It keeps half
 * of the slack, and divides the rest in proportion to the sites' totals.
 *
 * <p>The coordinator's values are scaled by {@code keyCount}, and their low digits hold the order of the keys. Totals
 * are therefore distinct, and non-strict constraints give the exact order, ties included.
 */
final class TextbookOffsets implements Baseline {
    private static final double COORDINATOR_SHARE = 0.5;

    private final RankingCounts counts;
    private final Links links;
    private final int siteCount;
    private final int keyCount;
    private final int k;
    private final List<LinkEncoding> linkEncodings;
    private final CountEncoding encoding;
    private final long[][] offsets;
    private final long[] coordinatorValues;
    private int[] ranking;

    TextbookOffsets(RankingCounts counts, Links links) {
        this.counts = counts;
        this.links = links;
        siteCount = counts.siteCount;
        keyCount = counts.keyCount;
        k = counts.k;
        linkEncodings = links.createEncodings();
        encoding = CountEncoding.create(counts, linkEncodings);
        offsets = new long[siteCount][keyCount];
        coordinatorValues = new long[keyCount];
        int[] keys = IntStream.range(0, keyCount).filter(counts.keys::hasKey).toArray();
        IntArrays.quickSort(keys, (a, b) -> counts.keys.getKey(a).compareTo(counts.keys.getKey(b)));
        for (int i = 0; i < keys.length; i++) {
            coordinatorValues[keys[i]] = keyCount - 1L - i;
        }
        ranking = Arrays.copyOf(keys, k);
    }

    @Override
    public int[] runTick() {
        var ranked = new BitSet();
        Arrays.stream(ranking).forEach(ranked::set);
        var reports = new BitSet[siteCount];
        var allReported = new BitSet();
        for (int site = 0; site < siteCount; site++) {
            reports[site] = findViolation(site, ranked);
            links.sendUp(site, encodeReport(site, reports[site], ranked));
            allReported.or(reports[site]);
        }
        int[] violators = IntStream.range(0, siteCount)
                .filter(site -> !reports[site].isEmpty())
                .toArray();
        BitWriter[] replies = createMessages();
        if (Arrays.stream(violators).allMatch(site -> reallocate(new int[] {site}, reports[site], replies))) {
            Arrays.stream(violators).forEach(site -> links.sendDown(site, replies[site]));
        } else {
            resolveGlobally(reports, allReported, ranked);
        }
        return Arrays.stream(ranking).filter(key -> counts.totals[key] > 0).toArray();
    }

    /** Returns the top k and the keys that have passed one of them, or no key if the local constraints hold. */
    private BitSet findViolation(int site, BitSet ranked) {
        long[] siteCounts = counts.counts[site];
        long[] siteOffsets = offsets[site];
        boolean ordered = true;
        long lowest = Long.MAX_VALUE;
        for (int key : ranking) {
            ordered &= siteCounts[key] + siteOffsets[key] <= lowest;
            lowest = Math.min(lowest, siteCounts[key] + siteOffsets[key]);
        }
        var keys = new BitSet();
        for (int key = 0; key < keyCount; key++) {
            if (siteCounts[key] + siteOffsets[key] > lowest && !ranked.get(key) && counts.keys.hasKey(key)) {
                keys.set(key);
            }
        }
        if (!ordered || !keys.isEmpty()) {
            keys.or(ranked);
        }
        return keys;
    }

    private BitWriter encodeReport(int site, BitSet keys, BitSet ranked) {
        BitWriter report = new BitWriter();
        return keys.isEmpty() ? report : writeCounts(writeKeyList(report, site, keys, ranked), site, keys);
    }

    /** Both ends know the ranking, so only the other keys are named. */
    private BitWriter writeKeyList(BitWriter message, int site, BitSet keys, BitSet ranked) {
        keys.stream()
                .filter(key -> !ranked.get(key))
                .forEach(key -> linkEncodings.get(site).writeKey(message, key));
        return message;
    }

    /** Writes the site's border and counts. */
    private BitWriter writeCounts(BitWriter message, int site, BitSet keys) {
        message.writeBits(0, CountEncoding.SHARE_BITS);
        keys.stream().forEach(key -> encoding.sendCount(site, key));
        return message;
    }

    private void resolveGlobally(BitSet[] reports, BitSet keys, BitSet ranked) {
        for (int site = 0; site < siteCount; site++) {
            var missing = (BitSet) keys.clone();
            missing.andNot(reports[site]);
            if (!missing.isEmpty()) {
                links.sendDown(site, writeKeyList(new BitWriter(), site, missing, ranked));
                links.sendUp(site, writeCounts(new BitWriter(), site, missing));
            }
        }
        BitWriter[] plans = createMessages();
        int[] previous = ranking;
        reallocate(IntStream.range(0, siteCount).toArray(), keys, plans);
        for (int site = 0; site < siteCount; site++) {
            BitWriter plan = plans[site];
            IntStream.range(0, k)
                    .filter(i -> ranking[i] != previous[i])
                    .forEach(i -> plan.writeUnsigned(i, Byte.SIZE - 2));
            links.sendDown(site, plan);
        }
    }

    /**
     * Pools the slack of {@code keys} at the coordinator and {@code sites}, and divides it anew. Unless these are all
     * sites, it changes nothing and returns false if the pooled values do not keep the ranking.
     */
    private boolean reallocate(int[] sites, BitSet keys, BitWriter[] plans) {
        int[] order = keys.stream().toArray();
        var leeways = new long[keyCount];
        var borders = new long[siteCount];
        long borderSum = findBorder(coordinatorValues, new long[keyCount], keys);
        for (int site : sites) {
            borders[site] = findBorder(counts.counts[site], offsets[site], keys);
            borderSum += borders[site] * keyCount;
            for (int key : order) {
                leeways[key] += (counts.counts[site][key] + offsets[site][key]) * keyCount;
            }
        }
        for (int key : order) {
            leeways[key] += coordinatorValues[key] - borderSum;
        }
        IntArrays.quickSort(order, (a, b) -> Long.compare(leeways[b], leeways[a]));
        if (sites.length < siteCount && !Arrays.equals(order, 0, k, ranking, 0, k)) {
            return false;
        }
        ranking = Arrays.copyOf(order, k);
        double sharePerEvent = (1 - COORDINATOR_SHARE) / Math.max(1, counts.sumTotals());
        double shareSum = COORDINATOR_SHARE
                + sharePerEvent
                        * Arrays.stream(sites).mapToLong(counts::getTotal).sum();
        for (int site : sites) {
            double share = sharePerEvent * counts.getTotal(site) / shareSum;
            assignOffsets(plans[site], site, order, leeways, borders[site], share);
        }
        return true;
    }

    /** Returns the smaller of the lowest adjusted count in the ranking and the highest one outside {@code keys}. */
    private long findBorder(long[] siteCounts, long[] nodeOffsets, BitSet keys) {
        long highest = Long.MIN_VALUE;
        for (int key = keys.nextClearBit(0); key < keyCount; key = keys.nextClearBit(key + 1)) {
            highest = Math.max(highest, siteCounts[key] + nodeOffsets[key]);
        }
        long lowest = Arrays.stream(ranking)
                .mapToLong(key -> siteCounts[key] + nodeOffsets[key])
                .min()
                .orElseThrow();
        return highest == Long.MIN_VALUE ? lowest : Math.min(lowest, highest);
    }

    /**
     * Gives {@code site} its share of each gap between neighbouring leeways, rounded down so that the coordinator's
     * remainders keep the order too. The plan lists those shares, each in a code that fits the one before it.
     */
    private void assignOffsets(BitWriter plan, int site, int[] order, long[] leeways, long border, double share) {
        var gaps = new long[order.length];
        for (int i = 0; i < order.length; i++) {
            // Index k - 1 holds the distance of rank k from the border. Keys below it hold their distance from rank k.
            long gap = i < k - 1
                    ? leeways[order[i]] - leeways[order[i + 1]]
                    : i == k - 1 ? leeways[order[i]] : leeways[order[k - 1]] - leeways[order[i]];
            gaps[i] = (long) (share * gap / keyCount);
            plan.writeUnsigned(
                    Math.max(0, gaps[i]),
                    i == 0 ? 0 : Math.max(0, Long.SIZE - 2 - Long.numberOfLeadingZeros(gaps[i - 1])));
        }
        long adjusted = border;
        for (int i = k - 1; i >= 0; i--) {
            adjusted += gaps[i];
            setAdjustedCount(site, order[i], adjusted);
        }
        for (int i = k; i < order.length; i++) {
            setAdjustedCount(site, order[i], border + gaps[k - 1] - gaps[i]);
        }
    }

    /** Returns an empty message for each site. */
    private BitWriter[] createMessages() {
        return Stream.generate(BitWriter::new).limit(siteCount).toArray(BitWriter[]::new);
    }

    private void setAdjustedCount(int site, int key, long adjusted) {
        long offset = adjusted - counts.counts[site][key];
        coordinatorValues[key] -= (offset - offsets[site][key]) * keyCount;
        offsets[site][key] = offset;
    }
}
