package io.edgetopk.simulator.cluster;

import static io.edgetopk.simulator.core.Scheduler.MILLISECOND_US;
import static io.edgetopk.simulator.core.Scheduler.SECOND_US;

import io.edgetopk.protocol.Output;
import io.edgetopk.protocol.coordinator.CoordinatorProtocol;
import io.edgetopk.protocol.coordinator.period.PeriodCloser;
import io.edgetopk.simulator.core.SimulatedProcess;
import io.edgetopk.simulator.network.Socket;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One run of a coordinator replica: its state machine, its position in the log and its belief about the leader. */
final class CoordinatorDriver extends NodeDriver<CoordinatorProtocol> {
    private static final long SUBMISSION_TIMEOUT_US = 2 * SECOND_US;
    private static final long MIN_LEADER_TIMEOUT_US = 300 * MILLISECOND_US;
    private static final long MAX_LEADER_TIMEOUT_US = 3 * SECOND_US;

    /** The leader is suspected 100 to 150 ms after its failure. */
    private static final int SUSPICIOUS_HEARTBEAT_COUNT = 3;

    private final Cluster cluster;
    private final CoordinatorNode node;
    private final IdentityHashMap<byte[], Consumer<CoordinatorProtocol>> applyHandlers = new IdentityHashMap<>();
    private final Map<Long, String> siteIds = new HashMap<>();
    private final SimulatedPeriods periods;
    private long appliedCount;
    private long believedTerm;
    private @Nullable CoordinatorNode believedLeader;
    private long leaderDeadlineUs;
    private int missedHeartbeatCount;

    CoordinatorDriver(Cluster cluster, CoordinatorNode node, SimulatedProcess process, CoordinatorProtocol protocol) {
        super(protocol, node.getHost(), process, cluster.getObserver());
        this.cluster = cluster;
        this.node = node;
        periods = new SimulatedPeriods(cluster, node, this);
        if (cluster.closesPeriods()) {
            process.repeat(PeriodCloser.INTERVAL_MS * MILLISECOND_US, periods::runDueWork);
        }
    }

    @Override
    void handleBackupFrame(long linkId, byte[] frame) {
        periods.closer
                .getBackup()
                .handleFrame(
                        linkId,
                        Objects.requireNonNull(siteIds.get(linkId)),
                        frame,
                        process.getClock().getMonotonicMs());
        callProtocol(nowMs -> protocol.handleBackupFrame(linkId, nowMs));
    }

    @Override
    void prepareStep() {
        protocol.setQueueDelayMs(process.getQueueDelayUs() / MILLISECOND_US);
    }

    @Override
    void handleLinkClosed(long linkId) {
        periods.closer.getBackup().removeLink(linkId);
    }

    @Nullable
    CoordinatorNode getBelievedLeader() {
        return believedLeader;
    }

    Socket.Listener accept(Socket socket, String siteId) {
        long linkId = allocateLinkId();
        siteIds.put(linkId, siteId);
        Socket.Listener listener = attachSocket(linkId, socket, () -> {});
        process.execute(() -> callProtocol(nowMs -> protocol.handleConnected(linkId, siteId, nowMs)));
        process.schedule(0, () -> prepareDatagrams(linkId));
        return listener;
    }

    void handleHeartbeat(long term, @Nullable CoordinatorNode leader) {
        missedHeartbeatCount = 0;
        leaderDeadlineUs = process.getScheduler().getNowUs()
                + cluster.getRandom().nextLong(MIN_LEADER_TIMEOUT_US, MAX_LEADER_TIMEOUT_US);
        if (term != believedTerm || leader != believedLeader) {
            changeLeader(term, leader);
        }
    }

    void handleMissedHeartbeat() {
        if (++missedHeartbeatCount == SUSPICIOUS_HEARTBEAT_COUNT) {
            callProtocol(protocol::handleLeaderSuspected);
        }
        if (believedLeader != null && process.getScheduler().getNowUs() >= leaderDeadlineUs) {
            cluster.getLog().handleResignation(node);
            changeLeader(believedTerm, null);
        }
    }

    private void changeLeader(long term, @Nullable CoordinatorNode leader) {
        believedTerm = term;
        believedLeader = leader;
        String leaderId = leader == null ? null : leader.getHost().getName();
        callProtocol(nowMs -> protocol.handleLeaderChanged(term, leaderId, leader == node, nowMs));
    }

    SimulatedRaftLog.Snapshot createSnapshot() {
        return new SimulatedRaftLog.Snapshot(appliedCount, protocol.createSnapshot());
    }

    void restoreSnapshot(SimulatedRaftLog.Snapshot snapshot) {
        protocol.restoreSnapshot(snapshot.state());
        appliedCount = snapshot.entryCount();
    }

    long getAppliedCount() {
        return appliedCount;
    }

    /** Applies the log up to {@code entryCount} entries, starting with a snapshot if the next entry is compacted. */
    void applyEntries(long entryCount) {
        SimulatedRaftLog.Snapshot snapshot = cluster.getLog().findSnapshotCovering(appliedCount);
        if (snapshot != null) {
            restoreSnapshot(snapshot);
        }
        while (appliedCount < entryCount) {
            long index = appliedCount++;
            SimulatedRaftLog.Entry entry = cluster.getLog().getEntry(index);
            callProtocol(nowMs -> protocol.handleCommitted(entry.stamp(), entry.command(), nowMs));
            observer.handleApplied(node, protocol, index, entry);
            Consumer<CoordinatorProtocol> applyHandler = applyHandlers.remove(entry.command());
            if (applyHandler != null) {
                applyHandler.accept(protocol);
            }
        }
    }

    /**
     * Sends {@code command} to the log through {@code target}. Exactly one handler runs if this process survives. A
     * command that failed by timeout can still be committed.
     */
    void submit(
            @Nullable CoordinatorNode target,
            byte[] command,
            Consumer<CoordinatorProtocol> applyHandler,
            Runnable failureHandler) {
        byte[] entryCommand = command.clone(); // The array's identity tells this submission from an equal one.
        applyHandlers.put(entryCommand, applyHandler);
        Runnable failure = () -> {
            if (applyHandlers.remove(entryCommand) != null) {
                failureHandler.run();
            }
        };
        process.schedule(SUBMISSION_TIMEOUT_US, failure);
        process.schedule(node.drawSubmissionDelayUs(), () -> {
            boolean reachable = target == node || (target != null && target.isInQuorum() && node.isInQuorum());
            if (target == null || !reachable || !target.getDriver().append(entryCommand)) {
                failure.run();
            }
        });
    }

    private boolean append(byte[] command) {
        if (believedLeader == node) {
            cluster.getLog().append(node, believedTerm, command);
        }
        return believedLeader == node;
    }

    @Override
    void handleOutput(Output output) {
        for (Output.Proposal proposal : output.proposals()) {
            submit(node, proposal.command(), applied -> {}, () -> callProtocol(protocol::handleProposalFailed));
        }
    }
}
