package io.edgetopk.simulator.cluster;

import static io.edgetopk.simulator.core.Scheduler.MILLISECOND_US;

import io.edgetopk.protocol.coordinator.Stamp;
import io.edgetopk.simulator.core.Clock;
import io.edgetopk.simulator.core.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * What Raft promises, without its messages: one sequence of committed entries, and at most one leader in a term.
 *
 * <p>Everything that Raft leaves open is drawn at random. An election commits any prefix of the old leader's pending
 * entries and loses the rest. A replica learns of a new term late, so a deposed leader keeps acting as one. A new
 * leader can learn of its election before it has applied the entries of earlier terms.
 */
public final class SimulatedRaftLog {
    private static final long HEARTBEAT_INTERVAL_US = 50 * MILLISECOND_US;
    private static final long MIN_ELECTION_TIMEOUT_US = 250 * MILLISECOND_US;
    private static final long MAX_ELECTION_TIMEOUT_US = 700 * MILLISECOND_US;

    /** A log entry. {@code stampedAtUs} is the true time of {@code stamp}, for checks. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
    public record Entry(Stamp stamp, long stampedAtUs, byte[] command) {}

    /** The state after the first {@code entryCount} entries. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
    record Snapshot(long entryCount, byte[] state) {}

    private record PendingEntry(Entry entry, long commitTimeUs) {}

    private final Scheduler scheduler;
    private final RandomGenerator random;
    private final LongSupplier commitLatencyUs;
    private final List<CoordinatorNode> replicas = new ArrayList<>();
    private final List<Entry> retainedEntries = new ArrayList<>();
    private final ArrayDeque<PendingEntry> pendingEntries = new ArrayDeque<>();
    private @Nullable Snapshot compactionSnapshot;
    private @Nullable CoordinatorNode leader;
    private byte @Nullable [] firstCommand;
    private long term;
    private long electionTimeUs;
    private long minElectionTimeoutUs = MIN_ELECTION_TIMEOUT_US;
    private long maxElectionTimeoutUs = MAX_ELECTION_TIMEOUT_US;

    SimulatedRaftLog(Scheduler scheduler, RandomGenerator random, LongSupplier commitLatencyUs) {
        this.scheduler = scheduler;
        this.random = random;
        this.commitLatencyUs = commitLatencyUs;
        scheduler.schedule(HEARTBEAT_INTERVAL_US, this::handleHeartbeatTimer);
    }

    void addReplica(CoordinatorNode replica) {
        replicas.add(replica);
    }

    /** Returns the leader of the latest term, which may not know it yet, or null during an election. */
    public @Nullable CoordinatorNode getLeader() {
        return leader;
    }

    public long getTerm() {
        return term;
    }

    /** Sets the range of the time from a leader's last heartbeat to the end of the next election. */
    public void setElectionTimeoutUs(long minUs, long maxUs) {
        minElectionTimeoutUs = minUs;
        maxElectionTimeoutUs = maxUs;
    }

    /** Ends the current term, as a spurious election does. */
    public void deposeLeader() {
        leader = null;
    }

    /** Forgets every entry and the term. No replica may be running. */
    void erase() {
        retainedEntries.clear();
        pendingEntries.clear();
        compactionSnapshot = null;
        term = 0;
    }

    /** Returns to {@code snapshot}, of the term {@code snapshotTerm}. The next leader appends {@code command} first. No replica may be running. */
    void restore(Snapshot snapshot, long snapshotTerm, byte[] command) {
        erase();
        compactionSnapshot = snapshot;
        term = snapshotTerm;
        firstCommand = command;
    }

    long getCommittedCount() {
        return getCompactedCount() + retainedEntries.size();
    }

    Entry getEntry(long index) {
        return retainedEntries.get(Math.toIntExact(index - getCompactedCount()));
    }

    /** Returns the snapshot that a replica needs if the entry at {@code index} is compacted, or else null. */
    @Nullable
    Snapshot findSnapshotCovering(long index) {
        return index < getCompactedCount() ? compactionSnapshot : null;
    }

    /** Discards the entries that {@code snapshot} covers, unless the leader still needs them. */
    void compact(Snapshot snapshot) {
        boolean needed = leader != null && leader.getDriver().getAppliedCount() < snapshot.entryCount();
        if (!needed && snapshot.entryCount() > getCompactedCount()) {
            retainedEntries
                    .subList(0, Math.toIntExact(snapshot.entryCount() - getCompactedCount()))
                    .clear();
            compactionSnapshot = snapshot;
        }
    }

    /** Appends {@code command} at a replica that believes that it leads {@code believedTerm}. It may be lost. */
    void append(CoordinatorNode replica, long believedTerm, byte[] command) {
        if (replica != leader || believedTerm != term) {
            return;
        }
        Clock clock = replica.getClock();
        var stamp = new Stamp(term, clock.getMonotonicMs(), clock.getEpochMs());
        long commitTimeUs = scheduler.getNowUs() + commitLatencyUs.getAsLong();
        pendingEntries.add(new PendingEntry(new Entry(stamp, scheduler.getNowUs(), command), commitTimeUs));
        scheduler.scheduleAt(commitTimeUs, this::commitDueEntries);
    }

    private void commitDueEntries() {
        while (hasActiveLeader()
                && !pendingEntries.isEmpty()
                && pendingEntries.element().commitTimeUs() <= scheduler.getNowUs()) {
            retainedEntries.add(pendingEntries.remove().entry());
        }
        if (hasActiveLeader()) {
            replicas.stream().filter(CoordinatorNode::isInQuorum).forEach(CoordinatorNode::scheduleCatchUp);
        }
    }

    private void handleHeartbeatTimer() {
        if (hasActiveLeader()) {
            electionTimeUs = scheduler.getNowUs() + random.nextLong(minElectionTimeoutUs, maxElectionTimeoutUs);
        } else if (scheduler.getNowUs() >= electionTimeUs) {
            electLeader();
        }
        for (CoordinatorNode replica : replicas) {
            if (hasActiveLeader() && replica.isInQuorum()) {
                replica.handleHeartbeat(term, leader);
            } else {
                replica.handleMissedHeartbeat();
            }
        }
        commitDueEntries();
        scheduler.schedule(HEARTBEAT_INTERVAL_US, this::handleHeartbeatTimer);
    }

    private void electLeader() {
        leader = null;
        if (!hasQuorum()) {
            return;
        }
        for (int i = random.nextInt(pendingEntries.size() + 1); i > 0; i--) {
            retainedEntries.add(pendingEntries.remove().entry());
        }
        pendingEntries.clear();
        List<CoordinatorNode> candidates =
                replicas.stream().filter(CoordinatorNode::isInQuorum).toList();
        leader = candidates.get(random.nextInt(candidates.size()));
        leader.getDriver().applyEntries(getCompactedCount()); // Only a follower installs a snapshot.
        term++;
        if (firstCommand != null) {
            append(leader, term, firstCommand);
            firstCommand = null;
        }
    }

    /** Ends the term of a replica that has died or stepped down, which never leads the same term again. */
    void handleResignation(CoordinatorNode replica) {
        if (replica == leader) {
            leader = null;
        }
    }

    private boolean hasActiveLeader() {
        return leader != null && leader.isInQuorum() && hasQuorum();
    }

    private boolean hasQuorum() {
        return 2 * replicas.stream().filter(CoordinatorNode::isInQuorum).count() > replicas.size();
    }

    private long getCompactedCount() {
        return compactionSnapshot == null ? 0 : compactionSnapshot.entryCount();
    }
}
