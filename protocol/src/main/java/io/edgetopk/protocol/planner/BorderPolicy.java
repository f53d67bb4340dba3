package io.edgetopk.protocol.planner;

import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.FixedPointRatio;
import io.edgetopk.protocol.certificate.Limits;
import io.edgetopk.protocol.certificate.VerificationResult;
import java.util.List;

/**
 * Chooses the {@link Limits} of the sites.
 *
 * <p>The borders sum to half of the k-th count. If that leaves too many keys in doubt, each of which every site would
 * have to be told, the borders fall, and the sites send those keys that they have.
 */
final class BorderPolicy {
    private static final double MAX_RATIO = 0.5;
    private static final double MIN_RATIO = MAX_RATIO / 64;
    private static final long RATIO_RECOVERY_MS = 120_000;
    private static final int MAX_NEW_KEYS = 1000;

    /** After this long without a proof the sites keep their cuts, so that the resolution has a fixed goal. */
    private static final long HOLD_DELAY_MS = 3000;

    /** Before a k-th count is known, each site sends this many times k of its largest keys. */
    private static final int COLD_START_KEYS_PER_RANK = 3;

    private static final int INITIAL_TOTAL_CAPACITY = 400_000;
    private static final long CAPACITY_GROWTH_INTERVAL_MS = 2500;

    private double ratio = MAX_RATIO;
    private long ratioChangedAtMs;
    private long capacityChangedAtMs = Long.MIN_VALUE / 2;
    private long provedAtMs = Long.MIN_VALUE;

    /** Returns true if a plan that names {@code newKeyCount} keys to each site should wait for lower borders. */
    boolean prefersLowerBorder(PlannerInput input, Limits limits, double newKeyCount) {
        int k = input.result().k();
        return isBorderFalling(input, limits)
                ? newKeyCount > MAX_NEW_KEYS + k
                : newKeyCount > MAX_NEW_KEYS + 4 * k && ratio > MIN_RATIO;
    }

    /** Returns limits with half the border, unless a site has yet to reach the border of {@code current}. */
    Limits lowerBorder(PlannerInput input, Limits current) {
        if (!isBorderFalling(input, current)) {
            ratio /= 2;
            ratioChangedAtMs = input.nowMs();
        }
        return chooseLimits(input, current);
    }

    /** Returns {@code current} unless it is too far from the best limits. */
    Limits chooseLimits(PlannerInput input, Limits current) {
        VerificationResult result = input.reachableResult();
        List<Certificate> certificates = input.getReachableCertificates();
        long nowMs = input.nowMs();
        if (provedAtMs == Long.MIN_VALUE || result.isProved()) {
            provedAtMs = nowMs;
        }
        if (ratio < MAX_RATIO && result.isProved() && nowMs - ratioChangedAtMs > RATIO_RECOVERY_MS) {
            ratio *= 2;
            ratioChangedAtMs = nowMs;
        }
        int maxCapacity = input.maxSiteCapacity();
        boolean anyFull = certificates.stream().anyMatch(certificate -> certificate.isAtCapacity(maxCapacity));
        // A cut that needs more keys than the sites can hold or have sent is not worth keeping: a later one may need
        // none.
        boolean holdCut = nowMs - provedAtMs > HOLD_DELAY_MS && !anyFull && !isBorderFalling(input, current);
        if (certificates.isEmpty() && !current.equals(Limits.NONE)) {
            return current;
        } else if (result.candidates().size() < result.k()) {
            return new Limits(0, Math.min(maxCapacity, chooseColdStartCapacity(input)), holdCut);
        }
        double eventCount = certificates.stream()
                .mapToDouble(certificate -> (double) certificate.coverage().total())
                .sum();
        long share = FixedPointRatio.divide(ratio * chooseBorderLimit(input), eventCount);
        boolean shareClose = share > 0.8 * current.borderShare() && share < 1.25 * current.borderShare();
        return new Limits(shareClose ? current.borderShare() : share, chooseCapacity(input, current), holdCut);
    }

    /**
     * Doubles the capacity step by step while a site needs it. Very young counts can be ranked only from nearly all
     * keys, but a few ticks later from a few hundred, so sending all of them at once would just be slower.
     */
    private int chooseCapacity(PlannerInput input, Limits current) {
        int maxWeight = input.getReachableCertificates().stream()
                .mapToInt(Certificate::getCapacityUnits)
                .max()
                .orElse(0);
        int initial = Math.max(
                16 * input.result().k(), INITIAL_TOTAL_CAPACITY / input.sites().size());
        int needed = Integer.highestOneBit(Math.max(initial, 3 * maxWeight));
        int capacity = current.capacity();
        boolean mayGrow = capacity < initial / 2 || input.nowMs() - capacityChangedAtMs >= CAPACITY_GROWTH_INTERVAL_MS;
        if ((needed > capacity && mayGrow) || needed < capacity / 8) {
            capacity = needed;
            capacityChangedAtMs = input.nowMs();
        }
        return Math.min(capacity, input.maxSiteCapacity());
    }

    /**
     * Returns the count that the borders of the reachable sites must stay below: their own k-th count, or what the lost
     * sites' borders leave of the overall one. If that is almost nothing, flooding the links is not worth it.
     */
    private static long chooseBorderLimit(PlannerInput input) {
        long reachableLimit = input.reachableResult().getKthEstimate();
        long overallLimit = input.result().getKthEstimate()
                - input.sites().stream()
                        .filter(site -> !site.reachable())
                        .mapToLong(site -> site.certificate().getBorder())
                        .sum();
        return overallLimit < reachableLimit / 16 ? reachableLimit : Math.min(reachableLimit, overallLimit);
    }

    /** Returns true if a site is still sending the keys above the border of {@code limits}. */
    private static boolean isBorderFalling(PlannerInput input, Limits limits) {
        return input.getReachableCertificates().stream()
                .anyMatch(certificate -> !certificate.isAtCapacity(input.maxSiteCapacity())
                        && certificate.getBorder()
                                > FixedPointRatio.multiply(
                                        limits.borderShare(),
                                        certificate.coverage().total()));
    }

    /** Allows for the longest keys if fewer than k keys have filled a site. */
    private static int chooseColdStartCapacity(PlannerInput input) {
        int keyCount = COLD_START_KEYS_PER_RANK * input.result().k();
        boolean hasLongKeys = input.getReachableCertificates().stream()
                .anyMatch(certificate ->
                        certificate.backlog().raisedBorder() > 0 || certificate.getCapacityUnits() > keyCount);
        return hasLongKeys ? keyCount * Limits.MAX_KEY_UNITS : keyCount;
    }
}
