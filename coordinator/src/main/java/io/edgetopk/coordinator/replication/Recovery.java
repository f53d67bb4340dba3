package io.edgetopk.coordinator.replication;

import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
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
final class Recovery {
    /** A fence can outlive the peer whose term it names, so one that has not led to recovery is derived again. */
    private static final long FENCE_RENEWAL_MS = 5_000;

    private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);

    private final RestartGate gate;
    private final long earlierElectionsEndMs;
    private long fenceTimeMs;
    private volatile boolean isRecovered;
    private volatile String waitReason = "has not probed its peers yet";

    Recovery(RestartGate gate, ReplicaSettings settings) {
        this.gate = gate;
        this.earlierElectionsEndMs = MonotonicClock.getNowMs() + 2L * settings.getMaxElectionTimeoutMs();
    }

    boolean isRecovered() {
        return isRecovered;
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
        Optional<Fence> fence = Fence.derive(self, peers.values(), roundStartMs >= earlierElectionsEndMs);
        if (fence.isPresent()) {
            installFence(fence.get());
            return;
        }
        var silent = new TreeSet<>(
                Fence.findNewest(self, peers.values()).collectMembers().keySet());
        silent.removeAll(peers.keySet());
        silent.remove(self.id());
        String reason = "has started and waits for the term and log position of replicas " + silent;
        if (!reason.equals(waitReason) && gate.getFence() == null) {
            LOG.info("This replica {}", reason);
        }
        waitReason = reason;
    }

    /** Accepts the reports at hand as sufficient. Committed entries that only silent replicas hold can be lost. */
    synchronized void forceFence(ReplicaReport self, Collection<ReplicaReport> peers) {
        LOG.warn("An operator forced recovery with the reports of {} peers", peers.size());
        installFence(Fence.cover(self, peers));
    }

    private void installFence(Fence fence) {
        if (!fence.equals(gate.getFence())) {
            LOG.info(
                    "This replica rejoins at term {}, log index {}",
                    fence.term(),
                    fence.lastEntry().index());
        }
        fenceTimeMs = MonotonicClock.getNowMs();
        gate.setFence(fence);
    }
}
