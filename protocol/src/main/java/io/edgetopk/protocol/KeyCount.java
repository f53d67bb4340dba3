package io.edgetopk.protocol;

import java.util.Comparator;

/** A key with its exact count. */
public record KeyCount(Key key, long count) {
    /** Count descending, then key ascending. */
    public static final Comparator<KeyCount> RANKING_ORDER =
            Comparator.comparingLong(KeyCount::count).reversed().thenComparing(KeyCount::key);
}
