package io.edgetopk.protocol.certificate;

import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;

/**
 * The encoding of the exact counts of one report, each as its residual in a code that fits the key's deviation.
 *
 * <p>Drift and bursts make residuals larger than noise does, by a similar factor for most keys. So in version 2 the code
 * adapts to the residuals that precede it in the report.
 */
final class CountCodec {
    /** The mean magnitude of a normal variate, in deviations. */
    private static final double NORMAL_MEAN_MAGNITUDE = 0.8;

    private final Certificate draft;
    private double scaleFactor = 1;
    private int sampleCount = Estimator.SCALE_PRIOR_SAMPLES;

    CountCodec(Certificate draft) {
        this.draft = draft;
    }

    /** A count that has left its guard is coded by how far it is outside. */
    void writeCount(BitWriter writer, Entry entry, long count) {
        if (!entry.isReported()) {
            writer.writeUnsigned(count, DiffCodec.getOrder(draft.getPlannedBorder()));
            return;
        }
        long residual = count - draft.getEstimate(entry);
        long guard = draft.getGuardWidth(entry);
        double scale = getResidualScale(entry);
        boolean outside = guard > 0 && Math.abs(residual) > guard;
        if (guard > 0) {
            writer.writeBoolean(outside);
        }
        if (outside) {
            writer.writeBoolean(residual < 0);
            writer.writeUnsigned(Math.abs(residual) - guard - 1, DiffCodec.getOrder((long) scale));
        } else {
            writer.writeResidual(residual, getDivisor(scale, guard));
            adaptScale(residual, scale, guard);
        }
    }

    long readCount(BitReader reader, Entry entry) {
        if (!entry.isReported()) {
            return reader.readUnsigned(DiffCodec.getOrder(draft.getPlannedBorder()));
        }
        long guard = draft.getGuardWidth(entry);
        double scale = getResidualScale(entry);
        if (guard > 0 && reader.readBoolean()) {
            int sign = reader.readBoolean() ? -1 : 1;
            return draft.getEstimate(entry)
                    + sign * (guard + 1 + reader.readUnsigned(DiffCodec.getOrder((long) scale)));
        }
        long residual = reader.readResidual(getDivisor(scale, guard));
        adaptScale(residual, scale, guard);
        return draft.getEstimate(entry) + residual;
    }

    /** Returns the expected size of a residual: the noise of one tick and of an expired pane, or a change of rate. */
    private double getResidualScale(Entry entry) {
        double growth = draft.getGrowthPerTick(entry);
        double noise = Math.sqrt((growth + draft.getExpectedExpiry(entry)) * entry.dispersion());
        return entry.exactAllowance() > 0 ? Math.max(noise, Estimator.RISING_RATE_CHANGE * growth) : noise;
    }

    private long getDivisor(double scale, long guard) {
        long divisor = Math.round(Estimator.DIVISOR_DEVIATIONS * scale * scaleFactor);
        return Math.max(Math.max(1, guard / 2), Math.min(Coverage.MAX_PROGRESS, divisor));
    }

    private void adaptScale(long residual, double scale, long guard) {
        if (draft.formatVersion() > 1 && guard == 0 && scale >= 1) {
            double sample = Math.abs(residual) / (NORMAL_MEAN_MAGNITUDE * scale);
            sampleCount = Math.min(Estimator.SCALE_MAX_SAMPLES, sampleCount + 1);
            scaleFactor += (Math.min(sample, Estimator.SCALE_MAX_STEP * scaleFactor) - scaleFactor) / sampleCount;
        }
    }
}
