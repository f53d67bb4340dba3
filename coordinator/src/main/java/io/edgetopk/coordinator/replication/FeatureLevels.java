package io.edgetopk.coordinator.replication;

import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * The feature levels in a {@link ReplicaReport}. The state machine raises its level only to one that every member
 * supports, so that a rolling upgrade commits no command that an old replica cannot apply.
 *
 * @param supported the highest level that the replica's build can apply
 * @param applied the level of its applied state
 */
public record FeatureLevels(int supported, int applied) {
    /** Returns the highest level that every member supports, or empty unless {@code peers} has all their reports. */
    static OptionalInt findGroupLevel(ReplicaReport self, Map<String, ReplicaReport> peers) {
        int level = self.featureLevels().supported();
        for (String id : self.collectMembers().keySet()) {
            ReplicaReport report = id.equals(self.id()) ? self : peers.get(id);
            if (report == null) {
                return OptionalInt.empty();
            }
            level = Math.min(level, report.featureLevels().supported());
        }
        return OptionalInt.of(level);
    }

    /** Returns why {@code replica} cannot apply the log that {@code peer} has applied, or empty. */
    static Optional<String> findIncompatibility(ReplicaReport replica, ReplicaReport peer) {
        int supported = replica.featureLevels().supported();
        int applied = peer.featureLevels().applied();
        return supported >= applied
                ? Optional.empty()
                : Optional.of("replica " + replica.id() + " supports feature levels up to " + supported
                        + ", but the cluster is at level " + applied + " (reported by " + peer.id() + "): upgrade "
                        + replica.id());
    }
}
