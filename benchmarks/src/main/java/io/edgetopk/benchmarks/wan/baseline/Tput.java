package io.edgetopk.benchmarks.wan.baseline;

import io.edgetopk.benchmarks.wan.traffic.Traffic;
import io.edgetopk.protocol.codec.BitWriter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * Cao and Wang's three-phase one-shot algorithm, repeated in every tick.
 *
 * <p>It is improved in three ways: sites push phase 1 without a request, the threshold of phase 2 is proportional to
 * the size of the site, and a key that a site also sent in the previous tick costs one bit instead of a handle.
 */
final class Tput extends AbstractBaseline {

    private final CountEncoding encoding;
    private final long[] localKthCounts;
    private BitSet[] previouslySent;
    private BitSet[] sent;
    private final long[] partialSums;

    Tput(Traffic traffic) {
        super(traffic);
        encoding = new CountEncoding(traffic);
        localKthCounts = new long[siteCount];
        previouslySent = createKeySets();
        sent = createKeySets();
        partialSums = new long[keyCount];
    }

    @Override
    public String getName() {
        return "TPUT";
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
        return rank(Arrays.stream(candidates), partialSums);
    }

    private void collectLocalRankings() {
        for (int site = 0; site < siteCount; site++) {
            long[] counts = traffic.getCounts(site);
            long floor = localKthCounts[site];
            int[] ranking = rank(IntStream.range(0, keyCount).filter(key -> counts[key] >= floor), counts);
            localKthCounts[site] = ranking.length == k ? counts[ranking[k - 1]] : 0;
            sendUp(encodeCounts(site, ranking));
        }
    }

    /** Returns, for each key, an upper bound of the counts that were not sent. */
    private long[] collectCountsAboveThreshold() {
        // Each bound is strictly below the site's part of the k-th sum, so a key that nobody sent cannot even tie.
        double share = (double) findKthPartialSum() / Math.max(1, sumWatermarks());
        var bounds = new long[keyCount];
        long boundSum = 0;
        for (int site = 0; site < siteCount; site++) {
            long bound = Math.max(0, (long) (share * traffic.getWatermark(site)) - 1);
            long[] counts = traffic.getCounts(site);
            BitSet sentKeys = sent[site];
            sendDown(createShareMessage());
            sendUp(encodeCounts(
                    site,
                    IntStream.range(0, keyCount)
                            .filter(key -> counts[key] > bound && !sentKeys.get(key))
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
                sendDown(encodeKeys(site, missing));
                sendUp(addCounts(new BitWriter(), site, missing));
            }
        }
    }

    private BitWriter encodeCounts(int site, int[] keys) {
        return addCounts(encodeKeys(site, keys), site, keys);
    }

    private BitWriter encodeKeys(int site, int[] keys) {
        var message = new BitWriter();
        for (int key : keys) {
            if (previouslySent[site].get(key)) {
                message.writeBoolean(true);
            } else {
                encoding.writeKey(message, site, key);
            }
        }
        return message;
    }

    /** Adds the counts of {@code keys} to the partial sums and to {@code message}. */
    private BitWriter addCounts(BitWriter message, int site, int[] keys) {
        for (int key : keys) {
            encoding.writeCount(message, site, key);
            partialSums[key] += traffic.getCounts(site)[key];
            sent[site].set(key);
        }
        return message;
    }

    private long findKthPartialSum() {
        int[] ranking = rank(IntStream.range(0, keyCount), partialSums);
        return ranking.length == k ? partialSums[ranking[k - 1]] : 0;
    }

    private BitSet[] createKeySets() {
        var sets = new BitSet[siteCount];
        Arrays.setAll(sets, site -> new BitSet());
        return sets;
    }
}
