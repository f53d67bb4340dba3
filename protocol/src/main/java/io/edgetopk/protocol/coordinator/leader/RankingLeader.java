package io.edgetopk.protocol.coordinator.leader;

import io.edgetopk.protocol.coordinator.state.RankingState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The leader's timing of one ranking: which sites' reports it waits for, and when its planner runs. Reports are proposed
 * as soon as every awaited site has sent one, or at a deadline, so that a slow site delays no other.
 *
 * <p>A round ends with its proof, when all its replies are committed, or after its deadline once a quorum has replied. Sums over fewer
 * replies would make the planner name keys that are large only at the first sites.
 */
final class RankingLeader {
    /** The quorum of a round is all but its sites divided by this. At 1% loss, about as many bulk replies need a retransmission. */
    static final int MISSING_REPLY_DIVISOR = 10;
    /**
     * A planner's run takes time for each certificate, and an unproved ranking could have one after every batch. So in a large
     * cluster it pauses this long for each {@link #CERTIFICATES_PER_PAUSE} of all rankings, but for less than a tick.
     */
    private static final long PAUSE_MS = 100;

    private static final int CERTIFICATES_PER_PAUSE = 6000;
    private static final long MAX_PAUSE_MS = 500;

    final RankingState state;
    final boolean isInternal;
    final RankingPlanner planner;
    final OverdueReports overdueReports;

    /** False if every session has been sent the planner's targets, so that unchanged targets need no visit to them. */
    boolean hasIncompletePlans;

    /** The sites whose report for this tick, or whose reply in this round, has not arrived. */
    private final Set<String> awaitedSites = new HashSet<>();

    /** The sites whose reply in this round has not arrived. A ranking's first reports are a round too. */
    private final Set<String> roundSites = new HashSet<>();

    private final ExtraCutCollector extraCuts;

    /**
     * By site, the number of the reply or the extra cut's report that has arrived in time, and waits for the log. The planner waits
     * for no later report, since a busy leader always has some.
     */
    private final Map<String, Long> uncommittedReports = new HashMap<>();

    private long earliestRunMs = Long.MIN_VALUE;
    private boolean endsWithProof;

    /** True if the last run found the order proved. The first round after it does not pause. */
    private boolean wasProved;

    private int maxMissingReplies;
    private long awaitDeadlineMs = Long.MIN_VALUE;
    private long roundDeadlineMs = Long.MIN_VALUE;

    /** True if the state has changed since the planner last ran. */
    private boolean hasChanged;

    RankingLeader(RankingState state, boolean isInternal, RankingPlanner planner) {
        this.isInternal = isInternal;
        this.state = state;
        this.planner = planner;
        overdueReports = new OverdueReports(state);
        extraCuts = new ExtraCutCollector(state);
    }

    void awaitSite(String siteId, long deadlineMs) {
        awaitedSites.add(siteId);
        awaitDeadlineMs = deadlineMs;
    }

    void stopAwaiting(String siteId) {
        awaitedSites.remove(siteId);
        roundSites.remove(siteId);
        uncommittedReports.remove(siteId);
    }

    void handleCommitted(String siteId, long reportNumber) {
        uncommittedReports.remove(siteId, reportNumber);
        overdueReports.handleCommitted(siteId);
    }

    /** {@code isResolution} is false for first reports, of which a part can prove an order by itself. */
    void startRound(List<String> siteIds, boolean isResolution, long deadlineMs) {
        roundSites.clear();
        extendRound(siteIds, deadlineMs);
        endsWithProof = isResolution;
        if (isResolution) {
            // The sites that the round skips count as replies, so that one slow site holds up no other's next plan.
            maxMissingReplies = state.getReachableScope().sites().size() / MISSING_REPLY_DIVISOR;
        }
    }

    void extendRound(List<String> siteIds, long deadlineMs) {
        endsWithProof = false;
        roundSites.addAll(siteIds);
        maxMissingReplies = roundSites.size() / MISSING_REPLY_DIVISOR;
        roundDeadlineMs = deadlineMs;
    }

