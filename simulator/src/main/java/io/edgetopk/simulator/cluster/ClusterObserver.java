package io.edgetopk.simulator.cluster;

import io.edgetopk.protocol.Output;
import io.edgetopk.protocol.coordinator.CoordinatorProtocol;
import io.edgetopk.simulator.network.Host;

/** Watches a simulated cluster, and influences it only through {@link #getComputationUs}. */
public interface ClusterObserver {
    /** Called after {@code protocol}, the state machine of {@code replica}, has applied the entry at {@code index}. */
    void handleApplied(CoordinatorNode replica, CoordinatorProtocol protocol, long index, SimulatedRaftLog.Entry entry);

    /** Returns the simulated duration of a call into a protocol class that took {@code elapsedNanos} of real time. */
    default long getComputationUs(Host host, Output output, long elapsedNanos) {
        return 0;
    }

    default void handleFrameSent(Host sender, long linkId, byte[] frame) {}

    default void handleFrameReceived(Host receiver, byte[] frame) {}

    /** Called when a protocol class asks for the closure of a link. */
    default void handleLinkClosed(Host host, long linkId, String reason) {}
}
