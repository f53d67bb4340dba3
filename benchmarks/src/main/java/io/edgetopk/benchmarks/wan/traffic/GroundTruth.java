package io.edgetopk.benchmarks.wan.traffic;

import io.edgetopk.workload.check.Oracle;
import java.util.Arrays;
import java.util.List;

/** The exact totals over one chosen cut of each site. */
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
     * Checks a baseline's ranking of key indexes.
     *
     * @throws IllegalStateException unless it is the top k
     */
    public void checkRanking(int[] ranking) {
        List<String> actual = Arrays.stream(ranking)
                .mapToObj(key -> catalogue.getKey(key).toString())
                .toList();
        List<String> expected =
                computeRanking().stream().map(Oracle.KeyCount::key).toList();
        if (!actual.equals(expected)) {
            throw new IllegalStateException("ranking=" + actual + ", expected " + expected);
        }
    }

    /** Returns the top k of the current totals. */
    public List<Oracle.KeyCount> computeRanking() {
        return Oracle.selectLargest(totals, key -> catalogue.getKey(key).toString(), k);
    }
}
