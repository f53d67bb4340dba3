package io.edgetopk.coordinator.replication;

import org.jspecify.annotations.Nullable;

/**
 * The outcome of a committed command.
 *
 * @param refusal the reason why the state machine refused the command, or null
 */
public record CommitResult(long logIndex, @Nullable String refusal) {}
