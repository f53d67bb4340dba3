package io.edgetopk.protocol.planner;

import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.FixedPointRatio;
import io.edgetopk.protocol.certificate.Limits;
import io.edgetopk.protocol.certificate.VerificationResult;
import java.util.List;

/**
 * Chooses the {@link Limits} of the sites.
 *
 * <p>The borders sum to half of the k-th count. If that leaves too many keys unproved, each of which every site would
 * have to be told, the borders fall, and the sites send those keys that they have.
 */
final class BorderPolicy {
    /** The other half is for the keys that only some sites track. A quarter costs the same bytes and more entries. */
    private static final double MAX_RATIO = 0.5;

    /** Below this, nearly every key near rank k is tracked wherever it has events, and naming the rest is cheaper. */
    private static final double MIN_RATIO = MAX_RATIO / 64;

    /** A lowered ratio doubles at most at this interval, and keys that were named count for about twice as long. */
    private static final long RATIO_RECOVERY_MS = 120_000;

    /**
     * Under Zipf's law, halving the ratio makes a site send about {@code k / ratio} more keys. That is done once plans
     * have recently cost as much as this many times that, for a k of at least {@link #MIN_COST_K}.
     */
    private static final double NAMING_COST_RATIO = 2;

    private static final int MIN_COST_K = 100;

    /** A plan that names keys costs as much as this many more of them, for its message. */
    private static final double KEYS_PER_PLAN = 8;

    /** A plan names at most this many keys and a multiple of k: about one second of a 256 kbit/s link. */
    private static final int MAX_NEW_KEYS = 1000;

    private static final int MAX_NEW_KEYS_PER_RANK = 4;

    /** A resolution that lasts this part of a tick has lost its cut to the next. The sites then keep that one, so that it has a fixed goal. */
    private static final double HOLD_DELAY_TICKS = 0.8;

    /** After a held cut has needed too many keys, no other is held for this long. */
    private static final long STALL_PAUSE_MS = 3000;

    /** The border's share changes once it is wrong by this factor, because each change costs a plan. */
    private static final double SHARE_TOLERANCE = 1.25;

    /** From this age on, a falling share is corrected sooner where keys become dormant. Each correction then sends about 2 kB. */
    private static final double FULL_TOLERANCE_TICKS = 80;

    /** The borders fall because of lost sites by at most this factor, which multiplies the entries about as much. */
    private static final int MAX_REDUCTION_FOR_LOST_SITES = 16;

    /** One plan counts as at most this many keys: a burst, as at a cold start, is over before lower borders can help. */
    private static final double MAX_COUNTED_KEYS = 10;

    private double ratio = MAX_RATIO;

    private long ratioChangedAtMs;
    private double recentlyNamedKeys;
    private long namedAtMs;

    /** {@link Long#MAX_VALUE} from a proof until the next resolution. */
    private long holdAtMs = Long.MAX_VALUE;

    private int reachableSiteCount;
    private List<PlannerInput.Counts> stalledCounts = List.of();

    /** Returns true if a plan that names {@code newKeyCount} keys to each site should wait for lower borders. */
    boolean prefersLowerBorder(PlannerInput input, Limits limits, double newKeyCount) {
        int k = input.result().k();
        return isBorderFalling(input, limits)
                ? newKeyCount > MAX_NEW_KEYS + k
                : newKeyCount > MAX_NEW_KEYS + MAX_NEW_KEYS_PER_RANK * k && ratio > MIN_RATIO;
    }

    /** Records that a plan has named {@code keyCount} keys to the average site. */
    void recordPlan(double keyCount, long nowMs) {
        recentlyNamedKeys = getRecentlyNamedKeys(nowMs)
                + Math.min(MAX_COUNTED_KEYS, keyCount)
                + Math.min(1, keyCount) * KEYS_PER_PLAN;
        namedAtMs = nowMs;
    }

    void recordProof() {
        holdAtMs = Long.MAX_VALUE;
    }

    /** Records that the keys which the present counts leave unproved do not fit a watch list. No cut with those counts is held. */
    void recordStall(PlannerInput input) {
        stalledCounts = input.getReachableCounts();
        holdAtMs = input.nowMs() + STALL_PAUSE_MS;
    }

    /** Returns limits with half the border, unless a site has yet to reach the border of {@code current}. */
    Limits lowerBorder(PlannerInput input, Limits current) {
        if (!isBorderFalling(input, current)) {
            setRatio(ratio / 2, input.nowMs());
        }
        return chooseLimits(input, current);
    }

