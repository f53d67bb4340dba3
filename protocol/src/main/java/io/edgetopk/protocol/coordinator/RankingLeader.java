package io.edgetopk.protocol.coordinator;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The leader's timing of one ranking: which sites' reports it waits for, and when its planner runs. Reports are proposed
 * as soon as every awaited site has sent one, or at a deadline, so that a slow site delays no other.
 */
final class RankingLeader {
    final RankingState state;
    final RankingPlanner planner;

    /** The sites whose report for this tick, or whose reply in this round, has not arrived. */
    private final Set<String> awaitedSites = new HashSet<>();

    private long awaitDeadlineMs = Long.MIN_VALUE;
    private long roundDeadlineMs = Long.MIN_VALUE;

    /** True if the state has changed since the planner last ran. */
    private boolean hasChanged;

    RankingLeader(RankingState state, RankingPlanner planner) {
        this.state = state;
        this.planner = planner;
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

    /**
     * Returns by when a report should be proposed.
     *
     * @param isAwaitedReport true if it belongs to the current tick, and answers all urgent plans
     */
    long handleReport(String siteId, boolean isAwaitedReport, long lateReportDelayMs, long nowMs) {
        if (isAwaitedReport && awaitedSites.remove(siteId) && awaitedSites.isEmpty()) {
            return nowMs;
        }
        return !awaitedSites.isEmpty() && nowMs < awaitDeadlineMs ? awaitDeadlineMs : nowMs + lateReportDelayMs;
    }

    void markChanged() {
        hasChanged = true;
    }

    /** Returns true if the planner should run after this commit. In a round, its replies must be committed or overdue. */
    boolean takePlannerRun(Batcher batcher, long nowMs) {

        boolean isRoundOpen =
                nowMs < roundDeadlineMs && (!awaitedSites.isEmpty() || batcher.hasQueuedReports(state.id));
        boolean isDue = hasChanged && !isRoundOpen && !state.needsVerification;
        hasChanged &= !isDue;
        return isDue;
    }
}
