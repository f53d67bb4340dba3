package io.edgetopk.coordinator.replication;

import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/** The term and index of a log's last entry, in Raft's "at least as up-to-date" order. */
public record LogPosition(long term, long index) implements Comparable<LogPosition> {
    static final LogPosition EMPTY = new LogPosition(0, -1);

    public static LogPosition of(@Nullable TermIndex entry) {
        return entry == null || entry.getTerm() == 0 ? EMPTY : new LogPosition(entry.getTerm(), entry.getIndex());
    }

    @Override
    public int compareTo(LogPosition other) {
        return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
    }
}
