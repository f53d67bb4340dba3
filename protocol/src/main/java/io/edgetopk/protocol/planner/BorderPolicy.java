package io.edgetopk.protocol.planner;

import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.Limits;
import io.edgetopk.protocol.certificate.Share;
import io.edgetopk.protocol.certificate.Verdict;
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
    boolean prefersLowerBorder(Situation situation, Limits limits, double newKeyCount) {
        int k = situation.verdict().k();
        return isBorderFalling(situation, limits)
                ? newKeyCount > MAX_NEW_KEYS + k
                : newKeyCount > MAX_NEW_KEYS + 4 * k && ratio > MIN_RATIO;
    }

    /** Returns limits with half the border, unless a site has yet to reach the border of {@code current}. */
    Limits lowerBorder(Situation situation, Limits current) {
        if (!isBorderFalling(situation, current)) {
            ratio /= 2;
            ratioChangedAtMs = situation.nowMs();
        }
        return chooseLimits(situation, current);
    }

    /** Returns {@code current} unless it is too far from the best limits. */
    Limits chooseLimits(Situation situation, Limits current) {
        Verdict verdict = situation.reachableVerdict();
        List<Certificate> certificates = situation.getReachableCertificates();
        long nowMs = situation.nowMs();
        if (provedAtMs == Long.MIN_VALUE || verdict.isProved()) {
            provedAtMs = nowMs;
        }
        if (ratio < MAX_RATIO && verdict.isProved() && nowMs - ratioChangedAtMs > RATIO_RECOVERY_MS) {
            ratio *= 2;
            ratioChangedAtMs = nowMs;
        }
        int maxCapacity = situation.maxSiteCapacity();
        boolean anyFull = certificates.stream().anyMatch(certificate -> certificate.fills(maxCapacity));
        // A cut that needs more keys than the sites can hold or have sent is not worth keeping: a later one may need
        // none.
        boolean holdCut = nowMs - provedAtMs > HOLD_DELAY_MS && !anyFull && !isBorderFalling(situation, current);
        if (certificates.isEmpty() && !current.equals(Limits.NONE)) {
            return current;
        } else if (verdict.candidates().size() < verdict.k()) {
            return new Limits(0, Math.min(maxCapacity, chooseColdStartCapacity(situation)), holdCut);
        }
        double eventCount = certificates.stream()
                .mapToDouble(certificate -> (double) certificate.watermark())
                .sum();
        long share = Share.divide(ratio * chooseBorderLimit(situation), eventCount);
        boolean shareClose = share > 0.8 * current.borderShare() && share < 1.25 * current.borderShare();
        return new Limits(shareClose ? current.borderShare() : share, chooseCapacity(situation, current), holdCut);
    }

    /**
     * Doubles the capacity step by step while a site needs it. Very young counts can be ranked only from nearly all
     * keys, but a few ticks later from a few hundred, so sending all of them at once would just be slower.
     */
    private int chooseCapacity(Situation situation, Limits current) {
        int maxWeight = situation.getReachableCertificates().stream()
                .mapToInt(Certificate::getWeight)
                .max()
                .orElse(0);
        int initial = Math.max(
                16 * situation.verdict().k(),
                INITIAL_TOTAL_CAPACITY / situation.sites().size());
        int needed = Integer.highestOneBit(Math.max(initial, 3 * maxWeight));
        int capacity = current.capacity();
        boolean mayGrow =
                capacity < initial / 2 || situation.nowMs() - capacityChangedAtMs >= CAPACITY_GROWTH_INTERVAL_MS;
        if ((needed > capacity && mayGrow) || needed < capacity / 8) {
            capacity = needed;
            capacityChangedAtMs = situation.nowMs();
        }
        return Math.min(capacity, situation.maxSiteCapacity());
    }

    /**
     * Returns the count that the borders of the reachable sites must stay below: their own k-th count, or what the lost
     * sites' borders leave of the overall one. If that is almost nothing, flooding the links is not worth it.
     */
    private static long chooseBorderLimit(Situation situation) {
        long reachableLimit = situation.reachableVerdict().getKthEstimate();
        long overallLimit = situation.verdict().getKthEstimate()
                - situation.sites().stream()
                        .filter(site -> !site.reachable())
                        .mapToLong(site -> site.certificate().getBorder())
                        .sum();
        return overallLimit < reachableLimit / 16 ? reachableLimit : Math.min(reachableLimit, overallLimit);
    }

    /** Returns true if a site is still sending the keys above the border of {@code limits}. */
    private static boolean isBorderFalling(Situation situation, Limits limits) {
        return situation.getReachableCertificates().stream()
                .anyMatch(certificate -> !certificate.fills(situation.maxSiteCapacity())
                        && certificate.getBorder() > Share.multiply(limits.borderShare(), certificate.watermark()));
    }

    /** Allows for the longest keys if fewer than k keys have filled a site. */
    private static int chooseColdStartCapacity(Situation situation) {
        int keyCount = COLD_START_KEYS_PER_RANK * situation.verdict().k();
        boolean hasLongKeys = situation.getReachableCertificates().stream()
                .anyMatch(certificate -> certificate.raisedBorder() > 0 || certificate.getWeight() > keyCount);
        return hasLongKeys ? keyCount * Limits.MAX_KEY_WEIGHT : keyCount;
    }
}
