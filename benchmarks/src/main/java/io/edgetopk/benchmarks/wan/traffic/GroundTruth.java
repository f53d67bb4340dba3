package io.edgetopk.benchmarks.wan.traffic;

import java.util.BitSet;

/** The exact totals over one chosen cut of each site, and the check of a ranking against them. */
public final class GroundTruth {
    private final Catalogue catalogue;
    private final int k;
    private final long[][] siteCounts;
    private final long[] totals;

    public GroundTruth(Traffic traffic) {
        catalogue = traffic.getCatalogue();
        k = traffic.getSpec().k;
        siteCounts = new long[traffic.getSpec().siteCount][catalogue.getKeyCount()];
        totals = new long[catalogue.getKeyCount()];
    }

    /** Replaces the counts of {@code site}. */
    public void setCounts(int site, long[] counts) {
        long[] previous = siteCounts[site];
        for (int key = 0; key < totals.length; key++) {
            totals[key] += counts[key] - previous[key];
        }
        System.arraycopy(counts, 0, previous, 0, counts.length);
    }

    public long getTotal(int key) {
        return totals[key];
    }

    /**
     * Checks a ranking of key indexes.
     *
     * @throws IllegalStateException unless it is the top k by total descending, then by key ascending
     */
    public void checkRanking(int[] ranking) {
        var ranked = new BitSet(totals.length);
        for (int rank = 0; rank < ranking.length; rank++) {
            if (rank >= k || totals[ranking[rank]] == 0) {
                throw new IllegalStateException("unexpected rank=" + (rank + 1) + ": " + describe(ranking[rank]));
            }
            if (rank > 0) {
                checkOrder(ranking[rank - 1], ranking[rank]);
            }
            ranked.set(ranking[rank]);
        }
        for (int key = ranked.nextClearBit(0); key < totals.length; key = ranked.nextClearBit(key + 1)) {
            if (ranking.length == k) {
                checkOrder(ranking[k - 1], key);
            } else if (totals[key] > 0) {
                throw new IllegalStateException("ranking of length=" + ranking.length + " omits " + describe(key));
            }
        }
    }

    private void checkOrder(int first, int second) {
        if (totals[first] < totals[second]
                || (totals[first] == totals[second]
                        && catalogue.getKey(first).compareTo(catalogue.getKey(second)) >= 0)) {
            throw new IllegalStateException(describe(first) + " is ranked before " + describe(second));
        }
    }

    private String describe(int key) {
        return "key=" + catalogue.getKey(key) + " (total=" + totals[key] + ")";
    }
}
