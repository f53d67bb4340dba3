package io.edgetopk.coordinator.replication;

import java.time.Instant;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a replica from process start to service. Every start is treated as one from an old disk:
 *
 * <ol>
 *   <li>No fence: the {@link RestartGate} refuses all Raft requests while the peers are probed.
 *   <li>Fenced: the replica takes part in Raft within its {@link Fence}, and catches up.
 *   <li>Recovered: it has applied a barrier that it submitted itself.
 * </ol>
 */
final class ReplicaRecovery {
    /** A fence can outlive the peer whose term it names, so one that has not led to recovery is derived again. */
    private static final long FENCE_RENEWAL_MS = 5_000;

    private static final Logger LOG = LoggerFactory.getLogger(ReplicaRecovery.class);

    private final RestartGate gate;
    private final FenceRecord record;
    private final long earlierElectionsEndMs;
    private final ReplicaSettings settings;
    private final LongConsumer termSetter;
    private long firstRoundStartMs = Long.MAX_VALUE;
    private long fenceTimeMs;
    private boolean isForcePending;
    private volatile RecoveryState startState = RecoveryState.UNVERIFIED;
    private volatile boolean isRecovered;
    private volatile boolean isForced;
    private volatile String waitReason = "has not probed its peers yet";

    ReplicaRecovery(RestartGate gate, FenceRecord record, ReplicaSettings settings, LongConsumer termSetter) {
        this.termSetter = termSetter;
        this.gate = gate;
        this.record = record;
        this.settings = settings;
        this.earlierElectionsEndMs = MonotonicClock.getNowMs() + 2L * settings.getMaxElectionTimeoutMs();
    }

    boolean isRecovered() {
        return isRecovered;
    }

    RecoveryState getState() {
        return isRecovered ? RecoveryState.RECOVERED : startState;
    }

    /** Returns true if the fence holds even after the loss of a majority of the disks, or an operator has accepted it. */
    boolean isFenceTrusted() {
        return isForced || startState == RecoveryState.CONTINUOUS;
    }

    /** Returns why the replica has no fence, or empty if it has one. */
    Optional<String> getWaitReason() {
        return gate.getFence() == null ? Optional.of(waitReason) : Optional.empty();
    }

    void markRecovered() {
        if (!isRecovered) {
            isRecovered = true;
            LOG.info("This replica has caught up and serves reads");
        }
    }

    /** Takes the result of one round of probes, all of which were sent at or after {@code roundStartMs}. */
    synchronized void handleReports(ReplicaReport self, Map<String, ReplicaReport> peers, long roundStartMs) {
        if (isRecovered || (gate.getFence() != null && roundStartMs - fenceTimeMs < FENCE_RENEWAL_MS)) {
            return;
        }
        firstRoundStartMs = Math.min(firstRoundStartMs, roundStartMs);
        Optional<String> conflict = describeOriginConflict(self, peers.values())
                .or(() -> describePossibleGrowth(self, peers, roundStartMs));
        Optional<Fence> fence = conflict.isPresent()
                ? Optional.empty()
                : Fence.derive(self, peers.values(), roundStartMs >= earlierElectionsEndMs);
        if (fence.isEmpty() && tryInstallForcedFence(self, peers.values())) {
            return;
        } else if (fence.isEmpty() && conflict.isEmpty()) {
            fence = record.deriveFence(self, peers.values());
        }
        if (fence.isPresent()) {
            installFence(fence.get(), self, peers.values());
            return;
        }
        String reason = conflict.orElseGet(() -> describeMissingReports(self, peers));
        if (!reason.equals(waitReason) && gate.getFence() == null) {
            LOG.info("This replica {}", reason);
        }
        waitReason = reason;
    }

    /**
     * Accepts the reports of a majority as sufficient, now or once it answers. Committed entries that only the others hold can be lost.
     *
     * @return the reason for a refusal, or empty
     */
    synchronized Optional<String> forceFence(ReplicaReport self, Collection<ReplicaReport> peers) {
        Optional<String> refusal =
                isRecovered ? Optional.of("has recovered already") : describeOriginConflict(self, peers);
        if (refusal.isEmpty()) {
            LOG.warn("An operator forced recovery with the reports of {} peers", peers.size());
            isForced = true;
            isForcePending = true;
            tryInstallForcedFence(self, peers);
        }
        return refusal.map(reason -> "replica " + self.id() + " " + reason);
    }

