package io.edgetopk.client.ship;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One partition of a {@link KafkaTestCluster}. An entry's index is its offset. */
final class KafkaTestLog {
    enum State {
        COMMITTED,
        OPEN,
        ABORTED
    }

    /** A record, or without a value the marker of a transaction. */
    static final class Entry {
        final @Nullable String value;
        final int epoch;
        final long timeMs;
        final boolean reusesOffset;
        State state;

        Entry(@Nullable String value, int epoch, long timeMs, boolean reusesOffset, State state) {
            this.value = value;
            this.epoch = epoch;
            this.timeMs = timeMs;
            this.reusesOffset = reusesOffset;
            this.state = state;
        }

        List<String> listKeys() {
            return value == null ? List.of() : value.lines().toList();
        }
    }

    /** Also has the entries that retention has deleted. */
    final List<Entry> entries = new ArrayList<>();

    final long createdAtMs;
    int startOffset;
    int leaderEpoch;
    boolean hasLeader = true;
    private int maxEndOffset;

    KafkaTestLog(long createdAtMs) {
        this.createdAtMs = createdAtMs;
    }

    void append(@Nullable String value, State state, long timeMs) {
        entries.add(new Entry(value, leaderEpoch, timeMs, entries.size() < maxEndOffset, state));
        maxEndOffset = Math.max(maxEndOffset, entries.size());
    }

    void endTransaction(State outcome, long timeMs) {
        if (getStableOffset() < entries.size()) {
            entries.stream().filter(entry -> entry.state == State.OPEN).forEach(entry -> entry.state = outcome);
            append(null, State.COMMITTED, timeMs);
        }
    }

    /** Elects a leader that has only the entries before {@code endOffset}. */
    void electLeader(int endOffset) {
        entries.subList(endOffset, entries.size()).clear();
        leaderEpoch++;
        hasLeader = true;
    }

    int getStableOffset() {
        int offset = startOffset;
        while (offset < entries.size() && entries.get(offset).state != State.OPEN) {
            offset++;
        }
        return offset;
    }

    /** Returns a broker's answer to {@code OffsetsForLeaderEpoch}. */
    int findEpochEnd(int epoch) {
        int offset = startOffset;
        while (offset < entries.size() && entries.get(offset).epoch <= epoch) {
            offset++;
        }
        return offset;
    }
}
