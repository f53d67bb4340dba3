package io.edgetopk.coordinator.replication;

import org.jspecify.annotations.Nullable;

/**
 * A replica's view of the leader.
 *
 * @param leaderId null while no leader is known
 * @param isSelf whether this replica leads and has applied every entry of earlier terms
 */
public record Leadership(long term, @Nullable String leaderId, boolean isSelf) {
    public static final Leadership NONE = new Leadership(0, null, false);
}
