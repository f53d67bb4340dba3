package io.edgetopk.protocol.certificate;

import io.edgetopk.protocol.Key;
import org.jspecify.annotations.Nullable;

/**
 * What a site states about the keys that its capacity or its link keeps it from sending.
 *
 * @param raisedBorder the border, if the site could not track every key above the planned one; otherwise 0
 * @param tieKey if not null, an untracked key that sorts before it has a count below the raised border
 * @param dormantExcess by how much the count of a dormant key may exceed its offset
 * @param growing true if new keys arrive faster than the link could carry them
 * @param isMemoryFull true if the site's own heap allows no further entry, whatever the plan's capacity
 */
public record Backlog(
        long raisedBorder, @Nullable Key tieKey, long dormantExcess, boolean growing, boolean isMemoryFull) {
    public static final Backlog NONE = new Backlog(0, null, 0, false);

    public Backlog(long raisedBorder, @Nullable Key tieKey, long dormantExcess, boolean growing) {
        this(raisedBorder, tieKey, dormantExcess, growing, false);
    }

    public boolean isEmpty() {
        return raisedBorder == 0 && dormantExcess == 0;
    }
}
