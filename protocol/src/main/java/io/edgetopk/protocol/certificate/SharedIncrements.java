package io.edgetopk.protocol.certificate;

import io.edgetopk.protocol.Key;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;

/**
 * What the keys have gained between two cuts, as far as a report has stated it. Rankings with the same key, filter and
 * weight gain the same in any window, so the report states it once. This only predicts: no bound depends on it.
 */
final class SharedIncrements {
    static final int NONE = -1;

    /** Late events can miss the shorter of two windows, so their growth may differ by this power of two less. */
    private static final int TOLERANCE_BITS = 6;

    /** The number of each key's increment, which is its index in the two lists. */
    private final Object2IntOpenHashMap<Key> numbers = new Object2IntOpenHashMap<>();

    private final LongArrayList weights = new LongArrayList();
    private final LongArrayList errors = new LongArrayList();

    SharedIncrements() {
        numbers.defaultReturnValue(NONE);
    }

    /** Returns true if {@code later} covers the same events as {@code first}, as far as their coverage shows. */
    static boolean coversSameEvents(DiffLayout first, DiffLayout later) {
        long added = later.getNewEvents().weight();
        return first.base.watermark() == later.base.watermark()
                && first.draft.watermark() == later.draft.watermark()
                && Math.abs(first.getNewEvents().weight() - added) <= added >> TOLERANCE_BITS;
    }

    void clear() {
        numbers.clear();
        weights.clear();
        errors.clear();
    }

    /** Returns the number of the increment of {@code key}, or {@link #NONE}. */
    int find(Key key) {
        return weights.isEmpty() ? NONE : numbers.getInt(key);
    }

    long getWeight(int number) {
        return weights.getLong(number);
    }

    /** Returns a bound on the rounding of both counts. */
    long getError(int number) {
        return errors.getLong(number);
    }

    /** {@code key} must have no increment yet. */
    void add(Key key, long weight, long error) {
        numbers.put(key, weights.size());
        weights.add(weight);
        errors.add(error);
    }
}
