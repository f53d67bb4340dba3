package io.edgetopk.benchmarks.wan.baseline;

import io.edgetopk.benchmarks.wan.traffic.KeyTable;
import io.edgetopk.benchmarks.wan.traffic.ModelledCut;
import io.edgetopk.benchmarks.wan.traffic.Projection;
import io.edgetopk.benchmarks.wan.traffic.Traffic;
import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.ranking.Window;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.stream.IntStream;

/** One ranking's counts at all sites in the current tick. Single-use keys are left out, so they cost a baseline nothing. */
final class RankingCounts {
    final String name;
    final Projection projection;
    final Window window;
    final int k;
    final int siteCount;
    final int keyCount;
    final KeyTable keys;

    /** By site and key index, and summed over the sites. */
    final long[][] counts;

    final long[] totals;

    private final Traffic traffic;
    private ModelledCut[] cuts;
    private ModelledCut[] previousCuts;
    private int[] trueRanking = new int[0];

    /** The sites must have the ranking, and the key table all keys of the run. */
    RankingCounts(Traffic traffic, String name, RankingDefinition definition, long nowEpochMs) {
        this.traffic = traffic;
        this.name = name;
        projection = Projection.of(definition.projection());
        window = definition.window();
        k = definition.k();
        keys = traffic.getKeyTable();
        siteCount = traffic.getSites().size();
        keyCount = keys.getIndexLimit();
        counts = new long[siteCount][keyCount];
        totals = new long[keyCount];
        cuts = previousCuts = sealCuts(nowEpochMs);
        for (int site = 0; site < siteCount; site++) {
            cuts[site].addCounts(1, counts[site]);
            cuts[site].addCounts(1, totals);
        }
    }

    void advanceTo(long nowEpochMs) {
        previousCuts = cuts;
        cuts = sealCuts(nowEpochMs);
        for (int site = 0; site < siteCount; site++) {
            cuts[site].addChanges(previousCuts[site], counts[site]);
            cuts[site].addChanges(previousCuts[site], totals);
        }
        trueRanking = rank(IntStream.range(0, keyCount), totals, k + 1);
    }

    /** Returns the first {@code length} keys of the true ranking, of which k + 1 are known. */
    int[] getTrueRanking(int length) {
        return Arrays.copyOf(trueRanking, Math.min(length, trueRanking.length));
    }

    /** Returns the first k of {@code candidates} by {@code values} descending and then by key, without zeros. */
    int[] rank(IntStream candidates, long[] values) {
        return rank(candidates, values, k);
    }

    ModelledCut getCut(int site) {
        return cuts[site];
    }

    Coverage getCoverage(int site) {
        return cuts[site].getCoverage();
    }

    Coverage getPreviousCoverage(int site) {
        return previousCuts[site].getCoverage();
    }

    long getTotal(int site) {
        return getCoverage(site).total();
    }

    long sumTotals() {
        return IntStream.range(0, siteCount).mapToLong(this::getTotal).sum();
    }

    /** Returns the weight that the site has added in this tick. */
    long getAddedWeight(int site) {
        return getCoverage(site).progress() - getPreviousCoverage(site).progress();
    }

    /** Returns the number of events that the site has counted in this tick. */
    long getAddedEventCount(int site) {
        return cuts[site].getEventCounts().counted()
                - previousCuts[site].getEventCounts().counted();
    }

    /** Returns the weight that has expired at the site in this tick. */
    long getExpiredWeight(int site) {
        return getAddedWeight(site)
                - (getTotal(site) - getPreviousCoverage(site).total());
    }

    /** Returns the weight that {@code key} has gained at the site in this tick. */
    long getIncrement(int site, int key) {
        return cuts[site].getIncrement(previousCuts[site], key);
    }

    long getPreviousCount(int site, int key) {
        return previousCuts[site].getCount(key);
    }

    /** Returns the weight of one request for {@code key}, which is also about the variance of its count over the mean. */
    double getEventWeight(int key) {
        return projection.isWeighted() ? (double) keys.getSize(key) : 1;
    }

    private int[] rank(IntStream candidates, long[] values, int limit) {
        int[] ranked = candidates.filter(key -> values[key] > 0).toArray();
        IntArrays.quickSort(
                ranked,
                (a, b) -> values[a] != values[b]
                        ? Long.compare(values[b], values[a])
                        : keys.getKey(a).compareTo(keys.getKey(b)));
        return IntArrays.trim(ranked, limit);
    }

    private ModelledCut[] sealCuts(long nowEpochMs) {
        return traffic.getSites().stream()
                .map(site -> site.sealCut(name, window.getStartMs(nowEpochMs), nowEpochMs))
                .toArray(ModelledCut[]::new);
    }
}
