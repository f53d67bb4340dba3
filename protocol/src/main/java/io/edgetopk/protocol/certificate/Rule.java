package io.edgetopk.protocol.certificate;

/**
 * The constraints on one entry.
 *
 * @param guard the {@link SlackLevel} by which the count may differ from its estimate
 * @param predecessor handle of the entry that must stay ahead of this one, or {@link #NO_PREDECESSOR} if the guards
 *     keep the order by themselves
 * @param slack the {@link SlackLevel} by which this entry may gain on its predecessor, relative to their estimates
 */
public record Rule(int guard, int predecessor, int slack) {
    public static final int NO_PREDECESSOR = 0;
    public static final Rule LOCAL = new Rule(SlackLevel.LOCAL, NO_PREDECESSOR, 0);

    /** Version 2: asks the site to make the key dormant, so that its bound stays tight even below the border. */
    public static final Rule DORMANT = new Rule(SlackLevel.LOCAL, NO_PREDECESSOR, 1);
}
