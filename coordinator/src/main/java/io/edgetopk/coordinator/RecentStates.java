package io.edgetopk.coordinator;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** The last few applied states by log index. A follower can be ahead of the index that it must serve. Thread-safe. */
final class RecentStates {
    private static final int MAX_STATE_COUNT = 16;

    private final NavigableMap<Long, AppliedState> states = new TreeMap<>(Map.of(-1L, AppliedState.INITIAL));

    synchronized AppliedState getLatest() {
        return states.lastEntry().getValue();
    }

    /** Returns the state as of {@code logIndex}, which has been applied, or empty if it is no longer kept. */
    synchronized Optional<AppliedState> findState(long logIndex) {
        return Optional.ofNullable(states.floorEntry(logIndex)).map(Map.Entry::getValue);
    }

    /** Adds the state after the next command. That of a snapshot replaces all others, since commands were skipped. */
    synchronized void addState(AppliedState state) {
        if (state.isFromSnapshot()) {
            states.clear();
        }
        states.put(state.logIndex(), state);
        if (states.size() > MAX_STATE_COUNT) {
            states.pollFirstEntry();
        }
    }
}
