package io.edgetopk.protocol.planner;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/** The totals of a {@link Forecast}'s keys at one tick, by their present index. */
final class Projection {
    /** Two constant totals are this uncertain, which keeps the density of their tie finite. */
    private static final double MIN_DEVIATION = 0.25;

    final int ticks;

    /** The range that remains without any slack: that of the borders and of the lost sites. */
    private final double[] lower;

    private final double[] upper;

    /** The standard deviation of each total. */
    private final double[] deviations;

    Projection(int ticks, int keyCount) {
        this.ticks = ticks;
        lower = new double[keyCount];
        upper = new double[keyCount];
        deviations = new double[keyCount];
    }

    void setTotal(int index, double lowerTotal, double upperTotal, double deviation) {
        lower[index] = lowerTotal;
        upper[index] = upperTotal;
        deviations[index] = deviation;
    }

    /** Returns the indexes by descending total. Equal totals keep their order. */
    int[] sortIndexes() {
        int[] indexes = new int[lower.length];
        Arrays.setAll(indexes, index -> index);
        IntArrays.mergeSort(indexes, (first, second) -> Double.compare(lower[second], lower[first]));
        return indexes;
    }

    double getBandLower(int index) {
        return lower[index] - Forecast.BAND_DEVIATIONS * deviations[index];
    }

    double getBandUpper(int index) {
        return upper[index] + Forecast.BAND_DEVIATIONS * deviations[index];
    }

    /** Returns the index with the {@code rank}-th largest {@link #getBandLower}, counting from 1. */
    int findIndexByBandLower(int rank) {
        double[] sorted = new double[lower.length];
        Arrays.setAll(sorted, this::getBandLower);
        Arrays.sort(sorted);
        int index = 0;
        while (getBandLower(index) != sorted[sorted.length - rank] && index + 1 < sorted.length) {
            index++;
        }
        return index;
    }

    /** Returns by how much the key at {@code first} is certain to lead that at {@code second}, apart from their slack. */
    double getLead(int first, int second) {
        return lower[first] - upper[second];
    }

    /** Returns the standard deviation of the difference of two totals. */
    double getDeviation(int first, int second) {
        return Math.sqrt(deviations[first] * deviations[first] + deviations[second] * deviations[second])
                + MIN_DEVIATION;
    }
}
