package io.edgetopk.protocol.planner;

import io.edgetopk.protocol.certificate.Certificate;
import java.util.List;

/**
 * Estimates the bytes that locators have recently saved an average site. They lose where nearly every new key is named later, as
 * with video segments that all sites see, and gain nothing where keys rarely change.
 */
final class LocatorBalance {
    /** What a locator's entry saves if no name follows, and what it costs otherwise, with its mark and its release. */
    private static final double SAVED_BYTES = 26;

    private static final double LOST_BYTES = 8;

    /** The message of a plan that has only marks. */
    private static final double PLAN_BYTES = 60;

    /** Locators must save this much in a tick, because a lost site's give no lower bound. */
    private static final double MIN_SAVED_BYTES_PER_TICK = 5;

    private static final double MEMORY_TICKS = 30;

    /** Locators start with this balance, so that a few costly ticks do not end them. */
    private static final double INITIAL_BYTES = 300;

    /** After they have ended, locators are tried again at this interval if the sites add a key in a tick, and for counts this young. */
    private static final long RETRY_INTERVAL_MS = 600_000;

    private static final double MAX_YOUNG_TICKS = 3;

    /** Each site's next handle at the previous update. */
    private int[] nextHandles = new int[0];

    private double balanceBytes = INITIAL_BYTES;
    private double recentKeyCount;
    private long updatedAtMs = Long.MIN_VALUE;
    private long positiveAtMs;

    boolean isPositive() {
        return balanceBytes > 0;
    }

    void recordPlan() {
        balanceBytes -= PLAN_BYTES;
    }

    /** Counts the entries that are new since the previous call. {@code usesLocators} is true if they could be locators. */
    void update(PlannerInput input, boolean usesLocators) {
        List<Certificate> certificates =
                input.sites().stream().map(PlannerInput.Site::certificate).toList();
        if (updatedAtMs == Long.MIN_VALUE) {
            // A new leader keeps the choice of its predecessor.
            boolean haveEnded = certificates.stream()
                            .anyMatch(certificate -> !certificate.getKeys().isEmpty())
                    && certificates.stream()
                            .noneMatch(certificate -> certificate.limits().allowsLocators());
            balanceBytes = haveEnded ? 0 : INITIAL_BYTES;
            updatedAtMs = input.nowMs();
            positiveAtMs = input.nowMs();
        }
        double ticks = (double) (input.nowMs() - updatedAtMs) / input.tickMs();
        double retention = Math.exp(-ticks / MEMORY_TICKS);
        double locatorCount = 0;
        double nameCount = 0;
        for (int site = 0; nextHandles.length == certificates.size() && site < nextHandles.length; site++) {
            Certificate certificate = certificates.get(site);
            usesLocators &= certificate.limits().allowsLocators(); // A site adopts the mode with its next report.
            for (int index = certificate.entries().size() - 1;
                    index >= 0 && certificate.entries().get(index).handle() >= nextHandles[site];
                    index--) {
                boolean isLocator = certificate.getKeys().get(index).isLocator();
                locatorCount += isLocator ? 1.0 / nextHandles.length : 0;
                nameCount += isLocator ? 0 : 1.0 / nextHandles.length;
            }
        }
        nextHandles = certificates.stream().mapToInt(Certificate::nextHandle).toArray();
        recentKeyCount = recentKeyCount * retention + locatorCount + nameCount;
        updatedAtMs = input.nowMs();
        // Idle sites add no keys in either mode, so a pause would cost a plan and save nothing.
        if (usesLocators && input.getAgeTicks() > 0) {
            balanceBytes = balanceBytes * retention
                    + SAVED_BYTES * (locatorCount - nameCount)
                    - LOST_BYTES * nameCount
                    - MIN_SAVED_BYTES_PER_TICK * ticks;
        }
        boolean isYoung =
                input.getReachableTotal() == 0 || (input.getAgeTicks() > 0 && input.getAgeTicks() <= MAX_YOUNG_TICKS);
        if (isYoung
                || (!isPositive()
                        && recentKeyCount >= MEMORY_TICKS
                        && input.nowMs() - RETRY_INTERVAL_MS >= positiveAtMs)) {
            balanceBytes = Math.max(balanceBytes, INITIAL_BYTES);
        }
        positiveAtMs = isPositive() ? input.nowMs() : positiveAtMs;
    }
}
