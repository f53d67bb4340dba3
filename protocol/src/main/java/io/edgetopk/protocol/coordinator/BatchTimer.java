package io.edgetopk.protocol.coordinator;

import java.util.HashSet;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Decides when the leader proposes its queued updates: as soon as every awaited site has reported, or at a deadline, so
 * that a slow site delays no other.
 */
final class BatchTimer {
    /** Reports that arrive after the deadline are collected for at least this long. */
    private static final long LATE_REPORT_DELAY_MS = 30;

    /** With a large state they are collected for longer, so that verifying it takes a bounded share of a core. */
    private static final long ENTRIES_PER_DELAY_MS = 10_000;

    /** The sites whose report for this tick, or whose reply in this round, has not arrived. */
    private final Set<String> awaitedSites = new HashSet<>();

    private long awaitDeadlineMs;
    private long roundDeadlineMs;
    private long proposeAtMs;

    BatchTimer(long nowMs) {
        awaitDeadlineMs = nowMs;
        roundDeadlineMs = nowMs;
        proposeAtMs = nowMs;
    }

    /** Returns {@link Long#MAX_VALUE} while there is nothing to propose. */
    long getProposeAtMs() {
        return proposeAtMs;
    }

    void awaitSite(String siteId, long deadlineMs) {
        awaitedSites.add(siteId);
        awaitDeadlineMs = deadlineMs;
    }

    void stopAwaiting(String siteId) {
        awaitedSites.remove(siteId);
    }

    void retainAwaited(Predicate<String> isAwaited) {
        awaitedSites.removeIf(isAwaited.negate());
    }

    /** Makes the deadline of the sites just awaited that of a resolution round. */
    void startRound() {
        roundDeadlineMs = awaitDeadlineMs;
    }

    /** Returns true while a round's replies are neither all committed nor overdue. */
    boolean isRoundOpen(boolean hasQueuedUpdates, long nowMs) {
        return nowMs < roundDeadlineMs && (!awaitedSites.isEmpty() || hasQueuedUpdates);
    }

    void handleAwaitedReport(String siteId, long nowMs) {
        if (awaitedSites.remove(siteId) && awaitedSites.isEmpty()) {
            proposeAtMs = nowMs;
        }
    }

    /** Sets a time for the queued updates, unless they have one. */
    void scheduleUpdates(LongSupplier entryCount, long nowMs) {
        if (proposeAtMs == Long.MAX_VALUE) {
            long delayMs = Math.max(LATE_REPORT_DELAY_MS, entryCount.getAsLong() / ENTRIES_PER_DELAY_MS);
            proposeAtMs = !awaitedSites.isEmpty() && nowMs < awaitDeadlineMs ? awaitDeadlineMs : nowMs + delayMs;
        }
    }

    void handleProposed(boolean hasQueuedUpdates, long nowMs) {
        proposeAtMs = hasQueuedUpdates ? nowMs : Long.MAX_VALUE;
    }
}
