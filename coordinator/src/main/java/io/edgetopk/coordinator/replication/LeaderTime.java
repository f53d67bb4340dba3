package io.edgetopk.coordinator.replication;

/** A reading of the {@link MonotonicClock} of the leader of {@code term}, which also stamps that term's entries. */
public record LeaderTime(long term, long monotonicMs) {}
