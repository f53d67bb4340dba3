package io.edgetopk.protocol.coordinator.leader;

import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.coordinator.state.RankedSite;
import io.edgetopk.protocol.coordinator.state.RankingState;
import java.util.HashSet;
import java.util.Set;

/**
 * Collects one ranking's reports of a cut between two ticks. The first such report starts a wait for a quorum of the other
 * sites, but only until a deadline, because a site without events seals no such cut.
 */
final class ExtraCutCollector {
    private final RankingState state;

    /** The sites whose report of the latest such cut has not arrived. */
    private final Set<String> missingSites = new HashSet<>();

    private int reportCount;
    private int maxMissingCount;
    private long deadlineMs = Long.MIN_VALUE;
    private boolean isCollecting;

    ExtraCutCollector(RankingState state) {
        this.state = state;
    }

    /**
     * Returns true if the report has arrived before the quorum and the deadline.
     *
     * @param isPlannerDue true if the planner has yet to see committed reports. A new wait would then keep it from running.
     */
    boolean addReport(String siteId, boolean isPlannerDue, long timeoutMs, long nowMs) {
        boolean isInTime = isWaiting(nowMs);
        // A collection that has ended with the cuts of a few sites alone must not absorb the next cut of the others.
        boolean isAbandoned = !isCollecting && reportCount <= maxMissingCount;
        if ((!isAbandoned && missingSites.remove(siteId)) || (isCollecting && isPlannerDue)) {
            reportCount++;
            return isInTime;
        }
        // The first records of a site that joins a running ranking are no start at the others.
        boolean isFirst = !hasRecords(state.getSite(siteId));
        missingSites.clear();
        state.sites.values().stream()
                .filter(site -> site.isReporting() && !(isFirst && hasRecords(site)))
                .forEach(site -> missingSites.add(site.getId()));
        maxMissingCount = missingSites.size() / RankingLeader.MISSING_REPLY_DIVISOR;
        missingSites.remove(siteId);
        reportCount = 1;
        deadlineMs = nowMs + timeoutMs;
        isCollecting = true;
        return true;
    }

    boolean isWaiting(long nowMs) {
        return nowMs < deadlineMs && missingSites.size() > maxMissingCount;
    }

    /** Returns true from the first report of a cut until {@link #handlePlannerRun}. */
    boolean isCollecting() {
        return isCollecting;
    }

    long getDeadlineMs() {
        return deadlineMs;
    }

    void stopWaiting() {
        deadlineMs = Long.MIN_VALUE;
    }

    void handlePlannerRun() {
        isCollecting = false;
    }

    private static boolean hasRecords(RankedSite site) {
        Coverage coverage = site.getCertificate().coverage();
        return coverage.watermark() >= coverage.first();
    }
}
