package io.edgetopk.protocol.certificate;

import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;

/** The Golomb codes of the counts that are not due: first counts and repairs. */
final class CountCodec {
    /** In place of the steps beyond the guard, this announces a count within it, as after a broken order rule. */
    private static final long INSIDE_CODE = 2;

    private final Certificate draft;

    CountCodec(Certificate draft) {
        this.draft = draft;
    }

    /** A count that has left its guard is coded by how far it is outside. The unit is the step of the rounding, and a jump also has its offset within that. */
    void writeCount(BitWriter writer, Entry entry, long count) {
        if (!entry.isReported()) {
            writer.writeUnsigned(count, DiffCodec.getOrder(draft.getPlannedBorder()));
            return;
        }
        CountGrid grid = CountGrid.of(draft, entry);
        boolean isJump = grid.step() > 1 && draft.getRoundingError(entry, count) == 0;
        long residual = isJump ? grid.toNearestSteps(count - grid.estimate()) : grid.toSteps(count);
        long guard = draft.getGuardWidth(entry);
        long minOutside = grid.toNearestSteps(guard + 1);
        double scale = getResidualScale(entry) / grid.step();
        long excess = Math.abs(residual) - minOutside;
        if (guard > 0) {
            long code = excess < 0 ? INSIDE_CODE : excess < INSIDE_CODE ? excess : excess + 1;
            writer.writeUnsigned(code, DiffCodec.getOrder((long) scale));
        }
        if (guard > 0 && excess >= 0) {
            writer.writeBoolean(residual < 0);
            if (isJump) {
                writer.writeBits(count - grid.getCellStart(residual), grid.getCellWidthBits());
            }
        } else {
            writer.writeResidual(residual, getDivisor(scale, guard > 0 ? minOutside : entry.getAnchorError()));
        }
    }

    long readCount(BitReader reader, Entry entry) {
        if (!entry.isReported()) {
            return reader.readUnsigned(DiffCodec.getOrder(draft.getPlannedBorder()));
        }
        CountGrid grid = CountGrid.of(draft, entry);
        long guard = draft.getGuardWidth(entry);
        long minOutside = grid.toNearestSteps(guard + 1);
        double scale = getResidualScale(entry) / grid.step();
        long code = guard > 0 ? reader.readUnsigned(DiffCodec.getOrder((long) scale)) : INSIDE_CODE;
        if (code == INSIDE_CODE) {
            return grid.toCount(
                    reader.readResidual(getDivisor(scale, guard > 0 ? minOutside : entry.getAnchorError())));
        }
        long magnitude = minOutside + (code < INSIDE_CODE ? code : code - 1);
        long steps = reader.readBoolean() ? -magnitude : magnitude;
        return grid.step() > 1 && draft.isJump(entry, grid, steps)
                ? grid.getCellStart(steps) + reader.readBits(grid.getCellWidthBits())
                : grid.toCount(steps);
    }

    /** Returns the expected size of a residual: the noise of one tick and of an expired pane, or a change of rate. */
    private double getResidualScale(Entry entry) {
        double growth = draft.getGrowthPerTick(entry);
        double noise = Math.sqrt((growth + draft.getExpectedExpiry(entry)) * entry.dispersion());
        // A key without a guard is repaired only for a whole event.
        noise = draft.getGuardWidth(entry) == 0 ? Math.max(noise, entry.dispersion()) : noise;
        return entry.exactAllowance() > 0 ? Math.max(noise, Estimator.RISING_RATE_CHANGE * growth) : noise;
    }

    /** {@code range} is how far the count is known to scatter apart from its noise, in steps. */
    private static long getDivisor(double scale, long range) {
        long divisor = Math.round(Estimator.DIVISOR_DEVIATIONS * scale);
        return Math.max(Math.max(1, range / 2), Math.min(Coverage.MAX_PROGRESS, divisor));
    }
}
