package io.edgetopk.coordinator.replication;

import java.util.List;
import java.util.Optional;

/** Holds back the removal of a running replica while it has state, outside the log, that the remaining ones lack. */
@FunctionalInterface
public interface RemovalCheck {
    /**
     * Returns why {@code leavingId} must stay for now, or empty. It must not block.
     *
     * @param reports of those remaining replicas that are reachable
     * @param remainingCount of all remaining replicas
     */
    Optional<String> findWaitReason(String leavingId, List<ReplicaReport> reports, int remainingCount);
}
