package io.edgetopk.coordinator.replication;

/**
 * Where the leader stood at some moment during a read.
 *
 * @param logIndex the last command that the leader had applied. This replica has applied it too.
 */
public record ReadPoint(long logIndex, LeaderTime time) {}
