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

    private double ratio = MAX_RATIO;
    private long ratioChangedAtMs;
    private long provedAtMs = Long.MIN_VALUE;

    static int getCapacity(Situation situation) {
        return Math.min(
                Limits.MAX_CAPACITY,
                situation.maxTrackedEntries() / Math.max(1, situation.sites().size()));
    }

    /**
     * Returns true if a plan that names {@code newKeyCount} keys to each site should wait for lower borders: those of
     * {@code limits}, which a site has not reached yet, or still lower ones that {@link #chooseLimits} now returns.
     */
    boolean prefersLowerBorder(Situation situation, Limits limits, double newKeyCount) {
        int k = situation.verdict().k();
        if (isBorderFalling(situation, limits)) {
            return newKeyCount > MAX_NEW_KEYS + k;
        } else if (newKeyCount <= MAX_NEW_KEYS + 4 * k || ratio <= MIN_RATIO) {
            return false;
        }
        ratio /= 2;
        ratioChangedAtMs = situation.nowMs();
        return true;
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
        int capacity = getCapacity(situation);
        boolean anyFull = certificates.stream().anyMatch(Certificate::isFull);
        // A cut that needs more keys than the sites can hold or have sent is not worth keeping: a later one may need
        // none.
        boolean holdCut = nowMs - provedAtMs > HOLD_DELAY_MS && !anyFull && !isBorderFalling(situation, current);
        if (certificates.isEmpty() && !current.equals(Limits.NONE)) {
            return current;
        } else if (verdict.candidates().size() < verdict.k()) {
            return new Limits(0, Math.min(capacity, chooseColdStartCapacity(situation)), holdCut);
        }
        double eventCount = certificates.stream()
                .mapToDouble(certificate -> (double) certificate.watermark())
                .sum();
        long share = Share.divide(ratio * chooseBorderLimit(situation), eventCount);
        boolean shareClose = share > 0.8 * current.borderShare() && share < 1.25 * current.borderShare();
        boolean capacityClose = current.capacity() <= capacity && current.capacity() > 0.5 * capacity;
        // Until it is needed, spare capacity lets sites join without a plan for all the others.
        int spareCapacity = capacityClose ? current.capacity() : capacity * 3 / 4;
        boolean capacityNeeded = capacity < 20 * verdict.k()
                || certificates.stream().anyMatch(certificate -> certificate.getWeight() > spareCapacity / 2);
        return new Limits(
                shareClose ? current.borderShare() : share, capacityNeeded ? capacity : spareCapacity, holdCut);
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
                .anyMatch(certificate -> !certificate.isFull()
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
