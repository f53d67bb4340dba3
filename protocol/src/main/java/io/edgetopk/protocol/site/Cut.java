package io.edgetopk.protocol.site;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import java.util.List;

/**
 * The exact counts of a site's first {@link #getWatermark()} saved events.
 *
 * <p>A cut does not change while ingest continues. It stays valid until the next {@link SiteLog#sealCut()}, which is
 * normally one tick later but can be minutes or hours later.
 */
public interface Cut {
    long getWatermark();

    /** Returns the exact count of {@code key}, or 0 if it has no event. Called for every tracked key in every tick. */
    long getCount(Key key);

    /**
     * Returns the keys whose count is greater than {@code threshold}, by descending count, truncated to {@code limit}.
     * The order of equal counts is unspecified.
     *
     * <p>Called in every tick, typically with a few hundred results, so it must not scan all keys each time. The
     * threshold is 0 before the first plan, and it can fall at any time.
     */
    List<KeyCount> findLargest(long threshold, int limit);
}
