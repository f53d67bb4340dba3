package io.edgetopk.workload.check;

import io.edgetopk.client.api.TopK;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** The true content of the sites' logs, as dense key IDs. */
public interface EventSource {
    /** Returns the number of leading events of {@code log} whose keys are known. */
    long getKnownEventCount(LogId log);

    /**
     * Writes the key IDs of the {@code count} known events that follow the first {@code position} events of {@code log}
     * to the start of {@code keyIds}. Calls for different logs may be concurrent.
     */
    void readKeyIds(LogId log, long position, int[] keyIds, int count);

    /**
     * Replaces the key IDs that {@link #readKeyIds} wrote by those that the ranking counts, or by a negative value for an
     * event that it does not count, and writes the events' weights.
     */
    default void projectEvents(LogId log, long position, int[] keyIds, long[] weights, int count) {
        Arrays.fill(weights, 0, count, 1);
    }

    /** Returns the events that {@code site}'s entry in an answer covers, or nothing if their times are unknown. */
    default Optional<EventRange> findRange(TopK.Site site) {
        return Optional.of(new EventRange(Math.min(site.first() - 1, site.watermark()), site.watermark()));
    }

    /** Returns the keys in {@code range} that have no ID, because they occur once, and whose count reaches {@code minCount}. */
    default List<Oracle.KeyCount> findSingleUseKeys(LogId log, EventRange range, long minCount) {
        return List.of();
    }

    /** Returns the exclusive upper bound of the IDs of the known events' keys. */
    int getKeyIdLimit();

    String getKey(int keyId);
}
