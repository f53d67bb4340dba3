package io.edgetopk.protocol.site;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.Locators;
import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.ranking.EventCounts;
import java.util.List;
import java.util.Optional;

/**
 * The exact counts of one ranking over the events that {@link #getCoverage()} describes. A count is a sum of weights.
 *
 * <p>A cut does not change while ingest continues. It is read by one thread at a time, and stays valid until the
 * ranking's next cut is sealed, which is normally one tick later but can be hours later.
 */
public interface Cut {
    /**
     * The result of {@link #findLargest}.
     *
     * @param keys by descending count, none below {@code maxOmittedCount}
     * @param maxOmittedCount no other key has a larger count. It is at least the query's threshold.
     * @param tiesInKeyOrder true if {@code keys} is a prefix of the list of all keys in {@link KeyCount#RANKING_ORDER}
     */
    record LargestKeys(List<KeyCount> keys, long maxOmittedCount, boolean tiesInKeyOrder) {}

    /**
     * The result of {@link #findGrown}.
     *
     * @param keys in any order
     * @param dormantCount about how many dormant keys have grown, whether or not beyond their offsets
     */
    record GrownKeys(List<KeyCount> keys, int dormantCount) {
        public static final GrownKeys NONE = new GrownKeys(List.of(), 0);

        /** Returns the result for {@code grown}, which has every grown key above the threshold or the offsets' floor. */
        public static GrownKeys select(List<KeyCount> grown, long threshold, Offsets offsets) {
            return new GrownKeys(
                    grown.stream()
                            .filter(key -> key.count() > offsets.getLimit(key.key(), threshold))
                            .toList(),
                    (int) grown.stream()
                            .filter(key -> offsets.find(key.key()) != Offsets.NONE)
                            .count());
        }
    }

    /**
     * The result of {@link #findByLocators}.
     *
     * @param keys names with events, in any order
     * @param maxOmittedCount no other name with one of the locators has a larger count
     */
    record LocatedKeys(List<KeyCount> keys, long maxOmittedCount) {}

    /** A read has failed, and the store can seal another cut. The site then starts a new session. */
    final class UnreadableException extends RuntimeException {
        private static final long serialVersionUID = 1;

        public UnreadableException(String message) {
            super(message);
        }
    }

    /** The offsets of the dormant keys. */
    interface Offsets {
        /** The result of {@link #find} for a key that is not dormant. */
        long NONE = -1;

        long find(Key key);

        int getKeyCount();

        /** Returns every key with its offset, in any order. */
        List<KeyCount> toList();

        /** Returns a lower bound on every offset. */
        long getFloor();

        /** Returns the offset of {@code key} if it is dormant, and otherwise {@code threshold}. */
        default long getLimit(Key key, long threshold) {
            long offset = find(key);
            return offset == NONE ? threshold : offset;
        }
    }

    long getWatermark();

    /** Returns which events the cut counts. The default describes unit weights over all time. */
    default Coverage getCoverage() {
        return Coverage.createAllTime(getWatermark());
    }

    /** Returns what became of the records that the cut covers. */
    default EventCounts getEventCounts() {
        return EventCounts.createComplete(getCoverage());
    }

    /** Returns true if a wrong clock may have put events on the wrong side of the window's start. */
    default boolean isMistimed() {
        return false;
    }

    /** Returns the exact count of {@code key}, or 0 if it has no event. */
    long getCount(Key key);

    /** Returns the count of each of {@code keys}, as one query. Called for all entries in every tick. */
    default long[] getCounts(List<Key> keys) {
        return keys.stream().mapToLong(this::getCount).toArray();
    }

    /**
     * Returns the largest keys whose count is greater than {@code threshold}: at most {@code limit}, and none after the
     * one with which their lengths reach {@code maxKeyBytes}.
     *
     * <p>Typically called in every tick with a few hundred results, so it must not scan all keys each time. The
     * threshold can be 0, and can fall at any time. A store that would need a long scan may return fewer keys with a
     * higher {@link LargestKeys#maxOmittedCount}, provided that it lowers that bound if the query is repeated.
     */
    LargestKeys findLargest(long threshold, int limit, long maxKeyBytes);

    /** Returns true if {@link #findByLocators} omits no key with events. That can change at any time. Called in every report. */
    default boolean findsLocators(Locators function) {
        return false;
    }

    /**
     * Returns the names that have one of {@code locators} under {@code function}. Called for all locators of a certificate in every
     * tick, so it must not scan all keys. The default knows none.
     */
    default LocatedKeys findByLocators(Locators function, List<Key> locators) {
        return new LocatedKeys(List.of(), getCoverage().total());
    }

    /**
     * Returns every key that has had an event since the cut with {@code previousProgress}, and whose count is greater than
     * its offset or, if it has none, than {@code threshold}. Other keys may be included. Returns nothing if there are more
     * than {@code limit}, or if the store cannot tell, which it must be able to only for the preceding cut.
     */
    default Optional<GrownKeys> findGrown(long previousProgress, long threshold, Offsets offsets, int limit) {
        return Optional.empty();
    }
}
