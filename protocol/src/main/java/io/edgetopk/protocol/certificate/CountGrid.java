package io.edgetopk.protocol.certificate;

/** The values that a report can give for an entry: its estimate plus any number of steps, within {@code 0..total}. */
record CountGrid(long estimate, long step, long total) {
    static CountGrid of(Certificate draft, Entry entry) {
        return of(draft, entry, draft.getRoundingError(entry));
    }

    static CountGrid of(Certificate draft, Entry entry, long roundingError) {
        return new CountGrid(
                draft.getEstimate(entry),
                Math.max(1, 2 * roundingError),
                draft.coverage().total());
    }

    /** Rounds away from the estimate, because 0 and the total can lie between two steps. */
    long toSteps(long count) {
        long residual = count - estimate;
        return Long.signum(residual) * ((Math.abs(residual) + step - 1) >> Long.numberOfTrailingZeros(step));
    }

    /** Without rounding, a value out of range is left for the certificate to reject. */
    long toCount(long steps) {
        return step == 1 ? estimate + steps : Math.max(0, Math.min(total, estimate + steps * step));
    }
}
