package io.edgetopk.protocol.certificate;

/**
 * The constraints on one entry.
 *
 * @param predecessor handle of the entry that must stay ahead of this one, or {@link #NO_PREDECESSOR}
 * @param slack how much this entry may gain on its predecessor, relative to their anchors
 */
public record Rule(Guard guard, int predecessor, long slack) {
    public static final int NO_PREDECESSOR = 0;
    public static final Rule LOCAL = new Rule(Guard.LOCAL, NO_PREDECESSOR, 0);
}