    /** Returns {@code current} unless it is too far from the best limits. */
    Limits chooseLimits(PlannerInput input, Limits current) {
        VerificationResult result = input.reachableResult();
        List<Certificate> certificates = input.getReachableCertificates();
        long nowMs = input.nowMs();
        // A site that joins starts another resolution, or overlapping returns would prolong one hold.
        holdAtMs = certificates.size() > reachableSiteCount ? Long.MAX_VALUE : holdAtMs;
        reachableSiteCount = certificates.size();
        if (result.isProved() || input.isAtTotalLimit()) {
            recordProof();
        } else if (holdAtMs == Long.MAX_VALUE) {
            holdAtMs = nowMs + (long) (HOLD_DELAY_TICKS * input.tickMs());
        }
        int currentCapacity = Math.min(current.capacity(), input.maxSiteCapacity());
        if (input.isAtTotalLimit() && !current.equals(Limits.NONE)) {
            // No rule helps, and a window gets below the limit only with later cuts.
            return new Limits(current.borderShare(), currentCapacity, false, current.dormancyThreshold(), 0);
        }
        adaptRatio(input);
        // A cut that needs more keys than the sites can hold or have sent is not kept: a later one may need none.
        boolean holdCut = nowMs >= holdAtMs
                && certificates.stream().noneMatch(certificate -> certificate.isAtCapacity(input.maxSiteCapacity()))
                && !isBorderFalling(input, current)
                && !input.getReachableCounts().equals(stalledCounts);
        if (certificates.isEmpty() && !current.equals(Limits.NONE)) {
            return new Limits(
                    current.borderShare(),
                    currentCapacity,
                    current.holdCut(),
                    current.dormancyThreshold(),
                    current.expiryLevel());
        } else if (result.candidates().size() < result.k()) {
            return new Limits(0, CapacityPolicy.chooseColdStartCapacity(input), holdCut);
        }
        long share = computeShare(input);
        boolean isClose = share * getFallTolerance(input, current) > current.borderShare()
                && share < SHARE_TOLERANCE * current.borderShare();
        return new Limits(
                isClose ? current.borderShare() : share,
                CapacityPolicy.chooseCapacity(input, current.capacity()),
                holdCut,
                CapacityPolicy.chooseDormancyThreshold(input, current),
                current.expiryLevel());
    }

    /** Returns {@code limits} without the excess that the tolerance allows its border. Each key that this excess leaves unproved takes capacity. */
    Limits removeBorderExcess(PlannerInput input, Limits limits) {
        return new Limits(
                Math.min(limits.borderShare(), computeShare(input)),
                limits.capacity(),
                limits.holdCut(),
                limits.dormancyThreshold(),
                limits.expiryLevel());
    }

    private long computeShare(PlannerInput input) {
        return FixedPointRatio.divide(ratio * chooseBorderLimit(input), input.getReachableTotal());
    }

    /**
     * Where new keys replace old ones, the total outgrows the k-th count, and the share keeps falling. Each correction sends
     * the keys that have ended between the two borders since the last one: in proportion to the age and the squared tolerance.
     */
    private static double getFallTolerance(PlannerInput input, Limits current) {
        double scale = current.dormancyThreshold() > 0
                ? Math.sqrt(FULL_TOLERANCE_TICKS / Math.max(FULL_TOLERANCE_TICKS, input.getAgeTicks()))
                : 1;
        return 1 + (SHARE_TOLERANCE - 1) * scale;
    }

    /** The ratio doubles only if the cost of naming would stay below its limit at twice the rate. */
    private void adaptRatio(PlannerInput input) {
        long nowMs = input.nowMs();

        double maxNamedKeys = NAMING_COST_RATIO * estimateHalvingCost(input);
        if (ratio > MIN_RATIO && getRecentlyNamedKeys(nowMs) > maxNamedKeys) {
            setRatio(ratio / 2, nowMs);
        } else if (ratio < MAX_RATIO
                && input.reachableResult().isProved()
                && nowMs - ratioChangedAtMs > RATIO_RECOVERY_MS
                && 2 * getRecentlyNamedKeys(nowMs) < maxNamedKeys / 2) {
            setRatio(ratio * 2, nowMs);
        }
    }

    /** Returns how many more keys a site would send under half the ratio. A window has no old keys, so its entries would double. */
    private double estimateHalvingCost(PlannerInput input) {
        double zipfKeyCount = Math.max(MIN_COST_K, input.result().k()) / ratio;
        double entryCount = input.hasWindow()
                ? input.getReachableCertificates().stream()
                        .mapToInt(certificate -> certificate.entries().size())
                        .average()
                        .orElse(0)
                : 0;
        return Math.max(zipfKeyCount, entryCount);
    }

    private void setRatio(double newRatio, long nowMs) {
        recentlyNamedKeys *= newRatio / ratio; // The keys to name are about proportional to the borders.
        ratio = newRatio;
        ratioChangedAtMs = nowMs;
    }

    private double getRecentlyNamedKeys(long nowMs) {
        return recentlyNamedKeys == 0
                ? 0
                : recentlyNamedKeys * Math.exp((namedAtMs - nowMs) / (2.0 * RATIO_RECOVERY_MS));
    }

    /**
     * Returns the count that the borders of the reachable sites must stay below: their own k-th count, or what the lost
     * sites' borders leave of the overall one.
     */
    private static long chooseBorderLimit(PlannerInput input) {
        long reachableLimit = input.reachableResult().getKthEstimate();
        long overallLimit = input.result().getKthEstimate()
                - input.sites().stream()
                        .filter(site -> !site.reachable())
                        .mapToLong(site -> site.certificate().getBorder())
                        .sum();
        return overallLimit < reachableLimit / MAX_REDUCTION_FOR_LOST_SITES
                ? reachableLimit
                : Math.min(reachableLimit, overallLimit);
    }

    /** Returns true if a site is still sending the keys above the border of {@code limits}. */
    private static boolean isBorderFalling(PlannerInput input, Limits limits) {
        return input.getReachableCertificates().stream()
                .anyMatch(certificate -> !certificate.isAtCapacity(input.maxSiteCapacity())
                        && certificate.getBorder() > certificate.getBorderFor(limits.borderShare()));
    }
}
