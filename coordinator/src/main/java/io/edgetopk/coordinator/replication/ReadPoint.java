package io.edgetopk.coordinator.replication;

/**
 * The state of the leader at some moment during a read.
 *
 * @param logIndex the last command that the leader had applied. This replica has applied it too.
 */
public record ReadPoint(long logIndex, LeaderTime time) {}
