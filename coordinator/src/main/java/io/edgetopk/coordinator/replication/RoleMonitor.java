package io.edgetopk.coordinator.replication;

import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.protocol.TermIndex;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the replica's role, and corrects it where Ratis does not: it starts and pauses elections, and steps down on a
 * full or stalled disk, if its entries reach no follower, or if it is far behind with applying them. It polls, because Ratis has no callback for a follower's loss of its leader.
 */
final class RoleMonitor {
    /** Adds about 1% to a failover. */
    static final long POLL_INTERVAL_MS = 10;

    private static final Logger LOG = LoggerFactory.getLogger(RoleMonitor.class);

    private final ReplicaSettings settings;
    private final RaftNode node;
    private final CandidacyGuard candidacyGuard;
    private final DiskSpaceMonitor diskSpace;
    private final LogSyncMonitor logSync = new LogSyncMonitor();
    private final CommitStallMonitor commitStall;
    private final ApplyBacklog backlog;
    private final BiConsumer<Leadership, Leadership> onChange;
    private final SilenceDetector silenceDetector;
    private final Runnable onSuspicion;
    private volatile Leadership leadership = Leadership.NONE;

    /** By the probes, since a candidate's pre-vote also ends the leader's silence. */
    private volatile boolean hasLeadingPeer;

    private long lastPollMs;
    private long runningSinceMs;

    /**
     * @param onChange takes the previous and the current leadership
     * @param onSuspicion runs when the leader has been silent for unusually long
     */
    RoleMonitor(
            ReplicaSettings settings,
            RaftNode node,
            CandidacyGuard candidacyGuard,
            DiskSpaceMonitor diskSpace,
            BiConsumer<Leadership, Leadership> onChange,
            Runnable onSuspicion) {
        this.onSuspicion = onSuspicion;
        silenceDetector = new SilenceDetector(settings.electionTimeoutMs());
        this.settings = settings;
        this.node = node;
        this.candidacyGuard = candidacyGuard;
        this.diskSpace = diskSpace;
        this.onChange = onChange;
        backlog = new ApplyBacklog(settings.getRequestTimeoutMs(), MonotonicClock.getNowMs());
        commitStall = new CommitStallMonitor(settings.getRequestTimeoutMs());
    }

    /** Thread-safe. */
    Leadership getLeadership() {
        return leadership;
    }

    /** Returns why the replica must not write, or empty. Thread-safe. */
    Optional<String> findDiskFault() {
        return diskSpace.findShortage().or(logSync::findStall);
    }

    /** Call it on one thread, after each round of probes. It also covers a leader whose first entry is not committed. */
    void handleReports(ReplicaReport self, Map<String, ReplicaReport> reports) {
        hasLeadingPeer = reports.values().stream().anyMatch(ReplicaReport::isLeader);
        long commitIndex = node.getCommitIndex();
        boolean isUndelivered = CommitStallMonitor.isMajorityWithoutEntries(
                self, commitIndex, reports, id -> node.isReplicatingTo(id, settings.getRequestTimeoutMs()));
        commitStall.checkProgress(commitIndex, isUndelivered ? node.getFlushIndex() : -1, MonotonicClock.getNowMs());
    }

    /** Call it on one thread. Blocks. */
    void pollRole() {
        if (!node.isAlive()) {
            throw new IllegalStateException(node.describeStop());
        }
        diskSpace.refresh();
        logSync.checkProgress(
                node.getFlushIndex(),
                node.getLastEntry().index(),
                leadership.isSelf() && node.getMembership().current().size() > 1,
                MonotonicClock.getNowMs());
        boolean isBehind = backlog.checkMustNotLead(
                        findRole(), node.getAppliedIndex(), node.getCommitIndex(), MonotonicClock.getNowMs())
                && node.getMembership().current().size() > 1;
        Optional<String> stepDownReason = findDiskFault()
                .or(() -> isBehind ? Optional.of("is behind with applying its log") : Optional.empty())
                .or(() -> commitStall.mustNotLead(MonotonicClock.getNowMs())
                        ? Optional.of("cannot send its entries")
                        : Optional.empty());
        candidacyGuard.updateElections(stepDownReason.isEmpty());
        stepDownReason.ifPresent(node::stepDown);
        detectLeaderFailure();

        Leadership previous = leadership;
        Leadership current = node.getLeadership();
        if (!current.equals(previous)) {
            leadership = current;
            LOG.info(
                    "Term {}: {}",
                    current.term(),
                    current.leaderId() == null ? "no leader" : current.leaderId() + " leads");
            onChange.accept(previous, current);
        }
    }

    private ApplyBacklog.Role findRole() {
        DivisionInfo info = node.getDivision().getInfo();
        if (info.isLeaderReady()) {
            return ApplyBacklog.Role.READY;
        } else if (info.isLeader()) {
            TermIndex committed = node.getDivision().getRaftLog().getTermIndex(node.getCommitIndex());
            return committed != null && committed.getTerm() == info.getCurrentTerm()
                    ? ApplyBacklog.Role.ELECTED
                    : ApplyBacklog.Role.REPLICATING;
        }
        return hasLeadingPeer ? ApplyBacklog.Role.FOLLOWER : ApplyBacklog.Role.LEADERLESS;
    }

    /** The followers start their elections in id order, so that they do not split the vote. */
    private void detectLeaderFailure() {
        long nowMs = MonotonicClock.getNowMs();
        int stepMs = settings.electionTimeoutMs() / 3;
        if (nowMs - lastPollMs > stepMs) {
            runningSinceMs = nowMs; // The leader was not silent while this process was paused.
        }
        lastPollMs = nowMs;
        long earlierCount = node.getMembership().current().keySet().stream()
                .filter(id -> id.compareTo(settings.id()) < 0 && !id.equals(leadership.leaderId()))
                .count();
        long timeoutMs = settings.electionTimeoutMs() + earlierCount * stepMs;
        long silenceMs = Math.min(nowMs - runningSinceMs, node.getLeaderSilenceMs());
        if (silenceDetector.addSample(silenceMs, nowMs)) {
            LOG.info("Leader {} has been silent for {} ms", leadership.leaderId(), silenceMs);
            onSuspicion.run();
        }
        if (silenceMs >= timeoutMs) {
            node.startElectionIfLeaderIsSilent(timeoutMs);
        }
    }
}
