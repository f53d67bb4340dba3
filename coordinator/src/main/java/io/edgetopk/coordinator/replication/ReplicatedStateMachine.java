package io.edgetopk.coordinator.replication;

import io.edgetopk.protocol.codec.ByteSource;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The deterministic state that a {@link RaftReplica} replicates.
 *
 * <p>{@link #applyCommand}, {@link #captureSnapshot} and {@link #restoreSnapshot} are never called concurrently with
 * each other. The other methods may be called on any thread and must not block.
 */
public interface ReplicatedStateMachine {
    /**
     * Applies a committed command, in log order.
     *
     * @param monotonicMs the leader's {@link MonotonicClock} when it appended the command
     * @param epochMs the leader's wall clock at the same time
     * @return the reason why the command was refused, or empty
     */
    Optional<String> applyCommand(long logIndex, long term, long monotonicMs, long epochMs, byte[] command);

    /** Fixes the current state, as consecutive chunks. Another thread consumes them, and so encodes them, while commands are applied. */
    Stream<byte[]> captureSnapshot();

    /** {@code snapshot} can be larger than the heap, and is readable only during the call. */
    void restoreSnapshot(long logIndex, ByteSource snapshot);

    /** Returns the command of a barrier. */
    byte[] createBarrierCommand(RecoveryState recoveryState);

    /** Returns the format version of its commands and snapshots. */
    int getFormatVersion();

    /** Returns false while the state is empty or has only entries of an earlier format, which an earlier release can continue. */
    default boolean hasAppliedOwnFormat() {
        return true;
    }

    /** Returns a predicate of the replica while the state has an earlier format. It can then be neither read nor captured. */
    default Optional<String> findImportReason() {
        return Optional.empty();
    }

    void handleLeadershipChanged(Leadership leadership);

    /** Reports that the leader has been silent for unusually long, so that an election may follow. */
    default void handleLeaderSuspected() {}

    /** Reports that the replica has stopped and that the process must be restarted. */
    void handleFatalError(Throwable cause);
}
