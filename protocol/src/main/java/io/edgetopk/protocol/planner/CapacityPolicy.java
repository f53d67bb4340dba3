package io.edgetopk.protocol.planner;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.Limits;
import io.edgetopk.protocol.certificate.VerificationResult;
import java.util.stream.Stream;

/**
 * Chooses how many entries each site may track, and from how many on it makes keys dormant.
 *
 * <p>The capacity grows ahead of the need, except where more keys would prove nothing: in a flood that the links cannot
 * carry, and once a tie at rank k is decided by key.
 */
final class CapacityPolicy {

    /** The leader verifies this many entries in a few milliseconds, so up to here no key becomes dormant. */
    private static final int MAX_BASE_TOTAL_UNITS = 400_000;

    /** A site checks this many entries in about 1 ms, and sends them in about 100 kB. */
    private static final int MAX_BASE_SITE_UNITS = 4096;

    /** The capacity is a power of two of 1.5 to 3 times the largest certificate, and falls once it is 8 times that. */
    private static final int HEADROOM = 3;

    private static final int SHRINK_RATIO = 8;

    /** A site's share that has grown by at most this fraction is not worth a plan while the sites have room. */
    private static final double SHARE_TOLERANCE = 1.0 / 16;

    private CapacityPolicy() {}

    /** Allows for the longest keys if fewer than k keys have filled a site. */
    static int chooseColdStartCapacity(PlannerInput input) {
        int keyCount = Limits.FIRST_KEYS_PER_RANK * input.result().k();
        boolean hasLongKeys = input.getReachableCertificates().stream()
                .anyMatch(certificate -> certificate.getCapacityUnits() > keyCount
                        || (certificate.backlog().raisedBorder() > 0 && certificate.isAtCapacity(keyCount)));
        return Math.min(input.maxSiteCapacity(), hasLongKeys ? keyCount * Limits.MAX_KEY_UNITS : keyCount);
    }

    static int chooseCapacity(PlannerInput input, int current) {
        int initial = getBaseUnits(input);
        int needed = Integer.highestOneBit(Math.max(initial, HEADROOM * getMaxUnits(input)));
        boolean hasGrowingBacklog = current > initial / 2 && input.hasGrowingBacklog();
        boolean isTieDecided = input.isProved()
                && input.getReachableBorderSum() >= input.reachableResult().getKthEstimate();
        boolean grows = needed > current && !hasGrowingBacklog && !isTieDecided;
        return Math.min(
                getStableMaxCapacity(input, current), grows || needed < current / SHRINK_RATIO ? needed : current);
    }

    /** Young counts grow threefold in a tick. Under borders of 0 their entries do too, and a larger capacity would come a tick late. */
    static Limits allowForGrowth(PlannerInput input, Limits limits) {
        int neededUnits = input.hasGrowingBacklog() ? 0 : Integer.highestOneBit(2 * HEADROOM * getMaxUnits(input));
        return new Limits(
                limits.borderShare(),
                Math.max(limits.capacity(), Math.min(neededUnits, getStableMaxCapacity(input, limits.capacity()))),
                limits.holdCut(),
                limits.dormancyThreshold(),
                limits.expiryLevel());
    }

    /** A window has no dormant keys, because nothing would remove them when they expire. */
    static int chooseDormancyThreshold(PlannerInput input, Limits current) {
        int threshold = Math.min(getBaseUnits(input), getStableMaxCapacity(input, current.capacity()) / 2);
        boolean isNeeded = current.dormancyThreshold() > 0 || getMaxUnits(input) > threshold;
        return isNeeded && !input.hasGrowingBacklog() && input.hasDormantCapacity() && !input.hasWindow()
                ? threshold
                : 0;
    }

    /** A site can make its waiting keys dormant only if the watch list leaves it the capacity to send them. */
    static int chooseWatchCapacity(PlannerInput input, Limits limits) {
        int reservedUnits = Math.min(
                limits.getMaxReservedUnits(),
                Math.max(0, limits.capacity() - 2 * input.result().k()));
        return limits.capacity()
                - (reservedUnits == 0 || canTrackAllKeys(input, limits.capacity()) ? 0 : reservedUnits);
    }

    /**
     * Returns how long a watch list may be if it has keys that the proof does not need yet. A site keeps every watched key, so
     * such a key must not displace one above the border, unless that can become dormant.
     */
    static int chooseOptionalCapacity(PlannerInput input, Limits limits) {
        if (limits.dormancyThreshold() > 0 || getMaxUnits(input) <= input.maxSiteCapacity() / 2) {
            return limits.capacity();
        }
        int maxLargeUnits = input.getReachableCertificates().stream()
                .mapToInt(certificate -> certificate.backlog().raisedBorder() > 0
                        ? input.maxSiteCapacity()
                        : sumUnitsAboveBorder(certificate))
                .max()
                .orElse(0);
        return input.maxSiteCapacity() - maxLargeUnits;
    }

    private static int sumUnitsAboveBorder(Certificate certificate) {
        long border = certificate.getPlannedBorder();
        return certificate.entries().stream()
                .filter(entry -> certificate.getEstimate(entry) > border)
                .mapToInt(entry -> Limits.getCapacityUnits(entry.key()))
                .sum();
    }

    /** The shares follow the entries, and those follow the plans, so adopting each small rise could alternate for ever. */
    private static int getStableMaxCapacity(PlannerInput input, int current) {
        int maxCapacity = input.maxSiteCapacity();
        boolean hasRoom = getMaxUnits(input) < current / 2;
        return hasRoom && current >= (1 - SHARE_TOLERANCE) * maxCapacity ? Math.min(current, maxCapacity) : maxCapacity;
    }

    /** Returns true if no keys are waiting, and {@code capacity} holds every key that a site tracks or a plan could name. */
    private static boolean canTrackAllKeys(PlannerInput input, int capacity) {
        if (input.result().trackedKeyCount() > capacity
                || input.getReachableCertificates().stream()
                        .anyMatch(certificate -> certificate.backlog().raisedBorder() > 0)) {
            return false;
        }
        Stream<Key> candidateKeys = Stream.of(input.result(), input.reachableResult())
                .flatMap(result -> result.candidates().stream())
                .map(VerificationResult.Bounds::key);
        return Stream.concat(input.keys().streamKeys(), candidateKeys)
                        .distinct()
                        .mapToInt(Limits::getCapacityUnits)
                        .sum()
                <= capacity;
    }

    /** Returns the first capacity, which is also the dormancy threshold. */
    private static int getBaseUnits(PlannerInput input) {
        int siteUnits =
                Integer.highestOneBit(MAX_BASE_TOTAL_UNITS / input.sites().size());
        return Math.max(Limits.INITIAL_UNITS_PER_RANK * input.result().k(), Math.min(MAX_BASE_SITE_UNITS, siteUnits));
    }

    private static int getMaxUnits(PlannerInput input) {
        return input.getReachableCertificates().stream()
                .mapToInt(Certificate::getCapacityUnits)
                .max()
                .orElse(0);
    }
}
