package io.edgetopk.benchmarks.wan.baseline;

import io.edgetopk.protocol.codec.BitWriter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Cao and Wang's three-phase one-shot algorithm, repeated in every tick.
 *
 * <p>It is improved in three ways: sites push phase 1 without a request, the threshold of phase 2 is proportional to
 * the size of the site, and a key that a site also sent in the previous tick costs one bit instead of a handle.
 */
final class Tput implements Baseline {

    private final RankingCounts counts;
    private final Links links;
    private final int siteCount;
    private final int keyCount;
    private final int k;
    private final List<LinkEncoding> linkEncodings;
    private final CountEncoding encoding;
    private final long[] localKthCounts;
    private BitSet[] previouslySent;
    private BitSet[] sent;
    private final long[] partialSums;

    Tput(RankingCounts counts, Links links) {
        this.counts = counts;
        this.links = links;
        siteCount = counts.siteCount;
        keyCount = counts.keyCount;
        k = counts.k;
        linkEncodings = links.createEncodings();
        encoding = CountEncoding.create(counts, linkEncodings);
        localKthCounts = new long[siteCount];
        previouslySent = createKeySets();
        sent = createKeySets();
        partialSums = new long[keyCount];
    }

    @Override
    public int[] runTick() {
        previouslySent = sent;
        sent = createKeySets();
        Arrays.fill(partialSums, 0);
        collectLocalRankings();
        long[] bounds = collectCountsAboveThreshold();
        long kthSum = findKthPartialSum();
        int[] candidates = IntStream.range(0, keyCount)
                .filter(key -> partialSums[key] + bounds[key] >= kthSum && partialSums[key] > 0)
                .toArray();
        collectMissingCounts(candidates);
        return counts.rank(Arrays.stream(candidates), partialSums);
    }

    private void collectLocalRankings() {
        for (int site = 0; site < siteCount; site++) {
            long[] siteCounts = counts.counts[site];
            // Only a shortcut: the first k keys are above half of the previous k-th count, unless much has expired.
            long floor = localKthCounts[site] / 2;
            int[] ranking =
                    counts.rank(IntStream.range(0, keyCount).filter(key -> siteCounts[key] >= floor), siteCounts);
            if (ranking.length < k) {
                ranking = counts.rank(IntStream.range(0, keyCount), siteCounts);
            }
            localKthCounts[site] = ranking.length == k ? siteCounts[ranking[k - 1]] : 0;
            links.sendUp(site, encodeCounts(new BitWriter(), site, ranking));
        }
    }

    /** Returns, for each key, an upper bound of the counts that were not sent. */
    private long[] collectCountsAboveThreshold() {
        // Each bound is strictly below the site's part of the k-th sum, so a key that nobody sent cannot even tie.
        double share = (double) findKthPartialSum() / Math.max(1, counts.sumTotals());
        var bounds = new long[keyCount];
        long boundSum = 0;
        for (int site = 0; site < siteCount; site++) {
            long bound = Math.max(0, (long) (share * counts.getTotal(site)) - 1);
            long[] siteCounts = counts.counts[site];
            BitSet sentKeys = sent[site];
            links.sendDown(site, CountEncoding.createShareMessage());
            links.sendUp(
                    site,
                    encodeCounts(
                            new BitWriter(),
                            site,
                            IntStream.range(0, keyCount)
                                    .filter(key -> siteCounts[key] > bound && !sentKeys.get(key))
                                    .toArray()));
            boundSum += bound;
            sentKeys.stream().forEach(key -> bounds[key] -= bound);
        }
        for (int key = 0; key < keyCount; key++) {
            bounds[key] += boundSum;
        }
        return bounds;
    }

    private void collectMissingCounts(int[] candidates) {
        for (int site = 0; site < siteCount; site++) {
            BitSet sentKeys = sent[site];
            int[] missing =
                    Arrays.stream(candidates).filter(key -> !sentKeys.get(key)).toArray();
            if (missing.length > 0) {
                links.sendDown(site, encodeKeys(new BitWriter(), site, missing));
                links.sendUp(site, 0);
                sendCounts(site, missing);
            }
        }
    }

    private BitWriter encodeCounts(BitWriter message, int site, int[] keys) {
        sendCounts(site, keys);
        return encodeKeys(message, site, keys);
    }

    private BitWriter encodeKeys(BitWriter message, int site, int[] keys) {
        for (int key : keys) {
            if (previouslySent[site].get(key)) {
                message.writeBoolean(true);
            } else {
                linkEncodings.get(site).writeKey(message, key);
            }
        }
        return message;
    }

    /** Sends the counts of {@code keys}, and adds them to the partial sums. */
    private void sendCounts(int site, int[] keys) {
        for (int key : keys) {
            encoding.sendCount(site, key);
            partialSums[key] += counts.counts[site][key];
            sent[site].set(key);
        }
    }

    private long findKthPartialSum() {
        int[] ranking = counts.rank(IntStream.range(0, keyCount), partialSums);
        return ranking.length == k ? partialSums[ranking[k - 1]] : 0;
    }

    private BitSet[] createKeySets() {
        var sets = new BitSet[siteCount];
        Arrays.setAll(sets, site -> new BitSet());
        return sets;
    }
}
