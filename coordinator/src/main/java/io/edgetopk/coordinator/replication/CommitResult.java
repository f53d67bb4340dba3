package io.edgetopk.coordinator.replication;

import org.jspecify.annotations.Nullable;

/**
 * The outcome of a committed command.
 *
 * @param refusal the reason why the state machine refused the command, or null
 */
public record CommitResult(long logIndex, @Nullable String refusal) {
    /** Returns the outcome of a request that was refused before it reached the log. */
    static CommitResult refuse(String refusal) {
        return new CommitResult(LogPosition.EMPTY.index(), refusal);
    }
}
