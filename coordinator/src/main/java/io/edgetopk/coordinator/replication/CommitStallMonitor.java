package io.edgetopk.coordinator.replication;

import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects a leader whose heartbeats prevent an election while its entries reach no follower, as when a path drops large
 * packets. {@link #checkProgress} has one caller; {@link #mustNotLead} is thread-safe.
 */
final class CommitStallMonitor {
    private static final long STALL_TIMEOUT_MS = 10_000;

    /** If all links are slow, every leader stalls, and must get the time to send a large entry. */
    private static final long REPEATED_STALL_TIMEOUT_MS = 45_000;

    private static final long REPEAT_WINDOW_MS = 600_000;

    /** Several elections long. This replica has the longest log, and would win them. */
    private static final long MIN_ELECTION_PAUSE_MS = 10_000;

    private static final Logger LOG = LoggerFactory.getLogger(CommitStallMonitor.class);

    private final StallTimer timer = new StallTimer();
    private final long electionPauseMs;
    private long repeatWindowEndMs = Long.MIN_VALUE;
    private volatile long electionPauseEndMs = Long.MIN_VALUE;

    CommitStallMonitor(long requestTimeoutMs) {
        electionPauseMs = Math.max(MIN_ELECTION_PAUSE_MS, 3 * requestTimeoutMs);
    }

    /**
     * Returns whether the followers that answer heartbeats and lack the uncommitted entries are a majority, which can
     * elect a leader without {@code self}. A follower that is recovering, or is still syncing an entry, does not count.
     */
    static boolean isMajorityWithoutEntries(
            ReplicaReport self, long commitIndex, Map<String, ReplicaReport> reports, Predicate<String> isAnswering) {
        Set<String> memberIds = self.membership().current().keySet();
        long followerCount = memberIds.stream()
                .filter(id -> !id.equals(self.id()) && lacksEntries(reports.get(id), self.term(), commitIndex))
                .filter(isAnswering)
                .count();
        return !self.membership().isChanging() && 2 * followerCount > memberIds.size();
    }

    boolean mustNotLead(long nowMs) {
        return nowMs < electionPauseEndMs;
    }

    /** @param undeliveredIndex the end of the synced log if {@link #isMajorityWithoutEntries}, or -1 */
    void checkProgress(long commitIndex, long undeliveredIndex, long nowMs) {
        long stalledMs = timer.measureStallMs(commitIndex, mustNotLead(nowMs) ? -1 : undeliveredIndex, nowMs);
        if (stalledMs >= (nowMs < repeatWindowEndMs ? REPEATED_STALL_TIMEOUT_MS : STALL_TIMEOUT_MS)) {
            LOG.error(
                    "This replica steps down: its followers answer heartbeats, but have received no entry after index {}"
                            + " for {} ms. Check the MTU of the paths to them",
                    commitIndex,
                    stalledMs);
            repeatWindowEndMs = nowMs + REPEAT_WINDOW_MS;
            electionPauseEndMs = nowMs + electionPauseMs;
        }
    }

    /** The fault can also block the probes, so a follower without a report counts. */
    private static boolean lacksEntries(@Nullable ReplicaReport report, long term, long commitIndex) {
        return report == null
                || (report.isRecovered()
                        && (report.lastEntry().term() < term
                                || report.lastEntry().index() <= commitIndex));
    }
}
