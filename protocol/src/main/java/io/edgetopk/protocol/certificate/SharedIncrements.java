package io.edgetopk.protocol.certificate;

import io.edgetopk.protocol.Key;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.floats.FloatArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;

/**
 * What the keys have gained between two cuts, as far as a report has stated it. Rankings with the same key, filter and
 * weight gain the same in any window, so the report states it once. This only predicts: no bound depends on it.
 *
 * <p>A rounded count shows its increment with an error. The increment is the mean of all such observations, weighted by their
 * precision, so each ranking pays only for the precision that it adds.
 */
final class SharedIncrements {
    static final int NONE = -1;

    /** Late events miss the shorter of two windows, and filters overlap. Diffs share while they have this part of each other's weight. */
    private static final double MIN_WEIGHT_RATIO = 0.75;

    /** The number of each key's increment, which is its index in the lists. */
    private final Object2IntOpenHashMap<Key> numbers = new Object2IntOpenHashMap<>();

    private final LongArrayList weights = new LongArrayList();
    private final DoubleArrayList variances = new DoubleArrayList();
    private final FloatArrayList dispersions = new FloatArrayList();

    SharedIncrements() {
        numbers.defaultReturnValue(NONE);
    }

    /** Returns true if both diffs cover the same records, and count about the same of them. */
    static boolean coversSimilarEvents(DiffLayout first, DiffLayout second) {
        long firstWeight = first.getNewEvents().weight();
        long secondWeight = second.getNewEvents().weight();
        return first.base.watermark() == second.base.watermark()
                && first.draft.watermark() == second.draft.watermark()
                && Math.min(firstWeight, secondWeight) > MIN_WEIGHT_RATIO * Math.max(firstWeight, secondWeight);
    }

    boolean isEmpty() {
        return weights.isEmpty();
    }

    void clear() {
        numbers.clear();
        weights.clear();
        variances.clear();
        dispersions.clear();
    }

    /** Makes these the increments of a diff that adds {@code ratio} times the weight, as if events were added or omitted at random. */
    void scale(double ratio) {
        for (int number = 0; ratio != 1 && number < weights.size(); number++) {
            double change = (ratio - 1) * getWeight(number);
            weights.set(number, getWeight(number) + Math.round(change));
            variances.set(number, getVariance(number) + Math.abs(change) * dispersions.getFloat(number));
        }
    }

    /** Returns the number of the increment of {@code key}, or {@link #NONE}. */
    int find(Key key) {
        return numbers.getInt(key);
    }

    long getWeight(int number) {
        return weights.getLong(number);
    }

    double getVariance(int number) {
        return variances.getDouble(number);
    }

    /** Records that the key of {@code entry} has gained about {@code weight}. {@code number} is the result of {@link #find}. */
    void addObservation(int number, Entry entry, long weight, double variance) {
        if (number == NONE) {
            numbers.put(entry.key(), weights.size());
            weights.add(weight);
            variances.add(variance);
            dispersions.add(entry.dispersion());
        } else if (getVariance(number) + variance == 0) {
            weights.set(number, weight);
        } else {
            double retained = variance / (variance + getVariance(number));
            weights.set(number, weight + Math.round(retained * (getWeight(number) - weight)));
            variances.set(number, retained * getVariance(number));
        }
    }
}
