package io.edgetopk.simulator.faults;

import static io.edgetopk.simulator.faults.RandomChoices.drawChance;
import static io.edgetopk.simulator.faults.RandomChoices.drawElement;
import static io.edgetopk.simulator.faults.RandomChoices.drawLogUniform;

import io.edgetopk.protocol.Key;
import io.edgetopk.simulator.check.Event;
import io.edgetopk.simulator.core.Clock;
import io.edgetopk.simulator.core.Scheduler;
import io.edgetopk.site.storage.EventBatch;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/** The keys of one simulation, and the distribution of its events. Streams are small and chosen to be awkward. */
final class EventStreams {
    enum Shape {
        /** Zipf, the same at all sites. */
        SKEWED,
        /** Zipf, with a different order at each site. */
        REGIONAL,
        /** Zipf, and the most popular keys are replaced every few seconds. */
        SHIFTING,
        /** A few keys with similar, steady rates. Now and then one of them briefly takes events from its neighbour. */
        CLOSE_RACE,
        /** Every key is equally likely. */
        FLAT,
        /** The keys in turn across all sites, so that nearly all totals are tied. */
        ROUND_ROBIN,
        /** Each site's most popular keys are its own, and keys that are small everywhere have the largest totals. */
        SMALL_EVERYWHERE,
        /** Half skewed, and half keys that have hardly been seen before. */
        NEW_KEYS,
        /** Each key is popular for under a second, like a video segment, and then has a rare late event. */
        SEGMENTS
    }

    /** Short keys of these characters are often prefixes of each other, and sort differently as bytes and as UTF-16. */
    private static final List<String> CHARACTERS = List.of("a", "b", "B", " ", "/", "\u00e9", "\uff5e", "\ud83d\ude00");

    private static final List<Shape> CONTENDED_SHAPES = List.of(Shape.FLAT, Shape.ROUND_ROBIN, Shape.SEGMENTS);

    private static final int MIN_CONTENDER_COUNT = 150;
    private static final int MAX_KEY_COUNT = 1_500;
    private static final int MAX_LATENESS_MS = 60_000;
    private static final int GROUP_SIZE = 5;
    private static final int RACE_KEY_COUNT = 8;
    private static final long SEGMENT_INTERVAL_US = 150_000;

    private final RandomGenerator random;
    private final Shape shape;
    private final List<Key> keys;
    private final long shiftIntervalUs;
    private final double lateShare;
    private final long maxWeight;
    private int eventCount;

    /** With {@code hasManyContenders}, hundreds of keys have similar counts and rare events, as dormant keys do. */
    EventStreams(RandomGenerator random, boolean hasManyContenders, String keyPrefix) {
        this.random = random;
        shape = drawElement(random, hasManyContenders ? CONTENDED_SHAPES : List.of(Shape.values()));
        shiftIntervalUs = random.nextLong(1, 10) * Scheduler.SECOND_US;
        lateShare = drawElement(random, List.of(0.0, 0.05, 0.5));
        maxWeight = 1L << random.nextInt(41);
        int keyCount = drawLogUniform(random, hasManyContenders ? MIN_CONTENDER_COUNT : 2, MAX_KEY_COUNT);
        Set<Key> distinct = new LinkedHashSet<>();
        while (distinct.size() < keyCount) {
            distinct.add(drawKey(keyPrefix));
        }
        keys = List.copyOf(distinct);
    }

    List<Key> getKeys() {
        return keys;
    }

    /** Returns the next event at {@code siteIndex}, which gives its batch {@code batchTimeMs}. Some arrive late, and state their true time. */
    Event drawEvent(int siteIndex, long nowUs, long batchTimeMs) {
        boolean isLate = drawChance(random, lateShare);
        long trueTimeMs = Clock.toTrueEpochMs(nowUs) - (isLate ? drawLogUniform(random, 1, MAX_LATENESS_MS) : 0);
        long timeMs = isLate ? Math.min(trueTimeMs, batchTimeMs) : batchTimeMs;
        long weight = switch (random.nextInt(10)) {
            case 0 -> EventBatch.FILTERED;
            case 1 -> EventBatch.SKIPPED;
            default -> random.nextLong(maxWeight + 1);
        };
        return new Event(drawKeyId(siteIndex, nowUs), timeMs, trueTimeMs, weight);
    }

    private int drawKeyId(int siteIndex, long nowUs) {
        int rank = drawLogUniform(random, 1, keys.size()) - 1;
        long id = switch (shape) {
            case SKEWED -> rank;
            case REGIONAL -> rank + (long) GROUP_SIZE * siteIndex;
            case SHIFTING -> rank + GROUP_SIZE * (nowUs / shiftIntervalUs);
            case CLOSE_RACE -> drawCloseRace(nowUs);
            case FLAT -> random.nextInt(keys.size());
            case ROUND_ROBIN -> eventCount++;
            case SMALL_EVERYWHERE ->
                random.nextInt(GROUP_SIZE) + (drawChance(random, 0.3) ? 0L : GROUP_SIZE * (siteIndex + 1L));
            case NEW_KEYS -> random.nextBoolean() ? rank : eventCount++;
            case SEGMENTS ->
                nowUs / SEGMENT_INTERVAL_US + (drawChance(random, 0.01) ? rank : random.nextInt(GROUP_SIZE));
        };
        return (int) (id % keys.size());
    }

    private int drawCloseRace(long nowUs) {
        int rank = Math.min(random.nextInt(RACE_KEY_COUNT), random.nextInt(2 * RACE_KEY_COUNT));
        long period = nowUs / shiftIntervalUs;
        boolean disturbed = period % 3 == 2 && rank == period % RACE_KEY_COUNT;
        return disturbed && random.nextBoolean() ? rank + 1 : rank;
    }

    private Key drawKey(String prefix) {
        var text = new StringBuilder(prefix);
        for (int i = drawLogUniform(random, 1, 12); i > 0; i--) {
            text.append(drawElement(random, CHARACTERS));
        }
        Key key = Key.of(text.toString());
        return drawChance(random, 0.001) ? Key.of(text + "x".repeat(Key.MAX_LENGTH - key.getLength())) : key;
    }

    @Override
    public String toString() {
        return shape + " over " + keys.size() + " keys";
    }
}
