package io.edgetopk.protocol.certificate;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.Locators;

/**
 * The part of a plan that covers all keys of a site.
 *
 * @param borderShare the site tracks each key whose count exceeds this {@link FixedPointRatio} of its total
 * @param capacity the most entries that the site may track, in the units of {@link #getCapacityUnits}
 * @param holdCut true if the site must keep its cut until a later plan releases it
 * @param dormancyThreshold with more units than this, the site makes keys without events dormant; 0 for never
 * @param expiryLevel the widest {@link SlackLevel} of a count that is due in a report in which a pane expires
 * @param locatorBits the width of the cluster's locators
 */
public record Limits(
        long borderShare,
        int capacity,
        boolean holdCut,
        int dormancyThreshold,
        int expiryLevel,
        int locatorBits,
        LocatorMode locatorMode) {

    /** About what an entry takes in memory apart from its key. */
    public static final int BYTES_PER_UNIT = 128;

    /** A site visits each entry in every tick, and must finish within one. */
    public static final int MAX_CAPACITY = 500_000;

    public static final int MAX_KEY_UNITS = 1 + Key.MAX_LENGTH / BYTES_PER_UNIT;

    /** The first capacity for each rank. Skewed traffic takes about 3 entries a rank, and 10 with a regional crowd. */
    public static final int INITIAL_UNITS_PER_RANK = 16;

    /** Before a k-th count is known, each site sends this many times k of its largest keys. */
    public static final int FIRST_KEYS_PER_RANK = 3;
    /** Without a rule, a site gives a dormant key at most this part of the border as headroom. */
    public static final double MAX_HEADROOM_BORDER_RATIO = 0.125;

    public static final Limits NONE = new Limits(0, 0, false);

    /** Creates limits without dormant keys. */
    public Limits(long borderShare, int capacity, boolean holdCut) {
        this(borderShare, capacity, holdCut, 0, 0);
    }

    /** Creates limits without locators. */
    public Limits(long borderShare, int capacity, boolean holdCut, int dormancyThreshold, int expiryLevel) {
        this(borderShare, capacity, holdCut, dormancyThreshold, expiryLevel, Locators.MAX_BIT_COUNT, LocatorMode.OFF);
    }

    public Limits withLocators(int bitCount, LocatorMode mode) {
        return new Limits(borderShare, capacity, holdCut, dormancyThreshold, expiryLevel, bitCount, mode);
    }

    public boolean allowsLocators() {
        return locatorMode == LocatorMode.ON;
    }

    public Limits withExpiryLevel(int newExpiryLevel) {
        return new Limits(borderShare, capacity, holdCut, dormancyThreshold, newExpiryLevel, locatorBits, locatorMode);
    }

    public Limits withHeldCut(boolean holdsCut) {
        return new Limits(borderShare, capacity, holdsCut, dormancyThreshold, expiryLevel, locatorBits, locatorMode);
    }

    /** Returns the most capacity that a watch list leaves free for the keys that wait to become dormant. */
    public int getMaxReservedUnits() {
        return dormancyThreshold / 2;
    }

    /** Returns the most capacity that each of {@code siteCount} sites may have. */
    public static int divideCapacity(int maxTrackedEntries, int siteCount) {
        return Math.min(MAX_CAPACITY, maxTrackedEntries / Math.max(1, siteCount));
    }

    /** Returns the capacity that {@code key} takes. A long key takes more, so that capacity bounds memory. */
    public static int getCapacityUnits(Key key) {
        return 1 + key.getLength() / BYTES_PER_UNIT;
    }
}