    /**
     * Returns by when a report should be proposed.
     *
     * @param isReply true if the report answers all urgent plans
     */
    long handleReport(
            String siteId,
            long reportNumber,
            boolean isReply,
            boolean isCurrentTick,
            TickSchedule schedule,
            long nowMs) {
        if (isReply) {
            overdueReports.handleReply(siteId);
        }
        if (!isCurrentTick) {
            overdueReports.addRequest(siteId, schedule.getCurrentTickMs());
        }
        boolean isInTime = !hasQuorum() || nowMs < roundDeadlineMs;
        boolean isInRound = isReply && roundSites.remove(siteId);
        if (isInRound && isInTime) {
            uncommittedReports.put(siteId, reportNumber);
        }
        boolean endsTick = isReply && isCurrentTick && awaitedSites.remove(siteId) && awaitedSites.isEmpty();
        if (endsTick || (isInRound && roundSites.isEmpty())) {
            return nowMs;
        } else if (isInRound && nowMs < roundDeadlineMs) {
            return roundDeadlineMs; // A tick that has begun meanwhile must not delay the round.
        } else if (!isInRound && !awaitedSites.isEmpty() && nowMs < awaitDeadlineMs) {
            return awaitDeadlineMs;
        }
        return nowMs + (hasQuorum() ? schedule.getLateDelayMs() : schedule.getReportTimeoutMs());
    }

    /** Returns by when the report of a cut between two ticks should be verified. */
    long handleExtraCut(String siteId, long reportNumber, TickSchedule schedule, long nowMs) {
        if (extraCuts.addReport(siteId, hasChanged, schedule.getReportTimeoutMs(), nowMs)) {
            uncommittedReports.put(siteId, reportNumber);
        }
        if (extraCuts.isWaiting(nowMs)) {
            return extraCuts.getDeadlineMs();
        }
        return extraCuts.isCollecting() ? nowMs : nowMs + schedule.getLateDelayMs();
    }

    void markChanged() {
        hasChanged = true;
    }

    /** A new leader's targets for no site would replace the rules that the sites can inherit when they return. */
    boolean hasLostAllSites() {
        return !state.sites.isEmpty() && state.getReachableScope().sites().isEmpty();
    }

    /** Returns true if the planner should run after this commit. The catalog has {@code rankingCount} entries. */
    boolean takePlannerRun(Batcher batcher, int rankingCount, long nowMs) {
        if (endsWithProof && planner.isRoundComplete()) {
            startRound(List.of(), /* isResolution= */ false, Long.MIN_VALUE);
            uncommittedReports.clear();
            extraCuts.stopWaiting();
        }
        if (extraCuts.isWaiting(nowMs)) {
            batcher.verifyBy(state.id, extraCuts.getDeadlineMs());
            return false;
        }
        boolean isRoundOpen = !hasQuorum()
                || !uncommittedReports.isEmpty()
                || (nowMs < roundDeadlineMs && (!awaitedSites.isEmpty() || batcher.hasQueuedReports(state.id)));
        boolean isDue = hasChanged && !isRoundOpen && !state.needsVerification();
        boolean isProved = state.getReachableScope().result().isProved();
        if (!isDue) {
            return false;
        } else if (nowMs < earliestRunMs && (isProved || !wasProved)) {
            batcher.verifyBy(state.id, earliestRunMs);
            return false;
        }
        hasChanged = false;
        wasProved = isProved;
        extraCuts.handlePlannerRun();
        long pauseCount = (long) state.sites.size() * rankingCount / CERTIFICATES_PER_PAUSE;
        earliestRunMs = nowMs + Math.min(MAX_PAUSE_MS, pauseCount * PAUSE_MS);
        return true;
    }

    private boolean hasQuorum() {
        return roundSites.size() <= maxMissingReplies;
    }
}