    /**
     * The absent replicas can have later terms, and Raft takes two entries with one term and index for equal. So the term rises to the
     * wall clock's seconds, which no count of elections reaches.
     */
    private boolean tryInstallForcedFence(ReplicaReport self, Collection<ReplicaReport> peers) {
        if (!isForcePending
                || !Fence.includesMajority(self, peers)
                || describeOriginConflict(self, peers).isPresent()) {
            return false;
        }
        Fence covering = Fence.coverReports(self, peers);
        long term = Math.max(covering.term(), Instant.now().getEpochSecond());
        termSetter.accept(term);
        installFence(new Fence(term, covering.lastEntry()), self, peers);
        return true;
    }

    /** Raft would treat the logs of two groups as identical wherever their terms and indexes coincide. */
    private static Optional<String> describeOriginConflict(ReplicaReport self, Collection<ReplicaReport> peers) {
        var origins = new TreeMap<String, Instant>();
        Stream.concat(Stream.of(self), peers.stream())
                .filter(report -> report.originEpochMs() != 0)
                .forEach(report -> origins.put(report.id(), Instant.ofEpochMilli(report.originEpochMs())));
        return Set.copyOf(origins.values()).size() > 1
                ? Optional.of("finds the logs of different groups, begun at " + origins
                        + ": empty the data directory that is from before a rebuild or from another cluster")
                : Optional.empty();
    }

    /**
     * In a larger group, a peer has witnessed any change of the membership. A group of one has no such witness, so its
     * replica must hear from every other replica that it knows of.
     */
    private Optional<String> describePossibleGrowth(
            ReplicaReport self, Map<String, ReplicaReport> peers, long roundStartMs) {
        if (!Fence.findNewest(self, peers.values()).collectMembers().keySet().equals(Set.of(self.id()))) {
            return Optional.empty();
        }
        var unlistedIds = new TreeSet<>(gate.getEarlyLeaderIds());
        unlistedIds.removeAll(settings.peers().keySet());
        if (!unlistedIds.isEmpty()) {
            return Optional.of("is alone in its log, but is a member for leaders " + unlistedIds
                    + ", which --peers lacks: restart it with every replica in --peers");
        }
        var silentIds = new TreeSet<>(settings.peers().keySet());
        silentIds.removeAll(peers.keySet());
        silentIds.remove(self.id());
        if (!silentIds.isEmpty()) {
            return Optional.of("is alone in its log, and waits for replicas " + silentIds
                    + " in case its disk is old: start them, or remove them from --peers if they have left the group");
        }
        return peers.isEmpty() && roundStartMs - firstRoundStartMs < settings.getRequestTimeoutMs()
                ? Optional.of("has started and listens for a leader")
                : Optional.empty();
    }

    private static String describeMissingReports(ReplicaReport self, Map<String, ReplicaReport> peers) {
        var missingIds = new TreeSet<>(
                Fence.findNewest(self, peers.values()).collectMembers().keySet());
        missingIds.removeAll(peers.keySet());
        missingIds.remove(self.id());
        return missingIds.isEmpty()
                ? "finds no log of the latest term, which a third replica may have if one was being added"
                : "has started and waits for the term and log position of replicas " + missingIds;
    }

    private RecoveryState deriveState(Fence fence, ReplicaReport self, Collection<ReplicaReport> peers) {
        if (Fence.isWitnessedByRecoveredPeers(self, peers)) {
            return RecoveryState.CONTINUOUS;
        } else if (record.isAheadOf(fence)) {
            return RecoveryState.ROLLED_BACK;
        }
        // Records alone would also be found by a whole group that returns to its previous machines.
        return peers.stream().anyMatch(ReplicaReport::isRecovered)
                        && record.deriveFence(self, peers).isPresent()
                ? RecoveryState.CONTINUOUS
                : RecoveryState.UNVERIFIED;
    }

    private void installFence(Fence fence, ReplicaReport self, Collection<ReplicaReport> peers) {
        startState = deriveState(fence, self, peers);
        if (startState == RecoveryState.ROLLED_BACK && !fence.equals(gate.getFence())) {
            LOG.warn("The group has lost entries that this machine had saved: its disks were restored from backups");
        }
        if (!fence.equals(gate.getFence())) {
            LOG.info(
                    "This replica rejoins at term {}, log index {}",
                    fence.term(),
                    fence.lastEntry().index());
        }
        isForcePending = false;
        fenceTimeMs = MonotonicClock.getNowMs();
        record.resetFence(fence);
        gate.setFence(fence);
    }
}
