package io.edgetopk.protocol.certificate;

/**
 * The values that a report can give for an entry: its estimate plus any number of steps, within {@code 0..total}. The step is odd, so
 * each value stands for the counts within the rounding error to either side.
 */
record CountGrid(long estimate, long step, long total) {
    static CountGrid of(Certificate draft, Entry entry) {
        return of(draft, entry, draft.getRoundingError(entry));
    }

    static CountGrid of(Certificate draft, Entry entry, long roundingError) {
        return new CountGrid(
                draft.getEstimate(entry),
                2 * roundingError + 1,
                draft.coverage().total());
    }

    /** Returns the value that stands for {@code count}. */
    long round(long count) {
        return toCount(toNearestSteps(count - estimate));
    }

    long toNearestSteps(long residual) {
        return step == 1 ? residual : Math.floorDiv(residual + step / 2, step);
    }

    /** Returns the steps of {@code value}, a result of {@link #round}. It rounds away from the estimate, because 0 and the total can lie between two steps. */
    long toSteps(long value) {
        long residual = value - estimate;
        return step == 1 ? residual : Long.signum(residual) * ((Math.abs(residual) + step - 1) / step);
    }

    /** Without rounding, a value out of range is left for the certificate to reject. */
    long toCount(long steps) {
        return step == 1 ? estimate + steps : Math.max(0, Math.min(total, estimate + steps * step));
    }

    /** Returns the least count that {@code steps} stands for. */
    long getCellStart(long steps) {
        return estimate + steps * step - step / 2;
    }

    /** Returns the number of bits that tell the counts of one step apart. */
    int getCellWidthBits() {
        return Long.SIZE - Long.numberOfLeadingZeros(step - 1);
    }

    /** Returns the deviation, in steps, of the value of a count with {@code variance}. The rounding adds a twelfth of a squared step. */
    double getDeviationInSteps(double variance) {
        return Math.sqrt(step == 1 ? variance : variance / ((double) step * step) + 1.0 / 12);
    }
}
