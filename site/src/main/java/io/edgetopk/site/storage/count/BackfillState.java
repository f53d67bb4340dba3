package io.edgetopk.site.storage.count;

import io.edgetopk.site.storage.disk.ByteReader;
import io.edgetopk.site.storage.disk.ByteWriter;

/**
 * What a ranking that is filled from the retained records knows of the positions before its {@code first}.
 *
 * @param fromMs the backfill ends when none of them can have this time or a later one
 * @param priorTimeMs none of them has a later time
 * @param lateAfterMs a batch that is later than this has followed the ranking's creation
 * @param lateUntilMs the time of the last such batch before the adoption of a window, or 0 if there is none
 */
public record BackfillState(long fromMs, long priorTimeMs, long lateAfterMs, long lateUntilMs) {
    /** {@code priorTimeMs} exceeds the time of the last batch by less than this. */
    private static final long TIME_RESOLUTION_MS = 1000;

    public static BackfillState readFrom(ByteReader input) {
        return new BackfillState(input.readVarint(), input.readVarint(), input.readVarint(), input.readVarint());
    }

    public void writeTo(ByteWriter output) {
        output.writeVarint(fromMs);
        output.writeVarint(priorTimeMs);
        output.writeVarint(lateAfterMs);
        output.writeVarint(lateUntilMs);
    }

    BackfillState withPriorTime(long timeMs) {
        return new BackfillState(fromMs, timeMs, lateAfterMs, lateUntilMs);
    }

    /** Returns the part of a late adoption that the backfill has not repaired yet. */
    WindowDamage getRemainingDamage() {
        return priorTimeMs - lateAfterMs >= TIME_RESOLUTION_MS
                ? new WindowDamage(0, Math.min(lateUntilMs, priorTimeMs), 0)
                : WindowDamage.NONE;
    }
}
