package io.edgetopk.site.storage.count;

import io.edgetopk.site.storage.disk.ByteReader;
import io.edgetopk.site.storage.disk.ByteWriter;

/**
 * The starts at which a window's counts cannot be trusted. A wrong clock has moved events within the times {@code
 * mistimedFromMs..mistimedUntilMs}, which matters only while the start divides that range. Events that are
 * missing up to some time have the same effect as a range from 0 to that time.
 *
 * @param overflowEndMs events before this time were left out, because the total would have passed its limit
 */
public record WindowDamage(long mistimedFromMs, long mistimedUntilMs, long overflowEndMs) {
    public static final WindowDamage NONE = new WindowDamage(0, 0, 0);

    public WindowDamage {
        if (mistimedFromMs < 0 || mistimedUntilMs < mistimedFromMs || overflowEndMs < 0) {
            throw new IllegalArgumentException("mistimedFromMs=" + mistimedFromMs + " must be in 0.." + mistimedUntilMs
                    + ", and overflowEndMs=" + overflowEndMs + " must not be negative");
        }
    }

    public static WindowDamage readFrom(ByteReader input) {
        return new WindowDamage(input.readVarint(), input.readVarint(), input.readVarint());
    }

    public void writeTo(ByteWriter output) {
        output.writeVarint(mistimedFromMs);
        output.writeVarint(mistimedUntilMs);
        output.writeVarint(overflowEndMs);
    }

    boolean isMistimedAt(long windowStartMs) {
        return mistimedFromMs < windowStartMs && windowStartMs <= mistimedUntilMs;
    }

    boolean hasOverflowAt(long windowStartMs) {
        return windowStartMs < overflowEndMs;
    }

    /** Returns the damage of both, without a range that {@code windowStartMs} has passed. */
    public WindowDamage add(WindowDamage other, long windowStartMs) {
        long untilMs = Math.max(mistimedUntilMs, other.mistimedUntilMs);
        long fromMs = untilMs;
        for (WindowDamage damage : new WindowDamage[] {this, other}) {
            if (damage.mistimedUntilMs > 0 && damage.mistimedUntilMs >= windowStartMs) {
                fromMs = Math.min(fromMs, damage.mistimedFromMs);
            }
        }
        return new WindowDamage(fromMs, untilMs, Math.max(overflowEndMs, other.overflowEndMs));
    }
}
