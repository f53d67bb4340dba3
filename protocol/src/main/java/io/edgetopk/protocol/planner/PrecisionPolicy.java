package io.edgetopk.protocol.planner;

import io.edgetopk.protocol.certificate.Limits;

/**
 * Chooses how precisely the sites report sums of weights. An exact one takes 20 bits or more, and the order needs only
 * enough to tell neighbors apart. Two totals that are within the rounding of each other cost a round.
 */
final class PrecisionPolicy {
    /**
     * Under Zipf's law the gap between neighbors is proportional to the age of the counts divided by k, and there are k
     * gaps. So this many times k squared, divided by the age in ticks, is the number of steps in a deviation that keeps
     * such rounds rare (journal/rounded-weights.md).
     */
    private static final double STEPS_PER_GAP = 10;

    private static final int MIN_BITS = 3;

    private PrecisionPolicy() {}

    /** Returns 0 for exact counts. Keeps {@code currentBits} if that is one more than needed. */
    static int choosePrecisionBits(PlannerInput input, int currentBits) {
        if (!input.isWeighted() || input.exactCounts()) {
            return 0;
        }
        double k = input.result().k();
        int bits = Math.getExponent(STEPS_PER_GAP * k * k / Math.max(1, input.getAgeTicks())) + 1;
        bits = Math.max(MIN_BITS, Math.min(Limits.MAX_PRECISION_BITS, bits));
        return currentBits == bits + 1 ? currentBits : bits;
    }
}
