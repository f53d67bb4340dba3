package io.edgetopk.protocol.certificate;

import org.jspecify.annotations.Nullable;

/**
 * The constraints on one entry.
 *
 * @param guard the {@link SlackLevel} by which the count may differ from its estimate
 * @param predecessor handle of the entry that must stay ahead of this one, or {@link #NO_PREDECESSOR} if the guards
 *     keep the order by themselves
 * @param slack the {@link SlackLevel} by which this entry may gain on its predecessor, relative to their estimates; for an
 *     unwatched key, the level of its {@link #getHeadroom headroom}; for a watched one without a predecessor, 1 if it {@link #requestsNames}
 */
public record Rule(int guard, int predecessor, int slack) {
    public static final int NO_PREDECESSOR = 0;
    public static final Rule LOCAL = new Rule(SlackLevel.LOCAL, NO_PREDECESSOR, 0);

    /** Asks the site to make the key dormant with its count as the offset, so that its bound stays tight even below the border. */
    public static final Rule DORMANT = new Rule(SlackLevel.LOCAL, NO_PREDECESSOR, 1);

    /** The headroom of the highest level is the count divided by 2 to this power, and each level below halves it. */
    private static final int MIN_HEADROOM_SHIFT = 3;

    /** Like {@link #DORMANT}, but the offset exceeds the count by up to {@code maxHeadroomRatio} of it. */
    public static Rule createDormant(double maxHeadroomRatio) {
        int level = SlackLevel.MAX + Math.min(0, Math.getExponent(maxHeadroomRatio) + MIN_HEADROOM_SHIFT);
        return new Rule(SlackLevel.LOCAL, NO_PREDECESSOR, Math.max(DORMANT.slack, level));
    }

    /** A record's own method runs on method handles, which are slow until compiled, as they are in a new leader. */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Rule rule
                && guard == rule.guard
                && predecessor == rule.predecessor
                && slack == rule.slack;
    }

    @Override
    public int hashCode() {
        return 31 * (31 * guard + predecessor) + slack;
    }

    /** Returns the rule that watches a locator with {@code guard}, and {@link #requestsNames}. */
    public static Rule createNameRequest(int guard) {
        return new Rule(guard, NO_PREDECESSOR, 1);
    }

    /** Returns true if the site should add an entry for each name under this locator that has events. */
    public boolean requestsNames() {
        return guard != SlackLevel.LOCAL && predecessor == NO_PREDECESSOR && slack > 0;
    }

    public boolean isDormant() {
        return guard == SlackLevel.LOCAL && predecessor == NO_PREDECESSOR && slack > 0;
    }

    /** Returns by how much the offset exceeds {@code count} under a rule that {@link #isDormant}. */
    public long getHeadroom(long count) {
        return equals(DORMANT) ? 0 : count >> (SlackLevel.MAX - slack + MIN_HEADROOM_SHIFT);
    }
}
